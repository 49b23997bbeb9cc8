package raftdriver

import (
	"fmt"
	"reflect"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"pgregory.net/rapid"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

const electedTerm = 2

var testCommand = replica.Command{Kind: replica.CommandWrite}

// electedLeader is replica 1 as leader of electedTerm. All followers have acknowledged its first entry.
type electedLeader struct {
	testReplica
	// sent is the highest index, and sentCommit the highest commit index, of the appends to each follower.
	sent, sentCommit map[uint64]uint64
	// wasPaused marks the followers whose commit index needs a heartbeat, because the store drops the messages to an unreachable one.
	wasPaused map[uint64]bool
}

func newStateWithMembers(voterCount, learnerCount int) replica.State {
	state := newTestState()
	state.Descriptor.Replicas = nil
	for i := range voterCount + learnerCount {
		state.Descriptor.Replicas = append(state.Descriptor.Replicas, meta.Replica{NodeID: meta.NodeID(i + 1), ID: meta.ReplicaID(i + 1)})
		if i >= voterCount {
			state.Descriptor.Replicas[i].Role = meta.RoleLearner
		}
	}
	return state
}

func newElectedLeader(t rapid.TB, voterCount, learnerCount int, isLibraryOnly bool) *electedLeader {
	l := &electedLeader{sent: map[uint64]uint64{}, sentCommit: map[uint64]uint64{}, wasPaused: map[uint64]bool{}}
	l.state, l.isLibraryOnly = newStateWithMembers(voterCount, learnerCount), isLibraryOnly
	l.group.Init(1, &l.state, new(int64))
	l.handleMessage = func(message *raftpb.Message) {
		if message.Type != raftpb.MsgApp {
			return
		}
		for i, entry := range message.Entries {
			if isFirst := entry.Index == 2; entry.Index != message.Index+uint64(i)+1 || entry.Term != electedTerm || (len(entry.Data) == 0) != isFirst {
				t.Fatalf("entry %d of %+v is not the proposed one", i, message)
			}
		}
		l.sent[message.To] = max(l.sent[message.To], message.Index+uint64(len(message.Entries)))
		l.sentCommit[message.To] = max(l.sentCommit[message.To], message.Commit)
	}
	if isLibraryOnly {
		l.group.isReadyInProgress = true
		l.group.getNode()
	}
	l.group.ForceCampaign()
	for _, reply := range []raftpb.Message{{Type: raftpb.MsgVoteResp}, {Type: raftpb.MsgAppResp, Index: 2}} {
		l.drainReadies(t)
		for id := 2; id <= voterCount+learnerCount; id++ {
			reply.From, reply.Term = uint64(id), electedTerm
			l.group.Step(&reply)
		}
	}
	l.drainReadies(t)
	return l
}

// describeReplication restores a node, if there is none, on a copy of the group.
func (l *electedLeader) describeReplication() string {
	group := l.group
	node := group.getNode()
	description := fmt.Sprintln(l.state.AppliedIndex, group.hardState, group.lastIndex, group.Log.GetLastIndex(), node.BasicStatus())
	node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		description += fmt.Sprintln(id, progress.State, progress.Match, progress.Next, l.group.BuildReport(meta.ReplicaID(id)).Acknowledged.Index*meta.LogIndex(min(id-1, 1)))
		if progress.State == tracker.StateReplicate {
			description += fmt.Sprintln(l.sent[id])
		}
		if progress.State == tracker.StateReplicate && !l.wasPaused[id] {
			description += fmt.Sprintln(l.sentCommit[id])
		}
	})
	return description
}

func drawLeaderInput(t *rapid.T, actual, expected *electedLeader) func(*electedLeader) {
	id := rapid.Uint64Range(2, max(uint64(len(actual.state.Descriptor.Replicas)), 2)).Draw(t, "follower")
	reply := raftpb.Message{Type: raftpb.MsgAppResp, From: id, Term: electedTerm, Index: max(min(actual.sent[id], expected.sent[id]), 2)}
	reply.Index = max(reply.Index-rapid.SampledFrom([]uint64{0, 0, 1, 2}).Draw(t, "unacknowledgedCount"), 2)
	switch rapid.SampledFrom([]string{"propose", "propose", "propose", "reply", "reply", "reply", "reject", "heartbeat", "pause", "restore"}).Draw(t, "input") {
	case "propose":
		return func(l *electedLeader) { l.group.Propose(&testCommand, testCommand.AppendTo(nil)) }
	case "reject":
		reply.Reject, reply.RejectHint = true, 2
	case "heartbeat":
		match := expected.group.BuildReport(meta.ReplicaID(id)).Acknowledged.Index
		return func(l *electedLeader) {
			delete(l.wasPaused, id)
			l.group.SendHeartbeats()
			l.group.Step(&raftpb.Message{Type: raftpb.MsgAppResp, From: id, Term: electedTerm, Index: uint64(match)})
			l.group.Step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp, From: id, Term: electedTerm})
		}
	case "pause":
		return func(l *electedLeader) {
			l.wasPaused[id] = true
			l.group.PauseReplication(meta.ReplicaID(id))
		}
	case "restore":
		return func(l *electedLeader) { l.group.CancelLeadershipTransfer() }
	}
	return func(l *electedLeader) { l.group.Step(&reply) }
}

func TestDirectLeaderAgreesWithRaft(t *testing.T) {
	modeCounts := map[mode]int{}
	rapid.Check(t, func(t *rapid.T) {
		voterCount := rapid.SampledFrom([]int{3, 3, 1, 2, 4, 5}).Draw(t, "voterCount")
		learnerCount := rapid.IntRange(0, 1).Draw(t, "learnerCount")
		actual, expected := newElectedLeader(t, voterCount, learnerCount, false), newElectedLeader(t, voterCount, learnerCount, true)
		for range 60 {
			applyInput := drawLeaderInput(t, actual, expected)
			applyInput(actual)
			applyInput(expected)
			modeCounts[actual.group.mode]++
			switch rapid.IntRange(0, 2).Draw(t, "advance") {
			case 1:
				actual.advanceReady(t)
				expected.advanceReady(t)
			case 2:
				actual.drainReadies(t)
				expected.drainReadies(t)
				if actual, expected := actual.describeReplication(), expected.describeReplication(); actual != expected {
					t.Fatalf("the leader has\n%sand one that always uses Raft has\n%s", actual, expected)
				}
			}
		}
	})
	if modeCounts[modeDirectLeader] == 0 || modeCounts[modeLibrary] == 0 {
		t.Errorf("the inputs by mode are %v, expected some in both modes", modeCounts)
	}
}

func TestRestoredLeaderAppendsAReplicaChangeBehindUncommittedEntries(t *testing.T) {
	l := newElectedLeader(t, 3, 0, false)
	for range 3 {
		l.group.Propose(&testCommand, testCommand.AppendTo(nil))
	}
	l.drainReadies(t)
	next := l.state.Descriptor.CloneNextVersion()
	next.Replicas = append(next.Replicas, meta.Replica{NodeID: 4, ID: 4, Role: meta.RoleLearner})
	change := &replica.Command{Kind: replica.CommandChangeReplicas, Descriptor: next}
	index, _ := l.group.Propose(change, change.AppendTo(nil))
	l.drainReadies(t)
	if descriptors := l.group.ListLoggedDescriptors(); index != 6 || len(descriptors) != 1 || !reflect.DeepEqual(descriptors[0].Replicas, next.Replicas) {
		t.Errorf("the change has index %d and the log has descriptors %v, expected 6 and %v", index, descriptors, next)
	}
}

func TestDirectLeaderSendsAResumedFollowerItsMissingEntries(t *testing.T) {
	l := newElectedLeader(t, 3, 0, false)
	l.group.Propose(&testCommand, testCommand.AppendTo(nil))
	l.drainReadies(t)
	l.group.PauseReplication(2)
	lastIndex, _ := l.group.Propose(&testCommand, testCommand.AppendTo(nil))
	l.drainReadies(t)
	if l.group.mode != modeDirectLeader || l.sent[2] != uint64(lastIndex-1) {
		t.Fatalf("the mode is %v and the paused follower was sent index %d, expected a direct leader and %d", l.group.mode, l.sent[2], lastIndex-1)
	}
	entryCount := 0
	l.handleMessage = func(message *raftpb.Message) {
		if message.To == 2 {
			entryCount += len(message.Entries)
		}
	}
	l.group.Step(&raftpb.Message{Type: raftpb.MsgAppResp, From: 2, Term: electedTerm, Index: l.sent[2]})
	l.drainReadies(t)
	if entryCount != 1 {
		t.Errorf("the resumed follower was sent %d entries, expected 1", entryCount)
	}
}

func TestDirectLeaderStopsSendingAtAFullWindow(t *testing.T) {
	l := newElectedLeader(t, 3, 0, false)
	for range 3 * maxInflightMessages {
		l.group.Propose(&testCommand, testCommand.AppendTo(nil))
		l.drainReadies(t)
	}
	if l.sent[2] > 2+2*maxInflightMessages {
		t.Errorf("a follower that acknowledges nothing is sent index %d, expected at most %d", l.sent[2], 2+2*maxInflightMessages)
	}
}

func TestDirectLeaderStepsDownWithItsStagedEntries(t *testing.T) {
	l := newElectedLeader(t, 3, 0, false)
	l.group.Propose(&testCommand, testCommand.AppendTo(nil))
	l.group.StepDown()
	l.drainReadies(t)
	if term, isLeader := l.group.GetRole(); isLeader || term != electedTerm+1 || l.group.GetHardState().Term != electedTerm+1 || l.group.Log.GetLastIndex() != 3 {
		t.Errorf("term %d, isLeader %t, last index %d; expected %d, false and 3", term, isLeader, l.group.Log.GetLastIndex(), electedTerm+1)
	}
}

func TestReplicationAllocatesOnlyTheEntry(t *testing.T) {
	leader, follower := newElectedLeader(t, 2, 0, false), newTestFollower()
	follower.group.Step(&raftpb.Message{Type: raftpb.MsgApp, From: 1, Term: electedTerm, Index: 1, LogTerm: 1, Commit: 2, Entries: leader.group.Log.GetEntriesAfter(1)})
	follower.drainReadies(t)
	leader.handleMessage, follower.handleMessage = follower.group.Step, leader.group.Step
	const writeCount = 100
	allocationCount := testing.AllocsPerRun(writeCount-1, func() {
		leader.group.Propose(&testCommand, testCommand.AppendTo(nil))
		for _, r := range []*testReplica{&leader.testReplica, &follower.testReplica, &leader.testReplica, &follower.testReplica} {
			r.drainReadies(t)
			r.group.Log.Compact(r.state.AppliedIndex)
		}
	})
	if follower.state.AppliedIndex != 2+writeCount || allocationCount != 1 {
		t.Errorf("the follower applies index %d with %v allocations per write, expected %d and 1", follower.state.AppliedIndex, allocationCount, 2+writeCount)
	}
}

// BenchmarkLeaderWrite measures a proposal and both acknowledgements, on a leader that is in the processor's cache.
func BenchmarkLeaderWrite(b *testing.B) {
	for name, isLibraryOnly := range map[string]bool{"direct": false, "library": true} {
		b.Run(name, func(b *testing.B) {
			l := newElectedLeader(b, 3, 0, isLibraryOnly)
			l.handleMessage = func(*raftpb.Message) {}
			for b.Loop() {
				index, _ := l.group.Propose(&testCommand, testCommand.AppendTo(nil))
				l.drainReadies(b)
				for id := uint64(2); id <= 3; id++ {
					l.group.Step(&raftpb.Message{Type: raftpb.MsgAppResp, From: id, Term: electedTerm, Index: uint64(index)})
					l.drainReadies(b)
				}
				l.group.Log.Compact(index)
			}
		})
	}
}

func BenchmarkRestoreLeaderNode(b *testing.B) {
	l := newElectedLeader(b, 3, 0, false)
	for b.Loop() {
		l.group.restoreLeaderNode()
	}
}
