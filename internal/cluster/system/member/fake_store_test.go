package member

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/peerhealth"
)

// testStore implements LocalStore. If its cluster has ranges, it executes assignments and takeovers at once.
type testStore struct {
	process          *testProcess
	bootCounter      meta.DiskCounter
	load             meta.NodeLoad
	degradation      *peerhealth.Degradation
	changedNodes     []meta.NodeID
	assignments      []meta.Assignment
	entries          []meta.RangeInfo
	unchangedCount   int
	collectionReport meta.CollectionReport
}

// enableRanges makes the stores act on the ranges that the directory holds now.
func (c *testCluster) enableRanges() {
	c.ranges, _ = c.getState().Directory.ListPage(nil, c.getState().Directory.CountRanges())
}

func (s *testStore) GetBootCounter() meta.DiskCounter { return s.bootCounter }

func (s *testStore) GetLoad() meta.NodeLoad {
	load, node := s.load, s.process.node
	for _, info := range node.cluster.ranges {
		if _, isReplica := info.Descriptor.FindNode(node.id); isReplica {
			load.ReplicaCount++
		}
	}
	return load
}

func (s *testStore) HandleDirectoryEntry(info meta.RangeInfo) { s.entries = append(s.entries, info) }

func (s *testStore) HandleUnchangedRange(meta.RangeID) { s.unchangedCount++ }

func (*testStore) HandleMergeOrder(meta.MergeOrder) {}

func (*testStore) HandleKeyEntry([]byte, meta.RangeInfo) {}

func (*testStore) HandleUnlistedRange(meta.RangeID) {}

func (s *testStore) GetAcknowledgedCounter() meta.DiskCounter {
	return s.process.node.disk.acknowledgedCounter
}

func (s *testStore) SaveAcknowledgedCounter(counter meta.DiskCounter) {
	s.process.node.disk.acknowledgedCounter = counter
}

func (s *testStore) GetIncarnations() []uint64 { return s.process.node.disk.incarnations }

func (s *testStore) SaveIncarnations(incarnations []uint64) {
	s.process.node.disk.incarnations = incarnations
}

func (s *testStore) SyncDisk(done func(meta.DiskCounter)) {
	s.process.runAfterSync(func() {
		s.process.node.disk.storeCounter++
		counter := s.process.node.disk.storeCounter
		s.process.storeLoop.Post(func() { done(counter) })
	})
}

func (s *testStore) HandleNodeChange(nodeID meta.NodeID) {
	node := s.process.node
	if node.cluster.checker != nil {
		s.changedNodes = append(s.changedNodes, nodeID)
	}
	if record, _ := s.process.agent.GetNode(nodeID); record.IsLive {
		return
	}
	for _, info := range node.cluster.ranges {
		if _, isReplica := info.Descriptor.FindNode(node.id); isReplica && info.Leaseholder == nodeID {
			s.executeAssignment(meta.Assignment{RangeID: info.Descriptor.RangeID, Leaseholder: node.id})
		}
	}
}

func (s *testStore) HandleAssignment(assignment meta.Assignment) {
	s.assignments = append(s.assignments, assignment)
	if node := s.process.node; node.cluster.ranges != nil && node.cluster.ranges[assignment.RangeID-1].Leaseholder == node.id {
		s.executeAssignment(assignment)
	}
}

func (s *testStore) executeAssignment(assignment meta.Assignment) {
	ranges := &s.process.node.cluster.ranges
	info := &(*ranges)[assignment.RangeID-1]
	if key := assignment.SplitKey; len(key) > 0 && info.Descriptor.Span.ContainsKey(key) {
		right := *info
		info.Descriptor, right.Descriptor = info.Descriptor.CloneNextVersion(), info.Descriptor.CloneNextVersion()
		info.Descriptor.Span.End, right.Descriptor.Span.Start, right.Descriptor.RangeID = key, key, meta.RangeID(len(*ranges)+1)
		*ranges = append(*ranges, right)
		s.process.agent.PublishRange(right)
	}
	if len(assignment.Replicas) > 0 {
		descriptor := info.Descriptor.CloneNextVersion()
		descriptor.Replicas = nil
		for _, nodeID := range assignment.Replicas {
			descriptor.Replicas = append(descriptor.Replicas, meta.Replica{NodeID: nodeID, ID: descriptor.NextReplicaID})
			descriptor.NextReplicaID++
		}
		info.Descriptor = descriptor
		if assignment.Leaseholder == 0 && !slices.Contains(assignment.Replicas, info.Leaseholder) {
			assignment.Leaseholder = assignment.Replicas[0]
		}
	}
	if assignment.Leaseholder != 0 {
		info.Leaseholder = assignment.Leaseholder
		info.LeaseSequence++
	}
	s.process.agent.PublishRange(*info)
}

func (s *testStore) GetDegradation() *peerhealth.Degradation { return s.degradation }

func (s *testStore) GetCollectionReport() meta.CollectionReport {
	return s.collectionReport
}
