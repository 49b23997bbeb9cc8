package backupformat

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// A record is a key, a timestamp and one of these tags. A put continues with its value and expiry, and a deleted interval with its end.
const (
	tagPut         = 1
	tagDelete      = 2
	tagDeleteRange = 3
)

// AppendRecord appends the encoding of a stored change.
func AppendRecord(records []byte, change *meta.Change) []byte {
	records = wire.AppendInt(wire.AppendBytes(records, change.Key), change.Timestamp)
	switch change.Kind {
	case meta.ChangePut:
		return wire.AppendInt(wire.AppendBytes(wire.AppendInt(records, tagPut), change.Value), change.ExpiresAt)
	case meta.ChangeDelete:
		return wire.AppendInt(records, tagDelete)
	case meta.ChangeDeleteRange:
		return wire.AppendBytes(wire.AppendInt(records, tagDeleteRange), change.End)
	default:
		panic("an expiration has no record")
	}
}

// DecodeRecords appends the changes in records, which they alias.
func DecodeRecords(changes []meta.Change, records []byte) ([]meta.Change, error) {
	if err := VisitChanges(records, func(change meta.Change) error {
		changes = append(changes, change)
		return nil
	}); err != nil {
		return nil, err
	}
	return changes, nil
}

// VisitChanges passes visit each change in records, which it aliases. A small record takes many times its size once decoded.
func VisitChanges(records []byte, visit func(meta.Change) error) error {
	decoder := wire.NewDecoder(records)
	for decoder.HasMore() {
		if change := decodeRecord(decoder); decoder.Err() == nil {
			if err := visit(change); err != nil {
				return err
			}
		}
	}
	if err := decoder.Finish(); err != nil {
		return newDamageError("a record is invalid: %v", err)
	}
	return nil
}

// measureCompleteRecords returns the length of the longest prefix of records that consists of whole, valid ones.
func measureCompleteRecords(records []byte) (sizeBytes int) {
	for decoder := wire.NewDecoder(records); decoder.HasMore(); {
		if decodeRecord(decoder); decoder.Err() == nil {
			sizeBytes = len(records) - decoder.GetRemainingSize()
		}
	}
	return sizeBytes
}

func decodeRecord(decoder *wire.Decoder) meta.Change {
	change := meta.Change{Key: decoder.ReadBytes(), Timestamp: wire.ReadInt[hlc.Timestamp](decoder)}
	switch wire.ReadInt[int](decoder) {
	case tagPut:
		change.Kind, change.Value, change.ExpiresAt = meta.ChangePut, decoder.ReadBytes(), wire.ReadInt[hlc.Timestamp](decoder)
	case tagDelete:
		change.Kind = meta.ChangeDelete
	case tagDeleteRange:
		change.Kind, change.End = meta.ChangeDeleteRange, decoder.ReadBytes()
	default:
		decoder.Fail()
	}
	return change
}
