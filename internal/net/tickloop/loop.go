package tickloop

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/prefetch"
	"github.com/tidemark-db/tidemark/internal/net/socket"
)

const (
	// Each tick costs a wake-up, and two system calls per member, which is a quarter of a loaded node's time at tickInterval.
	// So a loop takes longTickInterval if it has a dense member, whose trial checks that, and no member that needsShortTicks.
	tickInterval, longTickInterval = time.Millisecond, 2 * time.Millisecond
	// A loop whose passes take less than maxJoinedUtilization of its time takes further members. Above maxUtilization it gives one up.
	maxJoinedUtilization, maxUtilization = 0.75, 0.95
	// A loop that spends a whole stallCheckInterval in one step, as on a hung disk, gives up all its other members.
	stallCheckInterval = 20 * time.Millisecond
)

// Pool holds the loops of a process. Each has a goroutine only while it has members. It is safe for concurrent use.
type Pool struct {
	// IsForced, for tests, makes each connection join after its first batch, and stay.
	IsForced bool

	memberCount atomic.Int64
	observer    atomic.Pointer[PassObserver]
	meter       loadMeter
	// mutex also guards the fields of loops and memberships.
	mutex  sync.Mutex
	loops  []*loop
	lastID memberID
}

// PassObserver has the functions that each loop calls before and after it serves its members.
type PassObserver struct{ BeginPass, FinishPass func() }

// SetPassObserver may be called while loops run.
func (p *Pool) SetPassObserver(observer PassObserver) { p.observer.Store(&observer) }

// GetMemberCount returns the number of connections that loops serve.
func (p *Pool) GetMemberCount() int { return int(p.memberCount.Load()) }

func (p *Pool) countMember(member *membership, count int64) {
	if p.memberCount.Add(count); member.role == roleDense {
		p.meter.denseMemberCount.Add(count)
	}
}

// memberID names a membership in the events of a poller. It wraps around long after its membership has ended.
type memberID int32

// membership is one period of a connection in a loop.
type membership struct {
	conn *Conn
	// socket and handler are those of conn, which is seldom in the processor's cache.
	socket  *socket.Conn
	handler Handler
	id      memberID
	role    role
	// needsShortTicks is that of the policy at the start of the membership.
	needsShortTicks bool
	// needsTick is set by RequestTick, and isEvicted by evictMember.
	needsTick, isEvicted atomic.Bool
	// isReadable and servedAt belong to the loop's goroutine.
	isReadable bool
	servedAt   time.Duration
	// loop is nil before tryJoin, and once ended is closed.
	loop  *loop
	ended chan struct{}
}

// evictMember runs on any goroutine that closes the socket, or whose write is about to wait for the client.
// The loop may be that goroutine, or be waiting for its lock.
func (m *membership) evictMember(willWait bool) {
	pool := m.conn.pool
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	switch m.isEvicted.Store(true); {
	case m.loop == nil:
	case m.loop.current != m:
		m.loop.removeLocked(m)
	case willWait:
		m.loop.dissolveLocked()
	}
}

type loop struct {
	pool   *Pool
	poller *poller
	// members is in the order of a pass.
	members     []*membership
	membersByID map[memberID]*membership
	// current is the member that is being served, or nil. Only the loop's goroutine removes that one.
	current     *membership
	isDissolved bool
	// stepCount rises with each change of current. checkedStepCount is its value at the last checkProgress.
	stepCount, checkedStepCount int
	watchdog                    *time.Timer
	utilization                 float64
	// These belong to the loop's goroutine.
	interval    time.Duration
	pass        []*membership
	readableIDs []memberID
}

func (p *Pool) tryJoin(member *membership) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	l := p.findLoopLocked()
	if l == nil {
		l = p.tryStartLoopLocked()
	}
	p.lastID++
	var err error
	if l == nil || member.isEvicted.Load() ||
		cmp.Or(member.socket.Control(func(descriptor uintptr) { err = l.poller.addSocket(descriptor, p.lastID) }), err) != nil {
		return false
	}
	// Sparse members mostly wake another thread. If they are adjacent, they wake it once.
	index := len(l.members)
	if member.role == roleSparse {
		index = 0
	}
	member.id, member.loop = p.lastID, l
	l.members, l.membersByID[member.id] = slices.Insert(l.members, index, member), member
	p.countMember(member, 1)
	return true
}

// tryStartLoopLocked returns nil if the process has no free descriptor.
func (p *Pool) tryStartLoopLocked() *loop {
	sockets, err := newPoller()
	if err != nil {
		return nil
	}
	l := &loop{pool: p, poller: sockets, membersByID: map[memberID]*membership{}, stepCount: 1, interval: tickInterval}
	l.watchdog, p.loops = time.AfterFunc(stallCheckInterval, l.checkProgress), append(p.loops, l)
	go sockets.runOnTicks(l.runPass)
	return l
}

// findLoopLocked fills the oldest loops first, so that the others end when the load falls. It returns nil if a new one is needed.
func (p *Pool) findLoopLocked() *loop {
	if index := slices.IndexFunc(p.loops, func(l *loop) bool { return l.utilization < maxJoinedUtilization }); index >= 0 {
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
	startedAt, mutex, observer := readClock(), &l.pool.mutex, l.pool.observer.Load()
	if observer != nil {
		observer.BeginPass()
	}
	l.readableIDs = l.poller.listReadable(l.readableIDs[:0], l.pool.GetMemberCount())
	mutex.Lock()
	l.selectMembersLocked(startedAt)
	for index, member := range l.pass {
		if member.loop == nil {
			continue
		}
		l.prefetchMembersLocked(l.pass[index+1:])
		l.current, l.stepCount = member, l.stepCount+1
		mutex.Unlock()
		canStay := member.conn.serveTick(startedAt, member.isReadable)
		mutex.Lock()
		if l.current, member.isReadable = nil, false; !canStay || l.isDissolved || member.isEvicted.Load() {
			l.removeLocked(member)
		}
	}
	clear(l.pass)
	l.stepCount++
	if mutex.Unlock(); observer != nil {
		observer.FinishPass()
	}
	mutex.Lock()
	defer mutex.Unlock()
	if l.recordPassLocked(readClock() - startedAt); len(l.members) == 0 {
		l.dissolveLocked()
	} else if interval := chooseInterval(l.members); interval != l.interval {
		l.interval = interval
		l.poller.setInterval(interval)
	}
	return !l.isDissolved
}

// chooseInterval takes members whose dense ones are last.
func chooseInterval(members []*membership) time.Duration {
	if members[len(members)-1].role != roleDense || slices.ContainsFunc(members, func(m *membership) bool { return m.needsShortTicks }) {
		return tickInterval
	}
	return longTickInterval
}

// selectMembersLocked fills pass. It includes an idle member once per rateWindow, so that its policy sees the time pass.
func (l *loop) selectMembersLocked(now time.Duration) {
	for _, id := range l.readableIDs {
		if member := l.membersByID[id]; member != nil {
			member.isReadable = true
		}
	}
	l.pass = l.pass[:0]
	for _, member := range l.members {
		if member.needsTick.Load() && member.needsTick.Swap(false) || member.isReadable || now-member.servedAt >= rateWindow {
			member.servedAt, l.pass = now, append(l.pass, member)
		}
	}
}

// prefetchMembersLocked hides the misses of the processor's cache, which take longer than a lone request's own work.
func (l *loop) prefetchMembersLocked(following []*membership) {
	if len(following) > 0 && following[0].loop != nil {
		prefetch.LoadObject(following[0].conn)
		prefetch.LoadObject(following[0].socket)
		following[0].handler.PrefetchState()
	}
}

func (l *loop) recordPassLocked(duration time.Duration) {
	const smoothing = 128
	// A longer pass has usually been preempted, or works off a pause.
	l.utilization += (min(float64(duration)/float64(l.interval), 2) - l.utilization) / smoothing
	if count := len(l.members); count > 1 && l.utilization > maxUtilization && l.pool.canGrowLocked() {
		l.utilization = max(l.utilization*float64(count-1)/float64(count), maxJoinedUtilization)
		l.removeLocked(l.members[count-1])
	}
}

func (l *loop) checkProgress() {
	l.pool.mutex.Lock()
	defer l.pool.mutex.Unlock()
	if l.stepCount == l.checkedStepCount {
		if l.dissolveLocked(); l.current != nil {
			l.current.isEvicted.Store(true)
		}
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
	_ = member.socket.Control(l.poller.removeSocket) // The kernel removes a closed socket itself.
	member.loop, l.members = nil, slices.DeleteFunc(l.members, func(other *membership) bool { return other == member })
	delete(l.membersByID, member.id)
	l.pool.countMember(member, -1)
	close(member.ended)
}
