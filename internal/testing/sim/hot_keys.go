package sim

import (
	"math"
	"strconv"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// Counters of the transactions that share locks.
const (
	CounterAddition        Counter = "transaction with an addition committed"
	CounterRefusedAddition Counter = "transaction with an addition refused"
	CounterConfirmation    Counter = "commit timestamp confirmed with a leaseholder"
	CounterSharedCommit    Counter = "transaction acknowledged after a later write of its key"
)

// The oracle identifies a put by its value and an addition by its delta. In a counter, increments change the digits below counterPutUnit,
// a put sets those below additionUnit, and an addition changes the others.
const counterPutUnit, additionUnit = 1_000, 100_000_000

// favorHotKeys follows favorTransactions.
func (p *parameters) favorHotKeys(r random) {
	p.hasHotKeys, p.keyCount, p.transactionInterval = true, 8, drawElement(r, 20*time.Millisecond, 60*time.Millisecond)
	p.writeInterval = drawElement(r, 200*time.Millisecond, time.Second)
}

func (s *simulation) isCounter(key oracle.KeyIndex) bool {
	return s.parameters.hasHotKeys && key%2 == 1
}

// makeCounterValue returns a unique number, which is sometimes within a few additions of a bound.
func (s *simulation) makeCounterValue() []byte {
	value := int64(s.writeCount) * counterPutUnit
	nearBound := (math.MaxInt64/additionUnit - 2*int64(s.writeCount)) * additionUnit
	return strconv.AppendInt(nil, value+drawElement(s.random, 0, 0, 0, 0, nearBound, -nearBound), 10)
}

// makeAddition returns an addition of a unique delta.
func (s *simulation) makeAddition(key oracle.KeyIndex, sign int64) meta.Mutation {
	s.writeCount++
	return meta.Mutation{Key: key.GetKey(), IsAddition: true, Delta: sign * int64(s.writeCount) * additionUnit}
}

// addHotKeys makes most transactions blind, and most of their writes of counters additions.
func (s *simulation) addHotKeys(whole *meta.Transaction) {
	if s.random.drawChance(85) {
		whole.Checks, whole.ReadKeys, whole.ReadSpans = nil, nil, nil
	}
	for i, write := range whole.Writes {
		if key := oracle.KeyIndex(write.Key[0] - 'a'); s.isCounter(key) && s.random.drawChance(90) {
			whole.Writes[i] = s.makeAddition(key, drawElement[int64](s.random, 1, -1))
		}
	}
}

// countSharing follows the acknowledgement of t.
func (t *transactor) countSharing() {
	s := t.simulation
	if t.whole.HasAddition() {
		s.counts[CounterAddition]++
	}
	for _, write := range t.whole.Writes {
		if s.model.GetVersionTimestamp(oracle.KeyIndex(write.Key[0]-'a')) > t.committedAt {
			s.counts[CounterSharedCommit]++
			return
		}
	}
}
