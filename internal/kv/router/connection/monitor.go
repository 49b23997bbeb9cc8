package connection

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/kv/routepolicy"
)

// The monitor sleeps until the next hedge is due, within these bounds. A read that is sent meanwhile is not due before the upper one.
const (
	MinCheckInterval = 2 * time.Millisecond
	MaxCheckInterval = routepolicy.MinHedgeDelay
)

// monitor hedges reads, times out calls and detects unresponsive nodes, without a timer per call.
// Its goroutine runs only while some connection waits for a reply.
type monitor struct {
	pool  *Pool
	link  linkState
	mutex sync.Mutex
	// added holds the connections that the goroutine has not seen yet.
	added     []*Conn
	isRunning bool
}

// check is one visit of all monitored connections.
type check struct {
	now hlc.Instant
	// interval is how long the monitor meant to sleep. wasPaused is true if it woke much later: then this process
	// did not run, and replies may be waiting unread.
	interval  time.Duration
	wasPaused bool

	// The connections fill in the remaining fields.
	nextInterval                time.Duration
	hasReceived, hasOverduePing bool
	answerCount                 int
}

func (m *monitor) addConnection(conn *Conn) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.added = append(m.added, conn)
	if !m.isRunning {
		m.isRunning = true
		go m.runChecks()
	}
}

func (m *monitor) runChecks() {
	var watched []*Conn
	for interval := MaxCheckInterval; ; {
		sleptAt := m.pool.config.Time.ReadMonotonic()
		time.Sleep(interval)
		m.mutex.Lock()
		watched, m.added = append(watched, m.added...), nil
		m.isRunning = len(watched) > 0
		m.mutex.Unlock()
		if len(watched) == 0 {
			return
		}
		now := m.pool.config.Time.ReadMonotonic()
		current := check{now: now, interval: interval, wasPaused: now.Sub(sleptAt) > interval+MaxCheckInterval/2, nextInterval: MaxCheckInterval}
		watched = m.checkConnections(watched, &current)
		interval = max(current.nextInterval, MinCheckInterval)
	}
}

// checkConnections returns those of watched that still wait for a reply.
func (m *monitor) checkConnections(watched []*Conn, current *check) []*Conn {
	for _, conn := range watched {
		conn.checkHealth(current)
	}
	watched = slices.DeleteFunc(watched, func(conn *Conn) bool {
		conn.node.limitSmallReads(current.now)
		conn.node.policy.Update(conn.node.getDistance(), &m.pool.congestion, current.now)
		return conn.stopMonitoringIfIdle()
	})
	pool := m.pool
	pool.Budget.RecordAnswers(current.answerCount, current.now)
	pool.congestion.Update(m.visitRegions, current.now)
	if pool.congestion.RecordUnresponsiveTime(current.hasOverduePing && !current.hasReceived, current.interval) {
		m.pingVerifiers()
	}
	return watched
}

func (m *monitor) visitRegions(yield func(routepolicy.Region) bool) {
	var region routepolicy.Region
	for name, members := range m.pool.getRegions() {
		region = routepolicy.Region{Nodes: region.Nodes[:0], IsLocal: name == m.pool.region}
		for _, member := range members {
			if member.outage.Load() != nil {
				continue
			}
			region.Nodes = append(region.Nodes, &member.policy)
			if roundTrip := member.GetRoundTrip(); roundTrip != 0 {
				region.RoundTrip = min(cmp.Or(region.RoundTrip, roundTrip), roundTrip)
			}
		}
		if !yield(region) {
			return
		}
	}
}

// pingVerifiers pings a random node of each region. Any answer shows that the client's network is not why the others are unresponsive.
func (m *monitor) pingVerifiers() {
	for _, members := range m.pool.getRegions() {
		first := rand.N(len(members))
		for i := range members {
			if verifier := members[(first+i)%len(members)]; verifier.outage.Load() == nil && verifier.GetConnection().RequestPing() {
				break
			}
		}
	}
}
