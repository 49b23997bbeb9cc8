package replica

import (
	"strconv"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// Counter is a row as an increment sees it. The zero value is an absent key.
type Counter struct {
	Timestamp, ExpiresAt hlc.Timestamp
	Value                int64
	IsInvalid            bool
}

// WriteRow implements meta.RowWriter.
func (c *Counter) WriteRow(_, value []byte, timestamp, expiresAt hlc.Timestamp) {
	number, isValid := meta.ParseInteger(value)
	*c = Counter{Timestamp: timestamp, ExpiresAt: expiresAt, Value: number, IsInvalid: !isValid}
}

// readCounter returns the row to which a write at timestamp adds.
func readCounter(key []byte, timestamp hlc.Timestamp, data Data) (Counter, error) {
	counter, err := data.GetCounter(key, timestamp-1)
	if counter.ExpiresAt != 0 && counter.ExpiresAt <= timestamp {
		counter = Counter{}
	}
	return counter, err
}

// findRefusedAddition returns the failure of the first addition of part that cannot take effect at timestamp, or nil.
func findRefusedAddition(part *meta.Transaction, timestamp hlc.Timestamp, data Data) (*meta.Failure, error) {
	for i := range part.Writes {
		write := &part.Writes[i]
		if !write.IsAddition {
			continue
		}
		counter, err := readCounter(write.Key, timestamp, data)
		if _, isInRange := meta.AddDelta(counter.Value, write.Delta); err != nil || counter.IsInvalid || !isInRange {
			return meta.NewAdditionFailure(write.Key, counter.Timestamp), err
		}
	}
	return nil, nil
}

func (m *Machine) evaluateIncrement(write *StampedWrite, data Data) (Result, error) {
	counter, err := readCounter(write.Key, write.Timestamp, data)
	sum, isInRange := meta.AddDelta(counter.Value, write.Delta)
	switch {
	case err != nil || counter.IsInvalid:
		return Result{Outcome: OutcomeNotInteger, Timestamp: counter.Timestamp}, err
	case !isInRange:
		return Result{Outcome: OutcomeOverflow, Timestamp: counter.Timestamp, Value: counter.Value}, nil
	}
	put := *write
	put.Value, put.ExpiresAt = strconv.AppendInt(nil, sum, 10), counter.ExpiresAt
	m.State.SizeBytes += data.WriteVersion(&put)
	return Result{Outcome: OutcomeCommitted, Timestamp: write.Timestamp, Value: sum}, nil
}
