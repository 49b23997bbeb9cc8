package connection

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/btree"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const (
	// A class is flooded once a client has over maxWaitingCount of its tickets waiting for all nodes, or one outside a batch
	// has waited in vain: a write or commit for at least minFloodDelay. That ends after floodDuration without a refusal, and so does the limit.
	maxWaitingCount = 16 << 10
	minFloodDelay   = time.Second
	floodDuration   = 2 * time.Second
	// A flood of writes or commits ends drainedFloodDuration after all of them have been answered, unless a further one is refused.
	drainedFloodDuration = 500 * time.Millisecond
	// Within failoverDuration of a node's failure, the other nodes have taken its leases.
	failoverDuration = 4 * time.Second
	// In a flood, 1/floodQueueDivisor of the limit may wait. That keeps the window full, and more would only delay each answer.
	floodQueueDivisor = 8
	// After RetryAfter, a probe sends 1/probeDivisor of what was in flight when the node began to refuse.
	probeDivisor = 4
	// A refused commit wastes its other parts, so that limit does not double. commitGrowth is about that of a node's limit.
	// If refusals outlast the burst that caused the first, the limit is near the node's, and all that it adds will be refused.
	commitGrowth, refusedCommitGrowth = 1.0 / 4, 1.0 / 16
	// sweepInterval bounds the time for which an abandoned or rerouted request stays in the queue.
	sweepInterval = PingInterval
	queueDegree   = 16
)

// classLimiter is the part of a window for one Class.
//
// A refusal lowers the limit to what is still in flight, so each further request is sent in exchange for an answered one.
// The limit then doubles in each round trip without a refusal. Without an answer, no request is repeated before the refusal's RetryAfter.
// Requests beyond the limit wait. In a flood, no read waits, and few other requests.
// The rest are refused at once.
type classLimiter struct {
	// Until isLimited, a request only adds to inFlightCost, and takes no lock.
	inFlightCost atomic.Int64
	isLimited    atomic.Bool
	// These change only under mutex. refusedAt and floodEndsAt are each an hlc.Instant.
	refusalCount           atomic.Uint64
	refusedAt, floodEndsAt atomic.Int64

	mutex sync.Mutex
	// node, queue and refusal are nil before the first refusal.
	node    *Node
	refusal *meta.Error
	// The limit is raised to admit probeCost more at probeAt.
	limit, probeCost float64
	probeAt          hlc.Instant
	// hasCommitted is true if a commit has been answered since the last probe, which then is not needed.
	hasCommitted bool
	// probeCost is not lowered before probeCostUntil, because each of a series of refusals finds less in flight.
	probeCostUntil hlc.Instant
	// Until slowGrowthUntil, refusedCommitGrowth applies.
	slowGrowthUntil hlc.Instant
	// limitedAt is when isLimited last became true.
	limitedAt hlc.Instant
	// No trial is sent before trialAt.
	trialAt hlc.Instant
	queue   *btree.BTreeG[*Ticket]
	// class is that of the tickets in queue.
	class        Class
	waitingCost  int
	lastSequence uint64
	// sweepAt is at or before the WaitDeadline of every waiting ticket.
	sweepAt hlc.Instant
	// isChecked is true while runChecks runs, and isGranting while grantAndUnlock calls waiters.
	isChecked, isGranting bool
}

func isGrantedBefore(a, b *Ticket) bool {
	return cmp.Or(cmp.Compare(a.StartedAt, b.StartedAt), cmp.Compare(a.BatchIndex, b.BatchIndex), cmp.Compare(a.sequence, b.sequence)) < 0
}

func (l *classLimiter) isFlooded(now hlc.Instant) bool { return int64(now) < l.floodEndsAt.Load() }

// getFloodQueueLimitLocked leaves commits more, because their limit grows slowly.
func (l *classLimiter) getFloodQueueLimitLocked() float64 {
	if l.class.isCommit() {
		return l.limit
	}
	return l.limit / floodQueueDivisor
}

func (l *classLimiter) extendFloodLocked(now hlc.Instant) {
	l.floodEndsAt.Store(int64(now.Add(floodDuration)))
}

// shortenFloodLocked follows the answer to the last request of class on this node.
func (l *classLimiter) shortenFloodLocked(class Class) {
	pool := l.node.pool
	endsAt := int64(pool.config.Time.ReadMonotonic().Add(drainedFloodDuration))
	l.floodEndsAt.Store(min(l.floodEndsAt.Load(), endsAt))
	if overflowEndsAt := pool.overflowEndsAt[class].Load(); overflowEndsAt > endsAt && pool.waitingCounts[class].Load() == 0 {
		pool.overflowEndsAt[class].CompareAndSwap(overflowEndsAt, endsAt)
	}
}

func (l *classLimiter) grantTicket(ticket *Ticket) {
	ticket.limiter, ticket.refusalCount, ticket.isTrial = l, l.refusalCount.Load(), false
	l.inFlightCost.Add(int64(ticket.Cost))
}

// hasCapacityLocked also holds for a node that is down, because a request then finds another one.
// A commit must fit whole, unless it is the only one. Otherwise any growth would double the load of large ones.
func (l *classLimiter) hasCapacityLocked(ticket *Ticket) bool {
	cost := l.inFlightCost.Load()
	if cost > 0 && ticket.Class.isCommit() {
		cost += int64(ticket.Cost) - 1
	}
	return float64(cost) < l.limit || !l.isLimited.Load() || l.node.GetOutage() != nil
}

func (l *classLimiter) acquireTicket(ticket *Ticket, now hlc.Instant) (isHeld bool, refusal *meta.Error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.updateLimitLocked(now); l.queue.Len() == 0 && l.hasCapacityLocked(ticket) {
		l.grantTicket(ticket)
		return true, nil
	}
	// The node may have refused only particular requests, so a new one is tried if nothing else can show that.
	if ticket.LastRefusal == nil && l.inFlightCost.Load() == 0 && now >= l.trialAt {
		l.grantTicket(ticket)
		ticket.isTrial = true
		return true, nil
	}
	if l.isFlooded(now) && (ticket.Class.isRead() || float64(l.waitingCost) >= l.getFloodQueueLimitLocked()) {
		l.extendFloodLocked(now)
		return false, l.refusal
	}
	if !l.tryQueueLocked(ticket, now) {
		return false, l.refusal
	}
	return false, nil
}

// updateLimitLocked applies what depends only on the time.
func (l *classLimiter) updateLimitLocked(now hlc.Instant) {
	if now < l.probeAt {
		return
	}
	if l.queue.Len() == 0 && !l.isFlooded(now) && now.Sub(hlc.Instant(l.refusedAt.Load())) >= floodDuration {
		l.isLimited.Store(false)
	}
	// What is in flight may never be answered, such as a write to an unavailable range.
	if !l.hasCommitted {
		l.limit = max(l.limit, float64(l.inFlightCost.Load())+l.probeCost)
	}
	l.probeAt, l.hasCommitted = now.Add(l.refusal.RetryAfter), false
}

// recordRefusalLocked releases ticket.
func (l *classLimiter) recordRefusalLocked(node *Node, ticket *Ticket, refusal *meta.Error, now hlc.Instant) {
	remainingCost := float64(l.inFlightCost.Add(-int64(ticket.Cost)))
	refusedCost := remainingCost + float64(ticket.Cost)
	if ticket.Class == ClassRefusedRangeWrite {
		refusedCost += float64(l.waitingCost) // These were in flight in another class.
	}
	if now >= l.probeCostUntil {
		l.probeCost, l.probeCostUntil = 0, now.Add(refusal.RetryAfter)
	}
	if l.probeCost = max(l.probeCost, refusedCost/probeDivisor); ticket.Class.isCommit() {
		l.probeCost = max(l.probeCost, float64(ticket.Cost))
	}
	if l.isLimited.Load() && now.Sub(l.limitedAt) >= minFloodDelay {
		l.slowGrowthUntil = now.Add(floodDuration)
	}
	if ticket.isTrial {
		l.trialAt = now.Add(refusal.RetryAfter)
	}
	l.lowerLimitLocked(node, remainingCost, refusal, now)
	ticket.LastRefusal, ticket.limiter = refusal, nil
}

func (l *classLimiter) lowerLimit(node *Node, limit float64, refusal *meta.Error, now hlc.Instant) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lowerLimitLocked(node, limit, refusal, now)
}

func (l *classLimiter) lowerLimitLocked(node *Node, limit float64, refusal *meta.Error, now hlc.Instant) {
	if l.queue == nil {
		l.node, l.queue = node, btree.NewG(queueDegree, isGrantedBefore)
	}
	if !l.isLimited.Swap(true) {
		l.limit, l.limitedAt = limit, now
	}
	l.limit = min(l.limit, limit)
	if l.isFlooded(now) {
		l.extendFloodLocked(now)
	}
	l.refusalCount.Add(1)
	l.refusedAt.Store(int64(now))
	l.refusal, l.probeAt = refusal, now.Add(refusal.RetryAfter)
}

func (l *classLimiter) releaseTicket(ticket *Ticket, isAnswered bool) {
	l.mutex.Lock()
	wasFull := !l.hasCapacityLocked(ticket)
	remainingCost := l.inFlightCost.Add(-int64(ticket.Cost))
	l.hasCommitted = l.hasCommitted || isAnswered && ticket.Class.isCommit()
	if isAnswered && wasFull && ticket.refusalCount == l.refusalCount.Load() {
		growth := 1.0
		if ticket.Class.isCommit() {
			if growth = commitGrowth; l.node.pool.config.Time.ReadMonotonic() < l.slowGrowthUntil {
				growth = refusedCommitGrowth
			}
		}
		l.limit += growth * float64(ticket.Cost)
	}
	if isAnswered && remainingCost == 0 && l.queue.Len() == 0 {
		l.isLimited.Store(false)
		if !ticket.Class.isRead() {
			l.shortenFloodLocked(ticket.Class)
		}
	}
	l.grantAndUnlock()
}

// tryQueueLocked returns false if it is too late for ticket to wait.
func (l *classLimiter) tryQueueLocked(ticket *Ticket, now hlc.Instant) bool {
	if now >= ticket.WaitDeadline {
		return false
	}
	l.class, l.lastSequence = ticket.Class, l.lastSequence+1
	ticket.sequence, ticket.LastRefusal = l.lastSequence, l.refusal
	l.queue.ReplaceOrInsert(ticket)
	l.waitingCost, l.sweepAt = l.waitingCost+ticket.Cost, min(l.sweepAt, ticket.WaitDeadline)
	if l.node.pool.waitingCounts[ticket.Class].Add(1) > maxWaitingCount {
		l.extendFloodLocked(now)
		l.node.pool.overflowEndsAt[ticket.Class].Store(int64(now.Add(floodDuration)))
	}
	if !l.isChecked {
		l.isChecked = true
		go l.runChecks()
	}
	return true
}

func (l *classLimiter) removeTicketLocked(ticket *Ticket) {
	l.queue.Delete(ticket)
	l.waitingCost -= ticket.Cost
	l.node.pool.waitingCounts[ticket.Class].Add(-1)
}

// grantAndUnlock grants the waiting tickets that fit. One goroutine does that at a time, so they are sent in order,
// and a waiter that releases its ticket at once does not recurse.
func (l *classLimiter) grantAndUnlock() {
	defer l.mutex.Unlock()
	if l.isGranting {
		return
	}
	for l.isGranting = true; l.queue.Len() > 0; l.mutex.Lock() {
		ticket, _ := l.queue.Min()
		if !l.hasCapacityLocked(ticket) {
			break
		}
		l.removeTicketLocked(ticket)
		l.grantTicket(ticket)
		l.mutex.Unlock()
		ticket.Waiter.EndWait(nil, l.node.pool.config.Time.ReadMonotonic())
	}
	l.isGranting = false
}

// runChecks runs while a ticket waits.
func (l *classLimiter) runChecks() {
	for isWaiting := true; isWaiting; {
		time.Sleep(MaxCheckInterval)
		now := l.node.pool.config.Time.ReadMonotonic()
		l.mutex.Lock()
		stopped, refused := l.sweepQueueLocked(now)
		refusal := l.refusal
		l.updateLimitLocked(now)
		isWaiting = l.queue.Len() > 0
		l.isChecked = isWaiting
		l.grantAndUnlock()
		for _, ticket := range stopped {
			ticket.Waiter.EndWait(nil, now)
		}
		for _, ticket := range refused {
			ticket.Waiter.EndWait(refusal, now)
		}
	}
}

// showsFlood takes a ticket that still waits at its WaitDeadline.
func (l *classLimiter) showsFlood(ticket *Ticket, now hlc.Instant) bool {
	// A failover releases its backlog of commits at once, and has used most of the timeout of the oldest. The others have time to wait.
	if ticket.IsInBatch || ticket.Class.isCommit() && int64(ticket.StartedAt) < l.node.pool.failoverEndsAt.Load() {
		return false
	}
	return ticket.Class.isRead() || now.Sub(ticket.StartedAt) >= minFloodDelay
}

// sweepQueueLocked removes the tickets that no longer need the node, those at their WaitDeadline, and in a flood those beyond the limit.
func (l *classLimiter) sweepQueueLocked(now hlc.Instant) (stopped, refused []*Ticket) {
	// The ticket that has exceeded maxWaitingCount may have been that of another node.
	l.floodEndsAt.Store(max(l.floodEndsAt.Load(), l.node.pool.overflowEndsAt[l.class].Load()))
	isClosed := l.node.pool.config.Lifetime.Err() != nil
	if now < l.sweepAt && !isClosed && (!l.isFlooded(now) || float64(l.waitingCost) <= l.getFloodQueueLimitLocked()) {
		return nil, nil
	}
	l.sweepAt = now.Add(sweepInterval)
	keptCost := 0
	l.queue.Ascend(func(ticket *Ticket) bool {
		switch {
		case isClosed || ticket.Waiter.ShouldStopWaiting(now):
			stopped = append(stopped, ticket)
		case now >= ticket.WaitDeadline:
			if refused = append(refused, ticket); l.showsFlood(ticket, now) {
				l.extendFloodLocked(now)
			}
		case l.isFlooded(now) && float64(keptCost) >= l.getFloodQueueLimitLocked():
			refused = append(refused, ticket)
		default:
			keptCost, l.sweepAt = keptCost+ticket.Cost, min(l.sweepAt, ticket.WaitDeadline)
		}
		return true
	})
	for _, tickets := range [][]*Ticket{stopped, refused} {
		for _, ticket := range tickets {
			l.removeTicketLocked(ticket)
		}
	}
	return stopped, refused
}
