package store

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/kv/snapshot"
	"github.com/tidemark-db/tidemark/internal/storage/history"
)

func TestOnlyLearnersWaitForACommonCheckpoint(t *testing.T) {
	const bufferBytes = 1 << 20
	c := startVirtualCluster(t, 3, clusterversion.Latest, func(config *Config) { config.MaxSortedRunCount, config.BufferBytes = 8, bufferBytes })
	cp := &c.nodes[0].store.checkpoints
	stager := cp.storage.versions.GetStager()
	for keyIndex := 0; stager.GetSortedRunFraction() < 0.5; keyIndex++ {
		isWritten := false
		c.startPut(0, 0, []byte{byte(keyIndex)}, func(hlc.Timestamp, *meta.Error) { isWritten = true })
		c.runUntil("the write", func() bool { return isWritten })
		cp.isFlushRequested = true
		cp.startCheckpoint()
		c.runUntil("the checkpoint", func() bool { return !cp.isRunning })
	}
	newAdoption := func(role meta.ReplicaRole, voterCount, valueBytes int) adoption {
		descriptor := &meta.Descriptor{Span: meta.Span{Start: []byte("z")}, Replicas: []meta.Replica{{NodeID: 1, ID: 1, Role: role}}}
		for i := range voterCount {
			descriptor.Replicas = append(descriptor.Replicas, meta.Replica{NodeID: meta.NodeID(i + 2), ID: meta.ReplicaID(i + 2)})
		}
		stage := stager.NewBaseStage(descriptor.Span, 0)
		t.Cleanup(stage.Discard)
		for timestamp := hlc.Timestamp(3); timestamp > 0; timestamp-- { // All but the oldest stay in memory.
			stage.AddVersion([]byte("z"), history.Version{Timestamp: timestamp, Value: make([]byte, valueBytes)})
			valueBytes = 0
		}
		return adoption{snapshot: &snapshot.Snapshot{State: replica.State{Descriptor: descriptor}, Stage: stage}}
	}
	learner := newAdoption(meta.RoleLearner, 3, 0)
	for name, test := range map[string]struct {
		adoptions []adoption
		elapsed   time.Duration
		expected  bool
	}{
		"none":             {nil, time.Hour, false},
		"early learner":    {[]adoption{learner}, adoptionInterval/2 - 1, false},
		"late learner":     {[]adoption{learner}, adoptionInterval / 2, true},
		"voter":            {[]adoption{learner, newAdoption(meta.RoleVoter, 2, 0)}, 0, true},
		"second copy":      {[]adoption{newAdoption(meta.RoleLearner, 1, 0)}, 0, true},
		"many learners":    {slices.Repeat([]adoption{learner}, maxAdoptionCount), 0, true},
		"buffered content": {slices.Repeat([]adoption{newAdoption(meta.RoleLearner, 3, bufferBytes/256)}, 256/adoptionShareDivisor), 0, true},
	} {
		cp.adoptions, cp.adoptedAt = test.adoptions, cp.now.Add(-test.elapsed)
		if isDue := cp.isAdoptionDue(); isDue != test.expected {
			t.Errorf("%s: isAdoptionDue returned %t, expected %t", name, isDue, test.expected)
		}
	}
}
