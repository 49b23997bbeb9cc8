package admin

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/kv/store"
)

func TestLagQuantileWeighsReplicas(t *testing.T) {
	samples := []store.LagSample{{Lag: time.Millisecond, ReplicaCount: 990}, {Lag: time.Second, ReplicaCount: 9}, {Lag: time.Minute, ReplicaCount: 1}}
	for quantile, expected := range map[float64]time.Duration{0.5: time.Millisecond, 0.99: time.Millisecond, 0.995: time.Second, 1: time.Minute} {
		if actual := getLagQuantile(samples, quantile); actual != expected {
			t.Errorf("quantile %g is %s, expected %s", quantile, actual, expected)
		}
	}
	if actual := getLagQuantile(nil, 1); actual != 0 {
		t.Errorf("the maximum of no samples is %s, expected 0", actual)
	}
}
