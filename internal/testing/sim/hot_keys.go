package sim

import (
	"math"
	"strconv"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/transaction"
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

const (
	// hotKeysPercent of the runs with transactions have hot keys.
	hotKeysPercent = 30
	// Below minHotIntakeBytes a follower gets one entry per round trip, which is too few for more frequent transactions.
	minHotIntakeBytes = 2000
)

// drawSharing follows drawProtocol.
func (p *parameters) drawSharing(r random, favorsHotKeys bool) {
	p.sharingPercent = drawElement(r, 0, 70, 100, 100, 100)
	if p.hasHotKeys = favorsHotKeys || p.transactionInterval != 0 && r.drawChance(hotKeysPercent); p.hasHotKeys {
		p.sharingPercent = max(p.sharingPercent, 90)
	}
	if !favorsHotKeys {
		return
	}
	if p.writeInterval = drawElement(r, 200*time.Millisecond, time.Second); p.node.IntakeBytes >= minHotIntakeBytes {
		p.transactionInterval = drawElement(r, 20*time.Millisecond, 60*time.Millisecond)
	}
}

// canShareLocks reports whether a client may have seen clusterversion.SharedWriteLocks.
func (s *simulation) canShareLocks() bool {
	return !s.upgrade.isFromPreviousRelease || s.upgrade.isActive
}

// drawLockSharing draws nothing in a scenario, whose sharingPercent is 0 or 100.
func (s *simulation) drawLockSharing(header *meta.Write) meta.LockSharing {
	percent := s.parameters.sharingPercent
	if percent == 0 || !s.canShareLocks() || percent < 100 && !s.random.drawChance(percent) {
		return meta.SharingNone
	}
	return transaction.ChooseSharing(header)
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
		if key := oracle.KeyIndex(write.Key[0] - 'a'); s.isCounter(key) && s.canShareLocks() && s.random.drawChance(90) {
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
