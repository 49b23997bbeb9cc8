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
	// tokens is at most the capacity, which follows recentTokens: what answers have earned, decayed over savingTime.
	tokens, recentTokens float64
	updatedAt            hlc.Instant
}

// RecordAnswers counts requests that have succeeded.
func (b *Budget) RecordAnswers(answerCount int, now hlc.Instant) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.advanceLocked(now)
	b.recentTokens += tokensPerAnswer * float64(answerCount)
	b.addTokensLocked(tokensPerAnswer * float64(answerCount))
}

// RecordRecovery counts a call that has succeeded after TryRetry.
func (b *Budget) RecordRecovery() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.addTokensLocked(tokensPerRecovery)
}

// TryHedge reports whether a read that is late, or was refused as overloaded, may be sent to a further replica.
func (b *Budget) TryHedge(now hlc.Instant) bool { return b.trySpend(0, now) }

// TryRetry reports whether a call that no replica has served may ask them again.
func (b *Budget) TryRetry(now hlc.Instant) bool { return b.trySpend(0.5, now) }

// TryRetryRefusedRead reports whether a read that all replicas have refused as overloaded may ask them again. An overload
// has far more such reads than tokens, so they reserve a larger fraction than TryRetry, and cannot starve it or TryHedge.
func (b *Budget) TryRetryRefusedRead(now hlc.Instant) bool { return b.trySpend(0.6, now) }

func (b *Budget) trySpend(reservedFraction float64, now hlc.Instant) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.advanceLocked(now)
	if b.tokens-1 < reservedFraction*b.getCapacityLocked() {
		return false
	}
	b.tokens--
	return true
}

func (b *Budget) getCapacityLocked() float64 {
	return b.recentTokens + minTokensPerSecond*savingTime.Seconds()
}

func (b *Budget) addTokensLocked(count float64) {
	b.tokens = min(b.tokens+count, b.getCapacityLocked())
}

func (b *Budget) advanceLocked(now hlc.Instant) {
	elapsed := now.Sub(b.updatedAt)
	if b.updatedAt == 0 {
		elapsed = savingTime
	}
	if elapsed > 0 {
		b.updatedAt = now
		b.recentTokens *= getDecay(elapsed, savingTime)
		b.addTokensLocked(minTokensPerSecond * elapsed.Seconds())
	}
}
