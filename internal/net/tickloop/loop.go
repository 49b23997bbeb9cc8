// Package tickloop serves the busy connections of a loaded process from one goroutine, which polls them all once a millisecond.
//
// A wake-up costs as much as dozens of cached reads. A connection's own goroutine takes one per batch of requests, and more for
// its disk reads and its other replies. A loop takes one per tick for all of that, and delays a request by half a tick on average.
// So a connection joins only if that does not slow its callers (policy.go). Its goroutine waits meanwhile, and takes over again
// for anything that has to wait. Without Linux, no connection joins. journal/tick-loop.md has the measurements.
package tickloop

import (
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/net/socket"
)

const (
	tickInterval = time.Millisecond
	// A loop whose mean pass takes less than maxJoinedDuration takes further members. Above maxPassDuration it gives one up.
	maxJoinedDuration, maxPassDuration = tickInterval * 3 / 4, tickInterval * 19 / 20
	// A loop that spends a whole stallCheckInterval in one step, as on a hung disk, gives up all its other members.
	stallCheckInterval = 20 * time.Millisecond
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
	// ServeTick reads until socket.ErrNoInput, and writes the replies that are ready.
	// It returns canContinue false if the connection's goroutine must take over.
	ServeTick() (batch Batch, canContinue bool)
}

// Pool holds the loops of a server. Each has a goroutine only while it has members. It is safe for concurrent use.
type Pool struct {
	// IsForced, for tests, makes each connection join after its first batch, and stay.
	IsForced bool

	memberCount atomic.Int64
	finishPass  atomic.Pointer[func()]
	meter       loadMeter
	// mutex also guards the fields of loops and memberships.
	mutex sync.Mutex
	loops []*loop
}

// SetPassObserver makes each loop call finishPass after it has served all its members.
func (p *Pool) SetPassObserver(finishPass func()) { p.finishPass.Store(&finishPass) }

// GetMemberCount returns the number of connections that loops serve.
func (p *Pool) GetMemberCount() int { return int(p.memberCount.Load()) }

func (p *Pool) countMember(member *membership, count int64) {
	if p.memberCount.Add(count); member.role == roleDense {
		p.meter.denseMemberCount.Add(count)
	}
}

// Conn is a connection that may join a loop. Its methods belong to the connection's goroutine.
type Conn struct {
	pool      *Pool
	handler   Handler
	writeLock sync.Locker
	// socket is nil for a stream without one.
	socket *socket.Conn
	policy policy
}

// NewConn takes the lock that is held during each write to stream.
func (p *Pool) NewConn(stream net.Conn, writeLock sync.Locker, handler Handler) *Conn {
	return &Conn{
		pool: p, handler: handler, writeLock: writeLock, socket: socket.FindConn(stream),
		policy: policy{updateLoad: p.meter.updateLoad},
	}
}

// FinishBatch follows each batch of requests that the connection's goroutine has served.
// If the connection joins a loop, it returns only when it has left again.
func (c *Conn) FinishBatch(batch Batch) {
	if !hasTicker || c.socket == nil || !c.policy.recordBatch(readClock(), batch) && !c.pool.IsForced {
		return
	}
	member := &membership{conn: c, role: c.policy.role, ended: make(chan struct{})}
	c.writeLock.Lock()
	isPolled := c.socket.StartPolling(member.evictMember)
	c.writeLock.Unlock()
	if isPolled {
		c.handler.SetPolled(true)
		if c.pool.tryJoin(member) {
			<-member.ended
		}
		c.socket.StopPolling()
		c.handler.SetPolled(false)
	}
	c.policy.recordExit(readClock(), !isPolled || member.hasStalled.Load())
}

// membership is one period of a connection in a loop.
type membership struct {
	conn *Conn
	role role
	// hasStalled is true if the connection has made its loop wait, or would have.
	hasStalled atomic.Bool
	// loop is nil before tryJoin, and once ended is closed.
	loop  *loop
	ended chan struct{}
}

// evictMember runs on any goroutine whose write is about to wait for the client. The loop may be that goroutine,
// or be waiting for its lock.
func (m *membership) evictMember() {
	pool := m.conn.pool
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if m.hasStalled.Store(true); m.loop == nil {
		return
	}
	if m.loop.current == m {
		m.loop.dissolveLocked()
	} else {
		m.loop.removeLocked(m)
	}
}

type loop struct {
	pool    *Pool
	members []*membership
	// current is the member that is being served, or nil. Only the loop's goroutine removes that one.
	current     *membership
	isDissolved bool
	// stepCount rises with each change of current. checkedStepCount is its value at the last checkProgress.
	stepCount, checkedStepCount int
	watchdog                    *time.Timer
	meanPassDuration            time.Duration
	// pass belongs to the loop's goroutine.
	pass []*membership
}

func (p *Pool) tryJoin(member *membership) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if member.hasStalled.Load() {
		return false
	}
	if member.loop = p.findLoopLocked(); member.loop == nil {
		ticks, err := newTicker()
		if err != nil {
			member.hasStalled.Store(true)
			return false
		}
		l := &loop{pool: p, stepCount: 1}
		l.watchdog = time.AfterFunc(stallCheckInterval, l.checkProgress)
		member.loop, p.loops = l, append(p.loops, l)
		go ticks.runOnTicks(l.runPass)
	}
	// Sparse members mostly wake another thread. If they are adjacent, they wake it once.
	index := len(member.loop.members)
	if member.role == roleSparse {
		index = 0
	}
	member.loop.members = slices.Insert(member.loop.members, index, member)
	p.countMember(member, 1)
	return true
}

// findLoopLocked fills the oldest loops first, so that the others end when the load falls. It returns nil if a new one is needed.
func (p *Pool) findLoopLocked() *loop {
	if index := slices.IndexFunc(p.loops, func(l *loop) bool { return l.meanPassDuration < maxJoinedDuration }); index >= 0 {
		return p.loops[index]
	}
	if p.canGrowLocked() {
		return nil
	}
	return slices.MinFunc(p.loops, func(a, b *loop) int { return len(a.members) - len(b.members) })
}

func (p *Pool) canGrowLocked() bool { return len(p.loops) < runtime.GOMAXPROCS(0) }

// runPass returns false once the loop has ended.
func (l *loop) runPass() bool {
	startedAt, mutex := readClock(), &l.pool.mutex
	mutex.Lock()
	defer mutex.Unlock()
	l.pass = append(l.pass[:0], l.members...)
	for _, member := range l.pass {
		if member.loop == nil {
			continue
		}
		l.current, l.stepCount = member, l.stepCount+1
		mutex.Unlock()
		canStay := member.conn.serveTick(startedAt)
		mutex.Lock()
		if l.current = nil; !canStay || l.isDissolved {
			l.removeLocked(member)
		}
	}
	clear(l.pass)
	l.stepCount++
	mutex.Unlock()
	if finishPass := l.pool.finishPass.Load(); finishPass != nil {
		(*finishPass)()
	}
	mutex.Lock()
	if l.recordPassLocked(readClock() - startedAt); len(l.members) == 0 {
		l.dissolveLocked()
	}
	return !l.isDissolved
}

func (c *Conn) serveTick(now time.Duration) (canStay bool) {
	c.socket.BeginPoll()
	batch, canContinue := c.handler.ServeTick()
	return canContinue && (c.pool.IsForced || c.policy.recordTick(now, batch))
}

func (l *loop) recordPassLocked(duration time.Duration) {
	const smoothing = 128
	// A longer pass has usually been preempted, or works off a pause.
	l.meanPassDuration += (min(duration, 2*tickInterval) - l.meanPassDuration) / smoothing
	if count := len(l.members); count > 1 && l.meanPassDuration > maxPassDuration && l.pool.canGrowLocked() {
		l.meanPassDuration = max(l.meanPassDuration/time.Duration(count)*time.Duration(count-1), maxJoinedDuration)
		l.removeLocked(l.members[count-1])
	}
}

func (l *loop) checkProgress() {
	l.pool.mutex.Lock()
	defer l.pool.mutex.Unlock()
	if l.stepCount == l.checkedStepCount {
		l.dissolveLocked()
	} else if l.checkedStepCount = l.stepCount; !l.isDissolved {
		l.watchdog.Reset(stallCheckInterval)
	}
}

// dissolveLocked returns all members but the current one to their goroutines.
func (l *loop) dissolveLocked() {
	l.isDissolved, l.pool.loops = true, slices.DeleteFunc(l.pool.loops, func(other *loop) bool { return other == l })
	l.watchdog.Stop()
	for _, member := range slices.Clone(l.members) {
		if member != l.current {
			l.removeLocked(member)
		}
	}
}

func (l *loop) removeLocked(member *membership) {
	member.loop, l.members = nil, slices.DeleteFunc(l.members, func(other *membership) bool { return other == member })
	l.pool.countMember(member, -1)
	close(member.ended)
}

var processStart = time.Now()

func readClock() time.Duration { return time.Since(processStart) }
