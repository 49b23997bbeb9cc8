package transaction

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
)

// Add implements client.Transaction.Add.
func (t *Transaction) Add(key []byte, delta int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.requireRunningLocked()
	write, isWritten := t.writes[string(key)]
	isValid := true
	switch {
	case !isWritten:
		write = router.CommitWrite{Key: bytes.Clone(key), IsAddition: true, Delta: delta}
	case write.IsAddition:
		write.Delta, isValid = meta.AddDelta(write.Delta, delta)
	case write.IsDelete:
		write.IsDelete, write.Value = false, strconv.AppendInt(nil, delta, 10)
	default:
		write.Value, isValid = addToValue(write.Value, delta)
	}
	if isValid {
		t.writes[string(key)] = write
	} else if t.additionErr == nil {
		t.additionErr = meta.NewAdditionError(key, delta)
	}
}

func addToValue(value []byte, delta int64) (sum []byte, isValid bool) {
	number, isInteger := meta.ParseInteger(value)
	number, isInRange := meta.AddDelta(number, delta)
	return strconv.AppendInt(nil, number, 10), isInteger && isInRange
}

// applyWrite returns the row that write, which is no delete, leaves. stored is the key's row, or nil if it is absent.
func applyWrite(write *router.CommitWrite, stored *router.Item) (router.Item, error) {
	item := router.Item{Key: bytes.Clone(write.Key), Value: bytes.Clone(write.Value)}
	if !write.IsAddition {
		return item, nil
	}
	base := []byte("0")
	if stored != nil {
		base, item.ExpiresAt = stored.Value, stored.ExpiresAt
	}
	var isValid bool
	if item.Value, isValid = addToValue(base, write.Delta); !isValid {
		return router.Item{}, meta.NewAdditionError(write.Key, write.Delta)
	}
	return item, nil
}

// isRefusedAddition tells the meta.CodeConditionFailed of an addition, which a repeat would get again, from a conflict.
// The version in a conflict is above the read timestamp, or zero.
func isRefusedAddition(request *router.CommitRequest, failure *meta.Error) bool {
	isKey := func(key []byte) bool { return bytes.Equal(key, failure.Key) }
	if !slices.ContainsFunc(request.Writes, func(write router.CommitWrite) bool { return write.IsAddition && isKey(write.Key) }) {
		return false
	}
	isRead := slices.ContainsFunc(request.ReadKeys, isKey) || slices.ContainsFunc(request.ReadIntervals, func(read router.Interval) bool {
		return meta.Span{Start: read.Start, End: read.End}.ContainsKey(failure.Key)
	})
	return !isRead || 0 < failure.Timestamp && failure.Timestamp <= request.ReadTimestamp
}
