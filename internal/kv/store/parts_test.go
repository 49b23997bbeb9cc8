package store

import (
	"fmt"
	"math"
	"reflect"
	"runtime"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

// A part that pointed to a higher one, or a replica that pointed to any, would make the store one object again.
func TestPartsAreLayered(t *testing.T) {
	layers := map[reflect.Type]int{reflect.TypeFor[Store](): math.MaxInt, reflect.TypeFor[parts](): math.MaxInt}
	for field := range reflect.TypeFor[parts]().Fields() {
		layers[field.Type] = field.Index[0]
	}
	checkFields := func(owner reflect.Type, ownerLayer int) {
		for field := range owner.Fields() {
			if field.Type.Kind() != reflect.Pointer {
				continue
			}
			if layer, isPart := layers[field.Type.Elem()]; isPart && layer >= ownerLayer {
				t.Errorf("%s.%s points to %s, which is not below it", owner.Name(), field.Name, field.Type.Elem().Name())
			}
		}
	}
	for field := range reflect.TypeFor[parts]().Fields() {
		checkFields(field.Type, field.Index[0])
	}
	checkFields(reflect.TypeFor[localReplica](), 0)
}

func TestAllPartsAreConnected(t *testing.T) {
	for part, value := range reflect.ValueOf(&openEmptyStore(t).parts).Elem().Fields() {
		for field, dependency := range value.Fields() {
			other, isPart := reflect.TypeFor[parts]().FieldByName(field.Name)
			isDependency := field.Type.Kind() == reflect.Func || isPart && field.Type == reflect.PointerTo(other.Type)
			if isDependency && dependency.IsNil() {
				t.Errorf("connectParts does not set %s.%s", part.Name, field.Name)
			}
		}
	}
}

func TestIdleReplicaTakesLessThan4KiB(t *testing.T) {
	const replicaCount, maxBytes = 4096, 4 << 10
	measureHeap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	s := openEmptyStore(t)
	before := measureHeap()
	for i := range replicaCount {
		state := replica.NewState(meta.RangeInfo{Descriptor: &meta.Descriptor{
			RangeID:  meta.RangeID(i + 1),
			Span:     meta.Span{Start: fmt.Appendf(nil, "shipment/%010d", i), End: fmt.Appendf(nil, "shipment/%010d", i+1)},
			Replicas: []meta.Replica{{NodeID: 1, ID: 1}, {NodeID: 2, ID: 2}, {NodeID: 3, ID: 3}},
		}})
		s.views.publishView(s.lifecycle.addReplica(1, &replica.Machine{State: state}))
	}
	replicaBytes := (measureHeap() - before) / replicaCount
	if t.Logf("a replica takes %d bytes", replicaBytes); replicaBytes >= maxBytes {
		t.Errorf("expected less than %d", maxBytes)
	}
	runtime.KeepAlive(s)
}
