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

func (m *Machine) evaluateIncrement(write *StampedWrite, data Data) (Result, error) {
	counter, err := data.GetCounter(write.Key, write.Timestamp-1)
	if counter.ExpiresAt != 0 && counter.ExpiresAt <= write.Timestamp {
		counter = Counter{}
	}
	sum := counter.Value + write.Delta
	switch {
	case err != nil || counter.IsInvalid:
		return Result{Outcome: OutcomeNotInteger, Timestamp: counter.Timestamp}, err
	case (sum < counter.Value) != (write.Delta < 0):
		return Result{Outcome: OutcomeOverflow, Timestamp: counter.Timestamp, Value: counter.Value}, nil
	}
	put := *write
	put.Value, put.ExpiresAt = strconv.AppendInt(nil, sum, 10), counter.ExpiresAt
	m.State.SizeBytes += data.WriteVersion(&put)
	return Result{Outcome: OutcomeCommitted, Timestamp: write.Timestamp, Value: sum}, nil
}
