package connection

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// maxPagesInFlight bounds the pages that start before a refusal arrives, or while the client itself is the bottleneck.
// A gateway bounds its callers by their memory instead.
const maxPagesInFlight = 1024

var errCommitsLate = meta.NewOverloadedError(meta.ReasonTransactions, "the commits of this client delay each other until recoveries abort them")

// Class is a kind of request that a node refuses independently of the others. So each has its own limit in the window.
type Class uint8

// The classes that take a Ticket. Small reads take none.
const (
	// ClassPage has the pages of scans and the gets of many keys, and ClassLongRead the counts and aggregates of whole ranges.
	// ClassStrongPage needs the leaseholder, and can wait for seconds on a node that answers follower reads at once.
	ClassPage Class = iota
	ClassStrongPage
	ClassLongRead
	// A node that refuses ClassLargeWrite still admits ClassWrite. It divides its capacity among connections,
	// and a gateway's callers with many writes in progress have their own.
	ClassWrite
	ClassLargeWrite
	ClassBulkWrite
	ClassBulkLargeWrite
	// A write or commit changes to its ClassRefusedRange after meta.ReasonRange, so that it delays none for the node's other ranges.
	ClassRefusedRangeWrite
	// A commit takes a ticket from each of its leaseholders. ClassBulkCommit also has the large ones.
	// One of ClassHotCommit writes a key that others wait for.
	ClassCommit
	ClassBulkCommit
	ClassHotCommit
	ClassRefusedRangeCommit
	classCount
)

func (c Class) isPage() bool   { return c <= ClassStrongPage }
func (c Class) isRead() bool   { return c <= ClassLongRead }
func (c Class) isCommit() bool { return c >= ClassCommit }

// IsLimitedBy reports whether refusal means that fewer requests of the class should be in flight.
// A read that lacks memory needs a smaller batch instead, and its caller tries that at once.
func (c Class) IsLimitedBy(refusal *meta.Error) bool {
	return refusal.IsCapacityError() && (!c.isRead() || refusal.Reason == meta.ReasonReads)
}

// window limits a client's requests to one node, over all its connections (journal/client-window.md).
// It has no limit until the node shows an overload, and a limit applies only to the class that has met it.
type window struct {
	classes    [classCount]classLimiter
	smallReads smallReadLimiter
}

// Waiter owns a ticket that may have to wait. Its methods run on any goroutine.
type Waiter interface {
	// EndWait is called once. If refusal is nil, the ticket is held, unless ShouldStopWaiting has returned true.
	EndWait(refusal *meta.Error, now hlc.Instant)
	// ShouldStopWaiting reports whether the request is no longer for this node. It must not call the window.
	ShouldStopWaiting(now hlc.Instant) bool
}

// Ticket is one request's share of a node's window. Its owner sets the exported fields, and leaves it alone while it waits.
type Ticket struct {
	Waiter Waiter
	Class  Class
	// Cost is positive, and in any unit that the whole class uses.
	Cost int
	// Tickets are granted in the order of StartedAt and BatchIndex, so a call does not wait for the whole queue again after a refusal or a redirect.
	StartedAt  hlc.Instant
	BatchIndex int
	// The ticket is refused if it still waits at WaitDeadline. Unless IsInBatch, that shows a flood.
	WaitDeadline hlc.Instant
	IsInBatch    bool
	// LastRefusal is nil unless a node has refused the request, or the one behind which it has waited.
	LastRefusal *meta.Error

	// limiter is nil unless the ticket is held.
	limiter *classLimiter
	// refusalCount is that of limiter when the ticket was granted. sequence makes the order of the queue total.
	refusalCount, sequence uint64
	// isTrial is true for a ticket that has passed the limit because none was held.
	isTrial bool
}

// Acquire takes a ticket, or refuses it. If it does neither, ticket.Waiter is called, possibly before Acquire returns.
func (n *Node) Acquire(ticket *Ticket, now hlc.Instant) (isHeld bool, refusal *meta.Error) {
	limiter := &n.window.classes[ticket.Class]
	if ticket.Class.isPage() && limiter.inFlightCost.Load() >= maxPagesInFlight && n.pool.gateway == nil {
		limiter.lowerLimit(n, maxPagesInFlight, ErrQueueFull, now)
	}
	if limiter.isLimited.Load() {
		return limiter.acquireTicket(ticket, now)
	}
	limiter.grantTicket(ticket)
	return true, nil
}

// AcquireBeyondLimit takes a ticket for a request that must be sent.
func (n *Node) AcquireBeyondLimit(ticket *Ticket) { n.window.classes[ticket.Class].grantTicket(ticket) }

// IsFlooded reports whether the callers of a class have not slowed down to what the node admits.
func (n *Node) IsFlooded(class Class, now hlc.Instant) bool {
	return n.window.classes[class].isFlooded(now)
}

// IsHeld reports whether the owner must release a ticket that does not wait. t may be nil.
func (t *Ticket) IsHeld() bool { return t != nil && t.limiter != nil }

// HasRecentRefusal reports whether t is held, and its node has refused a request of its class within duration.
func (t *Ticket) HasRecentRefusal(duration time.Duration, now hlc.Instant) bool {
	return t.IsHeld() && t.limiter.refusalCount.Load() > 0 && now.Sub(hlc.Instant(t.limiter.refusedAt.Load())) < duration
}

// Release returns the ticket if it is held. isAnswered is true if the node has replied without refusing the request.
func (t *Ticket) Release(isAnswered bool) {
	if !t.IsHeld() {
		return
	}
	limiter := t.limiter
	if t.limiter = nil; limiter.isLimited.Load() {
		limiter.releaseTicket(t, isAnswered)
	} else {
		limiter.inFlightCost.Add(-int64(t.Cost))
	}
}

// ReleaseRefused returns a held ticket whose request the node has refused, and lowers the limit of its class.
// A node has one limit for all commits, and those of a hot key stay for long. If they outnumber the class, their limit is halved instead.
func (n *Node) ReleaseRefused(ticket *Ticket, refusal *meta.Error, now hlc.Instant) {
	n.reclassifyTicket(ticket, refusal)
	limiter, hot := ticket.limiter, &n.window.classes[ClassHotCommit]
	isOrdinaryCommit := ticket.Class == ClassCommit || ticket.Class == ClassBulkCommit
	if hotCost := hot.inFlightCost.Load(); isOrdinaryCommit && hotCost > limiter.inFlightCost.Load() {
		hot.lowerLimit(n, float64(hotCost)/2, refusal, now)
		ticket.Release(false)
		return
	}
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	limiter.recordRefusalLocked(n, ticket, refusal, now)
}

// ReleaseLate returns the held ticket of a commit whose attempt took so long that a recovery aborted it.
// The other commits in flight have delayed it, so its retry waits for one of them.
func (n *Node) ReleaseLate(ticket *Ticket, now hlc.Instant) {
	if otherCost := ticket.limiter.inFlightCost.Load() - int64(ticket.Cost); otherCost > 0 {
		ticket.limiter.lowerLimit(n, float64(otherCost), errCommitsLate, now)
	}
	ticket.Release(false)
}

// RequeueRefused is ReleaseRefused for a request that has had no effect. If it returns true, the ticket waits again.
func (n *Node) RequeueRefused(ticket *Ticket, refusal *meta.Error, now hlc.Instant) bool {
	n.reclassifyTicket(ticket, refusal)
	limiter := ticket.limiter
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	limiter.recordRefusalLocked(n, ticket, refusal, now)
	return !limiter.isFlooded(now) && limiter.tryQueueLocked(ticket, now)
}

// reclassifyTicket moves the held ticket of a write or commit to another class if refusal concerns only its range.
func (n *Node) reclassifyTicket(ticket *Ticket, refusal *meta.Error) {
	class := ClassRefusedRangeWrite
	if ticket.Class.isCommit() {
		class = ClassRefusedRangeCommit
	}
	if refusal.Reason == meta.ReasonRange && !ticket.Class.isRead() && ticket.Class != class {
		ticket.Release(false)
		ticket.Class = class
		n.AcquireBeyondLimit(ticket)
	}
}
