package history

import (
	"math"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/storage/engine/memengine"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// heldHost has a threshold that a hold keeps constant. It finishes background work only in finishTasks.
type heldHost struct {
	t        *testing.T
	now      hlc.Instant
	finishes []func()
}

const heldThreshold hlc.Timestamp = 100

func (h *heldHost) GetConditions() Conditions {
	return Conditions{Now: h.now, Retention: time.Second, Threshold: heldThreshold}
}

func (h *heldHost) RunInBackground(_ string, work func() error, finish func()) {
	testkit.RequireNoError(h.t, work())
	h.finishes = append(h.finishes, finish)
}

func (h *heldHost) finishTasks() {
	for len(h.finishes) > 0 {
		finish := h.finishes[0]
		h.finishes = h.finishes[1:]
		finish()
	}
}

// One version below the threshold makes an expiry due at each turn. Its sorted run is not the oldest, so none has an input.
func TestExpiriesWithoutAnInputLeaveTimeForJoins(t *testing.T) {
	const maxSortedRunCount = 4
	store, err := Open(memengine.New(), Config{BufferBytes: 16 << 10, MaxSortedRunCount: maxSortedRunCount})
	testkit.RequireNoError(t, err)
	for index := range 2*maxSortedRunCount + 1 {
		store.AddVersion([]byte("a"), Version{Timestamp: heldThreshold + 1 + hlc.Timestamp(index)})
		if index == maxSortedRunCount {
			store.AddVersion([]byte("b"), Version{Timestamp: heldThreshold})
		}
		store.Commit()
		testkit.RequireNoError(t, store.FlushNow())
	}
	if !store.IsOverloaded() {
		t.Fatal("the store takes writes before any join, expected too many sorted runs")
	}
	host := &heldHost{t: t}
	maintainer := NewMaintainer(store, host, MaintainerConfig{MergeStepBytes: math.MaxInt64})
	for range 3 {
		if host.now = host.now.Add(time.Second); !maintainer.TryBeginExpiry() {
			t.Fatal("no expiry is due")
		}
		maintainer.StartWork(&ExpiryPlan{Threshold: heldThreshold, Limits: []Limit{{Threshold: heldThreshold}}, OnFinish: func([][]byte) {}})
		if host.finishTasks(); !store.IsOverloaded() {
			return
		}
	}
	t.Errorf("the store still refuses writes, after %+v", maintainer.GetCounts())
}
