package routepolicy

import (
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

const (
	// tokensPerAnswer bounds hedges and retries to a share of the requests that succeed, so an outage earns none.
	tokensPerAnswer = 0.1
	// minTokensPerSecond serves a client with little traffic, and one whose requests all fail.
	minTokensPerSecond = 1000
	// tokensPerRecovery is earned by a call that succeeds after a retry. When an outage ends,
	// each round trip therefore releases several times as many waiting calls as the one before.
	tokensPerRecovery = 4
	// savingTime is the period whose tokens can be saved up. That is half a second of requests,
	// of which a node's failure needs a fifth: later reads avoid the node, at no cost.
	savingTime = 5 * time.Second
)

// Budget bounds the attempts that add load: hedges, and retries after a pause. Each takes one token.
// Retries leave half of the savings to hedges, so that waiting writes cannot expose reads to a slow node.
// The zero value is full. It is safe for concurrent use.
type Budget struct {
	mutex sync.Mutex
	// recentTokens is what answers have earned, decayed over savingTime. spentTokens is missing from a full budget.
	recentTokens, spentTokens float64
	updatedAt                 hlc.Instant
}

// RecordAnswers counts requests that have succeeded.
func (b *Budget) RecordAnswers(answerCount int, now hlc.Instant) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.advanceLocked(now)
	tokens := tokensPerAnswer * float64(answerCount)
	b.recentTokens, b.spentTokens = b.recentTokens+tokens, max(b.spentTokens-tokens, 0)
}

// RecordRecovery counts a call that has succeeded after TryRetry.
func (b *Budget) RecordRecovery() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.spentTokens = max(b.spentTokens-tokensPerRecovery, 0)
}

// TryHedge reports whether a read that is late, or was refused as overloaded, may be sent to a further replica.
func (b *Budget) TryHedge(now hlc.Instant) bool { return b.trySpend(1, now) }

// TryRetry reports whether a call that no replica has served may ask them again.
func (b *Budget) TryRetry(now hlc.Instant) bool { return b.trySpend(0.5, now) }

func (b *Budget) trySpend(maxSpentFraction float64, now hlc.Instant) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.advanceLocked(now)
	if b.spentTokens+1 > maxSpentFraction*b.getCapacityLocked() {
		return false
	}
	b.spentTokens++
	return true
}

func (b *Budget) getCapacityLocked() float64 {
	return b.recentTokens + minTokensPerSecond*savingTime.Seconds()
}

// advanceLocked also forgives what exceeds the capacity, so that falling traffic leaves no debt.
func (b *Budget) advanceLocked(now hlc.Instant) {
	if now <= b.updatedAt {
		return
	}
	elapsed := now.Sub(b.updatedAt)
	b.updatedAt = now
	b.recentTokens *= getDecay(elapsed, savingTime)
	b.spentTokens = max(min(b.spentTokens, b.getCapacityLocked())-minTokensPerSecond*elapsed.Seconds(), 0)
}
