package transport

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// channelCounters has one counter for each channel and one for tunnels.
type channelCounters [tunnelChannel + 1]prometheus.Counter

type metrics struct {
	messages, bytes, overflows channelCounters
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	register := func(name, help string) (counters channelCounters) {
		vector := promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{"type"})
		for channel := range meta.ChannelCount {
			counters[channel] = vector.WithLabelValues(channel.String())
		}
		counters[tunnelChannel] = vector.WithLabelValues("gateway")
		return counters
	}
	return &metrics{
		messages:  register("tidemark_peer_messages_sent_total", "Messages sent to other nodes. For type gateway, socket writes."),
		bytes:     register("tidemark_peer_bytes_sent_total", "Bytes sent to other nodes, without TLS and TCP overhead."),
		overflows: register("tidemark_peer_overflows_total", "Backlogs that were dropped because a peer did not keep up."),
	}
}

func (m *metrics) countMessage(channel meta.Channel, sizeBytes int) {
	m.messages[channel].Inc()
	m.bytes[channel].Add(float64(sizeBytes))
}
