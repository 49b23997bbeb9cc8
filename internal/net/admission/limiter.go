// Package admission bounds the number of a node's connections, and disconnects the clients that stall.
//
// A new connection is unclassified, because its first bytes have not said whether it is a client's, an operator's or
// a peer's. Its first data request claims one of the client slots, and a peer's connection leaves the count.
// The limit on open connections exceeds the slots, and a connection beyond it displaces an unclassified one.
// So peers, health checks and admin calls get in however many clients there are.
package admission

import (
	"cmp"
	"container/list"
	"context"
	"math/bits"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
)

const (
	sweepInterval = time.Second
	// minUnclassifiedAge lets a new connection send its first bytes. It slows a flood to the rate at which they are read.
	minUnclassifiedAge = 50 * time.Millisecond
	// A new client takes the slot of the longest idle of idleSampleCount clients. A client counts as idle after a pause
	// as long as it has been active, within these bounds, so a flood of single requests cannot hold the slots.
	idleSampleCount = 32
	minIdleDuration = 25 * time.Millisecond
	maxIdleDuration = 250 * time.Millisecond
	// The bounds of Conn.GetBufferBytes.
	minBufferBytes = 8 << 10
	maxBufferBytes = 128 << 10
)

// The values of the label "reason".
const (
	reasonLimit   = "limit"
	reasonIdle    = "idle"
	reasonStalled = "stalled"
)

// Config holds the limits.
type Config struct {
	// SlotCount connections may make data requests, and SpareCount more may be open.
	SlotCount, SpareCount int
	// BufferBytes is divided among the open connections.
	BufferBytes int
	// Registerer receives the metrics. It may be nil.
	Registerer prometheus.Registerer
}

// Limiter tracks the connections of all listeners of a node. It is safe for concurrent use.
type Limiter struct {
	createdAt      time.Time
	bufferBytes    atomic.Int64
	droppedCount   *prometheus.CounterVec
	slotCountGauge prometheus.Gauge

	mutex  sync.Mutex
	config Config
	// Each open *Conn is in one of the lists, which are in the order of insertion.
	unclassified, clients, peers list.List
	handshakes                   handshakeQueue
}

// NewLimiter returns a limiter without connections.
func NewLimiter(config Config) *Limiter {
	factory := promauto.With(config.Registerer)
	l := &Limiter{config: config, createdAt: time.Now(), droppedCount: factory.NewCounterVec(prometheus.CounterOpts{
		Name: "tidemark_dropped_connections_total", Help: "Client connections that were closed or refused, by reason: limit, idle or stalled.",
	}, []string{"reason"})}
	for _, reason := range []string{reasonLimit, reasonIdle, reasonStalled} {
		l.droppedCount.WithLabelValues(reason)
	}
	l.slotCountGauge = factory.NewGauge(prometheus.GaugeOpts{
		Name: "tidemark_client_connection_limit", Help: "The most connections that may make data requests.",
	})
	l.slotCountGauge.Set(float64(config.SlotCount))
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tidemark_client_connections", Help: "Open connections that have made a data request.",
	}, func() float64 {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		return float64(l.clients.Len())
	})
	return l
}

// SetLimits replaces Config.SlotCount and Config.BufferBytes. The clients beyond slotCount stay connected.
func (l *Limiter) SetLimits(slotCount, bufferBytes int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.config.SlotCount, l.config.BufferBytes = slotCount, bufferBytes
	l.slotCountGauge.Set(float64(slotCount))
	l.divideBuffersLocked()
}

// AddConn tracks an accepted socket. It waits briefly if that displaces a connection that has only just been accepted.
func (l *Limiter) AddConn(socket net.Conn) *Conn {
	conn := &Conn{Conn: socket, limiter: l, acceptedAt: time.Now()}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.countOpenLocked() >= max(l.config.SlotCount, l.clients.Len())+l.config.SpareCount {
		displaced := l.chooseDisplacedLocked()
		if delay := minUnclassifiedAge - time.Since(displaced.acceptedAt); delay > 0 {
			l.mutex.Unlock()
			time.Sleep(delay)
			l.mutex.Lock()
		} else {
			l.dropLocked(displaced, reasonLimit)
		}
	}
	l.moveLocked(conn, &l.unclassified)
	return conn
}

func (l *Limiter) countOpenLocked() int { return l.unclassified.Len() + l.clients.Len() }

// chooseDisplacedLocked returns one of the oldest unclassified connections: a silent one, or else one without a request in progress.
// A request is in progress from its arrival, because a flood can delay the first read by more than minUnclassifiedAge.
func (l *Limiter) chooseDisplacedLocked() *Conn {
	element := l.unclassified.Front()
	var idle *Conn
	for range l.config.SpareCount / 2 {
		switch conn := element.Value.(*Conn); {
		case conn.Receiving.byteCount.Load() == 0 && conn.isIdle():
			return conn
		case idle == nil && conn.isIdle():
			idle = conn
		}
		element = element.Next()
	}
	return cmp.Or(idle, l.unclassified.Front().Value.(*Conn))
}

// moveLocked moves conn to destination, or removes it if that is nil.
func (l *Limiter) moveLocked(conn *Conn, destination *list.List) {
	if conn.list != nil {
		conn.list.Remove(conn.element)
	}
	if conn.list = destination; destination != nil {
		conn.element = destination.PushBack(conn)
	} else {
		l.handshakes.removeConn(conn)
	}
	l.divideBuffersLocked()
}

func (l *Limiter) divideBuffersLocked() {
	// A power of two changes seldom, so buffers are seldom replaced.
	bufferBytes := min(max(l.config.BufferBytes/max(l.countOpenLocked(), 1), minBufferBytes), maxBufferBytes)
	l.bufferBytes.Store(1 << (bits.Len(uint(bufferBytes)) - 1))
}

// dropLocked closes the socket. The connection's server then sees an error, and releases its memory.
func (l *Limiter) dropLocked(conn *Conn, reason string) {
	l.moveLocked(conn, nil)
	l.droppedCount.WithLabelValues(reason).Inc()
	_ = conn.Conn.Close()
}

// claimSlot takes the slot of an idle client if none is free.
func (l *Limiter) claimSlot(conn *Conn) *meta.Error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if conn.list != &l.unclassified {
		return nil
	}
	if l.clients.Len() >= l.config.SlotCount {
		idle := l.findIdleLocked()
		if idle == nil {
			l.droppedCount.WithLabelValues(reasonLimit).Inc()
			return meta.NewOverloadedError(meta.ReasonConnections, "the node has %d active client connections, the most that its --memory and ulimit -n permit", l.clients.Len())
		}
		l.dropLocked(idle, reasonIdle)
	}
	l.moveLocked(conn, &l.clients)
	return nil
}

// findIdleLocked rotates the list of clients, so that successive calls sample all of them. It may return nil.
func (l *Limiter) findIdleLocked() (idle *Conn) {
	var longestPause time.Duration
	for range min(idleSampleCount, l.clients.Len()) {
		conn := l.clients.Front().Value.(*Conn)
		l.clients.MoveToBack(conn.element)
		activeAt := l.createdAt.Add(time.Duration(conn.activeAt.Load()))
		pause, requiredPause := time.Since(activeAt), min(max(activeAt.Sub(conn.acceptedAt), minIdleDuration), maxIdleDuration)
		if pause >= max(requiredPause, longestPause) && conn.isIdle() {
			idle, longestPause = conn, pause
		}
	}
	return idle
}

// RunSweeps sweeps until ctx ends. Timeouts count sweeps, so a pause of the node itself disconnects no client.
// It then calls CloseClients, because nothing else would end a write that waits for a stalled client.
func (l *Limiter) RunSweeps(ctx context.Context) {
	defer l.CloseClients()
	for retry.SleepFor(ctx, sweepInterval) == nil {
		l.closeStalled()
	}
}

// CloseClients closes every socket but those of peers.
func (l *Limiter) CloseClients() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, conns := range []*list.List{&l.unclassified, &l.clients} {
		for element := conns.Front(); element != nil; element = element.Next() {
			_ = element.Value.(*Conn).Conn.Close()
		}
	}
}

// closeStalled is one sweep.
func (l *Limiter) closeStalled() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	contention := map[*budget.Pool]bool{}
	isContended := func(pool *budget.Pool) bool {
		if _, isKnown := contention[pool]; !isKnown {
			contention[pool] = pool.TakeContention()
		}
		return contention[pool]
	}
	for _, conns := range []*list.List{&l.unclassified, &l.clients, &l.peers} {
		for element := conns.Front(); element != nil; {
			conn := element.Value.(*Conn)
			element = element.Next()
			if conn.sampleProgress(isContended) {
				l.dropLocked(conn, reasonStalled)
			}
		}
	}
}
