package member

import (
	"errors"
	"hash/crc32"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
)

// checker verifies the group's safety properties after every step of every process.
type checker struct {
	cluster *testCluster
	// acknowledged is the latest liveness that a process held in each epoch.
	acknowledged map[nodeEpoch]heldEpoch
	// ended is the latest record of each node that any replica has applied.
	ended map[meta.NodeID]meta.NodeRecord
	// stateHashes has a hash of the state at each applied index.
	stateHashes map[uint64]uint32
}

type nodeEpoch struct {
	nodeID meta.NodeID
	epoch  meta.Epoch
}

type heldEpoch struct {
	process    *testProcess
	expiration hlc.Timestamp
}

func newChecker(c *testCluster) *checker {
	return &checker{
		cluster:      c,
		acknowledged: make(map[nodeEpoch]heldEpoch),
		ended:        make(map[meta.NodeID]meta.NodeRecord),
		stateHashes:  make(map[uint64]uint32),
	}
}

func (k *checker) checkProcess(p *testProcess) {
	t := k.cluster.t
	if held := p.agent.GetLiveness(); held.Epoch != 0 {
		key := nodeEpoch{p.node.id, held.Epoch}
		previous, isKnown := k.acknowledged[key]
		if isKnown && (previous.process != p || previous.expiration > held.Expiration) {
			t.Fatalf("epoch %+v has two processes, or its expiration went from %d to %d", key, previous.expiration, held.Expiration)
		}
		k.acknowledged[key] = heldEpoch{process: p, expiration: held.Expiration}
		k.checkEndedEpoch(p.node)
	}
	r := p.member.replica
	if r == nil || r.state == nil {
		return
	}
	hash := crc32.ChecksumIEEE(r.state.EncodeCore()) + uint32(r.state.Directory.CountRanges())
	if previous, isKnown := k.stateHashes[r.state.AppliedIndex]; isKnown && previous != hash {
		t.Fatalf("node %d has a different state at index %d", p.node.id, r.state.AppliedIndex)
	}
	k.stateHashes[r.state.AppliedIndex] = hash
	for _, node := range r.state.Nodes {
		if node.Liveness.Epoch > k.ended[node.ID].Epoch && int(node.ID) <= len(k.cluster.nodes) {
			k.ended[node.ID] = node.GetRecord()
			k.checkEndedEpoch(k.cluster.getNode(node.ID))
		}
	}
}

func (p *testProcess) reliesOnEpoch() bool {
	return p.agent.GetLiveness().IsGuaranteed(p.node.ReadMonotonic())
}

func (k *checker) checkEndedEpoch(node *testNode) {
	t, record := k.cluster.t, k.ended[node.id]
	if p := node.process; p != nil && p.reliesOnEpoch() && p.agent.GetLiveness().Epoch < record.Epoch {
		t.Fatalf("node %d relies on epoch %d, which has ended", node.id, p.agent.GetLiveness().Epoch)
	}
	for epoch := meta.Epoch(1); epoch < record.Epoch; epoch++ {
		if expiration := k.acknowledged[nodeEpoch{node.id, epoch}].expiration; expiration > record.EndedExpiration {
			t.Fatalf("node %d held expiration %d in epoch %d, above EndedExpiration %d", node.id, expiration, epoch, record.EndedExpiration)
		}
	}
}

func isNotLeader(err error) bool {
	_, isMatch := errors.AsType[*system.NotLeaderError](err)
	return isMatch
}

func requireErrorIs(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("the error is %v, expected %v", err, expected)
	}
}

func requireCode(t testing.TB, err error, expected meta.Code) {
	t.Helper()
	if requestErr, isRequestError := errors.AsType[*meta.Error](err); !isRequestError || requestErr.Code != expected {
		t.Fatalf("the error is %v, expected code %s", err, expected)
	}
}

func requireEqual[T comparable](t testing.TB, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}
