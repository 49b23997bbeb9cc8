package router

import (
	"cmp"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router/connection"
	"github.com/tidemark-db/tidemark/internal/kv/transaction"
)

// The steps of an attempt never wait for a window, because its other parts would hold their locks meanwhile.
// The attempt instead takes a ticket from each of its leaseholders before it starts.

const (
	// A key is hot once minHotWriterCount commits of the client are writing it.
	minHotWriterCount = 8
	// Of each commit, maxCountedKeyCount keys are counted. So thousands of commits seldom fill one of writerBucketCount buckets by chance.
	maxCountedKeyCount, writerBucketCount = 8, 32 << 10
)

// writerCounts counts the commits in progress by the hashes of their written keys. It is safe for concurrent use.
type writerCounts struct {
	createOnce sync.Once
	seed       maphash.Seed
	buckets    *[2][writerBucketCount]atomic.Int32
}

// addWriter changes the count of each key that whole locks exclusively by change, and reports whether one is hot.
func (w *writerCounts) addWriter(whole *meta.Transaction, sharing meta.LockSharing, change int32) (isHot bool) {
	w.createOnce.Do(func() { w.seed, w.buckets = maphash.MakeSeed(), new([2][writerBucketCount]atomic.Int32) })
	for i := range min(len(whole.Writes), maxCountedKeyCount) {
		if transaction.SharesKey(whole, &whole.Writes[i], sharing) {
			continue
		}
		// With one bucket per key, one in writerBucketCount other keys would pass for each hot one.
		hash := maphash.Bytes(w.seed, whole.Writes[i].Key)
		count := min(w.buckets[0][hash%writerBucketCount].Add(change), w.buckets[1][hash>>32%writerBucketCount].Add(change))
		isHot = isHot || count >= minHotWriterCount
	}
	return isHot
}

func (c *commitCall) chooseClass(hasHotKey bool) {
	switch {
	case hasHotKey:
		c.class = connection.ClassHotCommit
	case c.isBulk || c.sizeBytes > minBulkBytes:
		c.class = connection.ClassBulkCommit
	default:
		c.class = connection.ClassCommit
	}
}

// commitTicket is an attempt's ticket for one leaseholder.
type commitTicket struct {
	connection.Ticket
	node *connection.Node
	// refusal is that of the window while the ticket waits, and then that of a step on node.
	refusal *Error
	// ended is closed by EndWait.
	ended    chan struct{}
	canceled <-chan struct{}
}

// EndWait implements connection.Waiter.
func (t *commitTicket) EndWait(refusal *Error, _ hlc.Instant) {
	t.refusal = refusal
	close(t.ended)
}

// ShouldStopWaiting implements connection.Waiter.
func (t *commitTicket) ShouldStopWaiting(hlc.Instant) bool { return isClosed(t.canceled) }

// getOverloadDeadline ends the wait for capacity. Like a write, the commit leaves half of its time for the last attempt.
// That time counts from availableAt, because all commits that have waited for a failover need capacity at once.
func (c *commitCall) getOverloadDeadline() hlc.Instant {
	return c.availableAt.Add(c.deadline.Sub(c.availableAt) / 2)
}

// acquireTickets returns a held ticket for each leaseholder of parts. It takes them in the order of their IDs.
func (c *commitCall) acquireTickets(parts []transaction.Part) ([]commitTicket, *Error) {
	tickets := make([]commitTicket, 0, len(parts))
	for i := range parts {
		leaseholder := c.client.nodes.FindNode(parts[i].Range.Leaseholder)
		if leaseholder != nil && !slices.ContainsFunc(tickets, func(ticket commitTicket) bool { return ticket.node == leaseholder }) {
			tickets = append(tickets, commitTicket{node: leaseholder, canceled: c.canceled})
		}
	}
	slices.SortFunc(tickets, func(a, b commitTicket) int { return cmp.Compare(a.node.ID, b.node.ID) })
	waitDeadline := c.deadline
	if !c.retry.IsAmbiguous {
		waitDeadline = c.getOverloadDeadline()
	}
	var lastRefusal *Error
	if last := c.retry.LastError; last != nil && last.IsCapacityError() {
		if lastRefusal = last; last.Reason == meta.ReasonRange {
			c.class = connection.ClassRefusedRangeCommit
		}
	}
	for i := range tickets {
		ticket := &tickets[i]
		ticket.Ticket = connection.Ticket{Waiter: ticket, Class: c.class, Cost: c.sizeBytes, StartedAt: c.startedAt, WaitDeadline: waitDeadline}
		ticket.LastRefusal, ticket.ended = lastRefusal, make(chan struct{})
		isHeld, refusal := ticket.node.Acquire(&ticket.Ticket, c.client.time.ReadMonotonic())
		if !isHeld && refusal == nil {
			<-ticket.ended
			refusal = ticket.refusal
		}
		if !ticket.IsHeld() {
			c.client.releaseTickets(tickets[:i], false, false)
			return nil, cmp.Or(refusal, errCanceled)
		}
	}
	return tickets, nil
}

func (c *Client) releaseTickets(tickets []commitTicket, isAnswered, isLate bool) {
	for i := range tickets {
		if ticket := &tickets[i]; ticket.refusal != nil {
			ticket.node.ReleaseRefused(&ticket.Ticket, ticket.refusal, c.time.ReadMonotonic())
		} else if isLate {
			ticket.node.ReleaseLate(&ticket.Ticket, c.time.ReadMonotonic())
		} else {
			ticket.Release(isAnswered)
		}
	}
}

// recordRefusal notes that node has had no capacity for a step of the attempt.
func (a *commitAttempt) recordRefusal(node *connection.Node, refusal *Error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for i := 0; i < len(a.tickets) && !a.isFinished; i++ {
		if a.tickets[i].node == node {
			a.tickets[i].refusal = refusal
		}
	}
}
