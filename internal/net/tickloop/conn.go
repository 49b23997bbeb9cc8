// Package tickloop serves the busy connections of a loaded process from one goroutine, which polls them all every one or two milliseconds.
//
// A wake-up costs as much as dozens of cached reads. A connection's own goroutine takes one per batch of requests, and more for
// its disk reads and its other replies. A loop takes one per tick for all of that, and delays a request by half a tick on average.
// So a connection joins only if that does not slow its callers (policy.go). Its goroutine waits meanwhile, and takes over again
// for anything that has to wait. Without Linux, no connection joins. journal/tick-loop.md has the measurements.
package tickloop

import (
	"net"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/net/socket"
)

// SlowRequestDuration is the time from which the delay of a tick does not matter to a request.
const SlowRequestDuration = 16 * tickInterval

// Batch counts the requests of one read, or of one tick.
type Batch struct {
	RequestCount int
	// SlowCount of them will probably take SlowRequestDuration, as writes across regions do.
	SlowCount int
}

// Handler is the server of a connection. Calls of its methods never overlap.
type Handler interface {
	// SetPolled follows each change between the connection's goroutine and a loop.
	SetPolled(isPolled bool)
	// PrefetchState requests the memory that ServeTick will use. It must not wait.
	PrefetchState()
	// ServeTick reads until socket.ErrNoInput, and writes the replies that are ready. It runs at least at each tick that finds
	// input or follows RequestTick. It returns canContinue false if the connection's goroutine must take over.
	ServeTick() (batch Batch, canContinue bool)
}

// Conn is a connection that may join a loop.
type Conn struct {
	pool    *Pool
	handler Handler
	// socket is nil for a stream without one.
	socket *socket.Conn
	// member is nil outside FinishBatch.
	member atomic.Pointer[membership]
	policy policy
}

// NewConn takes a stream without deadlines.
func (p *Pool) NewConn(stream net.Conn, handler Handler) *Conn {
	return &Conn{pool: p, handler: handler, socket: socket.FindConn(stream), policy: policy{updateLoad: p.meter.updateLoad}}
}

// FinishBatch follows each batch of requests that the connection's goroutine has served.
// If the connection joins a loop, it returns only when it has left again.
func (c *Conn) FinishBatch(batch Batch) {
	if !hasPoller || c.socket == nil || !c.policy.recordBatch(readClock(), batch) && !c.pool.IsForced {
		return
	}
	member := &membership{conn: c, socket: c.socket, handler: c.handler, role: c.policy.role, ended: make(chan struct{})}
	member.needsShortTicks = c.policy.needsShortTicks
	member.needsTick.Store(true) // The layers above the socket may hold input.
	isPolled := c.socket.StartPolling(member.evictMember)
	if isPolled {
		c.member.Store(member)
		c.handler.SetPolled(true)
		if isPolled = c.pool.tryJoin(member); isPolled {
			<-member.ended
		}
		c.socket.StopPolling()
		c.handler.SetPolled(false)
		c.member.Store(nil)
	}
	c.policy.recordExit(readClock(), !isPolled || member.isEvicted.Load() || c.socket.IsPollFull())
}

// RequestTick makes the loop of a polled connection call ServeTick, even without input. It is safe for concurrent use.
func (c *Conn) RequestTick() {
	if member := c.member.Load(); member != nil {
		member.needsTick.Store(true)
	}
}

func (c *Conn) serveTick(now time.Duration, isReadable bool) (canStay bool) {
	c.socket.BeginPoll(isReadable)
	batch, canContinue := c.handler.ServeTick()
	if c.pool.IsForced {
		return canContinue
	}
	return canContinue && !c.socket.IsPollFull() && c.policy.recordTick(now, batch)
}

var processStart = time.Now()

func readClock() time.Duration { return time.Since(processStart) }
