package dataservice

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tidemark-db/tidemark/internal/base/blockio"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/tickloop"
)

// readMetrics is tidemark_reads_total. Responders count successes privately and add them once per batch.
type readMetrics struct {
	reads                           *prometheus.CounterVec
	followerReads, leaseholderReads prometheus.Counter
}

const (
	roleFollower    = "follower"
	roleLeaseholder = "leaseholder"
	// roleNone is for a read refused by a node that has no replica of the range, or before it looked for one.
	roleNone  = "none"
	outcomeOK = "ok"
)

func newReadMetrics(registerer prometheus.Registerer) *readMetrics {
	reads := promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "tidemark_reads_total",
		Help: "Per-range reads, by the role of this node's replica, and by outcome: ok or an error code.",
	}, []string{"role", "outcome"})
	reads.WithLabelValues(roleFollower, string(meta.CodeNotClosed))
	return &readMetrics{
		reads:            reads,
		followerReads:    reads.WithLabelValues(roleFollower, outcomeOK),
		leaseholderReads: reads.WithLabelValues(roleLeaseholder, outcomeOK),
	}
}

func registerDiskMetrics(registerer prometheus.Registerer, queue *blockio.Queue) {
	promauto.With(registerer).NewCounterFunc(prometheus.CounterOpts{
		Name: "tidemark_asynchronous_disk_reads_total",
		Help: "Reads from the disk, for misses of the read cache, that have occupied no thread.",
	}, func() float64 { return float64(queue.GetLoadedCount()) })
}

func registerLoopMetrics(registerer prometheus.Registerer, loops *tickloop.Pool) {
	promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tidemark_polled_connections",
		Help: "Busy connections of clients and distant nodes that are served once a millisecond, to save CPU time.",
	}, func() float64 { return float64(loops.GetMemberCount()) })
}

func (m *readMetrics) countError(requestErr *meta.Error, nodeID meta.NodeID) {
	role := roleFollower
	if len(requestErr.Ranges) == 0 || requestErr.Code == meta.CodeNoLocalReplica {
		role = roleNone
	} else if requestErr.Ranges[0].Leaseholder == nodeID {
		role = roleLeaseholder
	}
	m.reads.WithLabelValues(role, string(requestErr.Code)).Inc()
}
