package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/kv/store"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

const (
	// progressTimeout bounds each stage of recovery.
	progressTimeout = time.Minute
	pollInterval    = 250 * time.Millisecond
	// followerReadAge is the staleness that every healthy replica must serve.
	followerReadAge = 3 * time.Second
	// idleWindow is how long no range may send a message. A longer retry interval shows as an active replica.
	idleWindow = time.Second
	// With less than minIntakeBytesPerRange, one write per range and pollInterval exceeds what the followers' credit can carry.
	// requireWritable then adds no write to one that is pending, because its own backlog would outlast its timeout.
	minIntakeBytesPerRange = 10
)

var errNoSystemLeader = errors.New("the system group has no leader")

// rangeState is the newest known state of a range, with the first of its keys.
type rangeState struct {
	meta.RangeInfo
	key oracle.KeyIndex
}

func (s *simulation) listRanges() []rangeState {
	var ranges []rangeState
	for key := range oracle.KeyIndex(s.parameters.keyCount) {
		if info := s.model.GetRange(key); key == 0 || info.Descriptor.RangeID != ranges[len(ranges)-1].Descriptor.RangeID {
			ranges = append(ranges, rangeState{info, key})
		}
	}
	return ranges
}

// requireWithin polls check until it passes, and fails the run with its last error after timeout.
func (s *simulation) requireWithin(timeout time.Duration, check func() error) {
	deadline := s.now + timeout
	for err := check(); err != nil; err = check() {
		oracle.Require(s.now < deadline, "no progress within %v: %v", timeout, err)
		s.runFor(pollInterval)
	}
}

// requireProgress demands a full recovery. Refusing every request would pass all other checks.
// No write is sent until the cluster is idle, because a write could wake a range that is stuck.
func (s *simulation) requireProgress() {
	s.requireWithin(progressTimeout+s.estimateBacklogDuration(), func() error {
		if err := s.checkRecovery(); err != nil {
			return err
		}
		if err := s.checkIdleness(); err != nil {
			return err
		}
		return s.checkRecovery()
	})
	s.tracef("the cluster is at rest")
	for _, r := range s.listRanges() {
		s.counts[CounterNonVoter] += uint64(len(r.Descriptor.ListNonVoters()))
	}
	s.requireWritable(availabilityTimeout, s.listRanges())
}

// estimateBacklogDuration is zero unless the credit is so small that a round trip carries a single entry.
// It is then one round trip for each entry that the node with the longest backlog lacks.
func (s *simulation) estimateBacklogDuration() time.Duration {
	if s.parameters.node.IntakeBytes >= minHotIntakeBytes {
		return 0
	}
	var maxEntryCount meta.LogIndex
	for _, p := range s.listProcesses() {
		var entryCount meta.LogIndex
		for _, r := range s.listRanges() {
			status, _ := p.getStore().GetReplicaStatus(r.key.GetKey())
			entryCount += max(status.AnnouncedIndex, status.AppliedIndex) - status.AppliedIndex
		}
		maxEntryCount = max(maxEntryCount, entryCount)
	}
	return time.Duration(maxEntryCount) * 2 * s.parameters.regionLatency
}

func (s *simulation) checkRecovery() error {
	if err := s.checkVerifierWaits(); err != nil {
		return err
	}
	for _, m := range s.machines {
		if !m.isRetired && (m.process == nil || m.isDecommissioning || !m.process.node.IsLive()) {
			return fmt.Errorf("%v on %s is not live, or has not finished leaving", m, m.getAddress())
		}
	}
	if err := s.checkSystemGroup(); err != nil {
		return err
	}
	for _, r := range s.listRanges() {
		if err := errors.Join(s.checkReplication(r), s.checkDirectory(r)); err != nil {
			return fmt.Errorf("%s: %w", describeRange(r.Descriptor), err)
		}
	}
	for _, p := range s.listProcesses() {
		if redundancy := p.node.GetRedundancy(); !redundancy.IsSettled() {
			return fmt.Errorf("node %d has redundancy %d, and would not become ready", p.nodeID, redundancy)
		}
		if err := errors.Join(p.checkClusterTime(), p.checkFollowerReads()); err != nil {
			return err
		}
	}
	return s.checkHealthCounts()
}

// checkHealthCounts checks that tidemark status reports no defect.
func (s *simulation) checkHealthCounts() error {
	leader := s.findSystemLeader()
	if leader == nil {
		return errNoSystemLeader
	}
	if health := leader.getSummary().Health; health.UnderReplicatedCount > 0 || health.UnavailableCount > 0 {
		return fmt.Errorf("the system group reports %+v", health)
	}
	return nil
}

// checkSystemGroup checks that the system group tolerates a failure, if the cluster is large enough for that.
func (s *simulation) checkSystemGroup() error {
	leader := s.findSystemLeader()
	if leader == nil {
		return errNoSystemLeader
	}
	voters := s.listSystemVoters(leader)
	hasLostVoter := slices.ContainsFunc(voters, func(nodeID meta.NodeID) bool {
		return s.findProcess(nodeID) == nil || s.findProcess(nodeID).isReadOnly()
	})
	if hasLostVoter || leader.node.Member.IsGroupForming() || s.countVotingProcesses() >= oracle.VoterCount && len(voters) < oracle.VoterCount {
		return fmt.Errorf("the system group has not settled, and has the voters %v", voters)
	}
	return nil
}

// checkReplication checks that a range has all its replicas, at the same index.
func (s *simulation) checkReplication(r rangeState) error {
	if err := s.checkRoles(r.Descriptor); err != nil {
		return err
	}
	var appliedIndex meta.LogIndex
	for _, member := range r.Descriptor.Replicas {
		var status store.ReplicaStatus
		if p := s.findProcess(member.NodeID); p != nil {
			status, _ = p.getStore().GetReplicaStatus(r.key.GetKey())
		}
		if status.AppliedIndex == 0 || appliedIndex != 0 && status.AppliedIndex != appliedIndex {
			return fmt.Errorf("node %d has applied index %d, and another %d", member.NodeID, status.AppliedIndex, appliedIndex)
		}
		appliedIndex = status.AppliedIndex
	}
	return nil
}

func (s *simulation) checkDirectory(r rangeState) error {
	leader := s.findSystemLeader()
	if leader == nil {
		return errNoSystemLeader
	}
	directory, isMember := leader.node.Member.GetDirectory()
	if !isMember {
		return fmt.Errorf("node %d has no directory", leader.nodeID)
	}
	entry, isFound := directory.FindKey(r.key.GetKey())
	if !isFound || entry.Descriptor.Version != r.Descriptor.Version || entry.Leaseholder != r.Leaseholder {
		return fmt.Errorf("the directory has leaseholder n%d, expected n%d, or an older descriptor", entry.Leaseholder, r.Leaseholder)
	}
	return nil
}

// checkFollowerReads checks that each replica of the node belongs to its range, and serves all its keys within followerReadAge.
func (p *process) checkFollowerReads() (err error) {
	s := p.machine.simulation
	p.getStore().VisitReadableReplicas(func(info meta.RangeInfo, _, _ hlc.Timestamp) {
		key, _ := s.model.ListKeys(info.Descriptor.Span)
		read := meta.Read{
			Mode: meta.ReadBounded, Timestamp: s.readClusterTime().Add(-followerReadAge),
			IsScan: true, Span: info.Descriptor.Span, RowLimit: s.parameters.keyCount,
		}
		if _, isMember := s.model.GetRange(key).Descriptor.FindNode(p.nodeID); !isMember {
			err = fmt.Errorf("node %d keeps the orphaned replica %s", p.nodeID, describeRange(info.Descriptor))
		} else if requestErr := p.serveRead(s.model.BeginRead(read), read); requestErr != nil {
			err = fmt.Errorf("node %d refuses a read that is %v old: %w", p.nodeID, followerReadAge, requestErr)
		}
	})
	return err
}

// checkIdleness runs for idleWindow, and checks that no range has cost anything and that every request is answered.
func (s *simulation) checkIdleness() error {
	before := s.rangeMessageCount
	if s.waitUntil(idleWindow, func() bool { return s.rangeMessageCount > before }) {
		return errors.New("ranges are still exchanging messages")
	}
	for _, p := range s.listProcesses() {
		if status := p.getStore().GetStatus(); status.ActiveCount > 0 || status.PendingBytes > 0 {
			return fmt.Errorf("node %d has %d active replicas and %d bytes of unanswered requests", p.nodeID, status.ActiveCount, status.PendingBytes)
		}
	}
	return nil
}

// requireWritable demands an acknowledged write and then a strong read on each of ranges, from any node.
func (s *simulation) requireWritable(timeout time.Duration, ranges []rangeState) {
	writers := make([][]*writer, len(ranges))
	hasRead := make([]bool, len(ranges))
	// pendingTargets holds, for each range, the process that has yet to answer its last write.
	pendingTargets := make([]*process, len(ranges))
	isCreditScarce := int64(len(ranges))*minIntakeBytesPerRange > s.parameters.node.IntakeBytes
	s.requireWithin(timeout, func() (err error) {
		for i, r := range ranges {
			p := s.getLeaseholder(r.key).getRunningProcess()
			isWritten := slices.ContainsFunc(writers[i], func(w *writer) bool { return w.acknowledgedAt != 0 })
			if !isWritten || !hasRead[i] {
				err = fmt.Errorf("%s: write acknowledged: %t, strong read served: %t", describeRange(r.Descriptor), isWritten, hasRead[i])
			}
			if p != nil && !isWritten && (!isCreditScarce || p != pendingTargets[i]) {
				w := s.newWriter(r.key, s.makePut(r.key))
				writers[i], pendingTargets[i] = append(writers[i], w), p
				w.sendAttempt(p.machine, 0, func() { pendingTargets[i] = nil })
			}
			if p != nil && !hasRead[i] {
				p.startLeaseholderRead(meta.Read{Keys: [][]byte{r.key.GetKey()}}, func(requestErr *meta.Error) { hasRead[i] = hasRead[i] || requestErr == nil })
			}
		}
		return err
	})
}

// listSystemVoters returns the voters of the system group, as a member knows them. It runs that member's thread.
func (s *simulation) listSystemVoters(member *process) []meta.NodeID {
	var voters []meta.NodeID
	for _, node := range member.getSummary().Nodes {
		if node.IsSystemVoter {
			voters = append(voters, node.Record.ID)
		}
	}
	return voters
}

// getSummary runs the thread of the process's member.
func (p *process) getSummary() (summary system.Summary) {
	p.node.Member.GetSummary(func(result system.Summary, _ error) { summary = result })
	p.systemThread.runIteration()
	return summary
}

// getReplicaStatus returns the zero status unless the running machine has a replica of key.
func (m *machine) getReplicaStatus(key oracle.KeyIndex) store.ReplicaStatus {
	status, _ := m.getStore().GetReplicaStatus(key.GetKey())
	return status
}
