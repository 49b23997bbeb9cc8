// Package raftdriver runs one replica's side of a range's Raft group. It does no I/O.
package raftdriver

import (
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/prefetch"
	"github.com/tidemark-db/tidemark/internal/kv/raftutil"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

// Flow control of one follower.
const (
	maxMessageBytes     = 1 << 20
	maxInflightMessages = 4096
	maxInflightBytes    = 16 << 20
)

// Group is one replica's side of a range's Raft group.
//
// It has no election timer and is never ticked on a schedule: its owner calls Campaign and
// SendHeartbeats when node-level failure detection says so.
type Group struct {
	Log Log
	id  meta.ReplicaID
	// state is the replica's applied state.
	state     *replica.State
	hardState raftpb.HardState
	// node is nil until it is needed, and again whenever a follower has applied its whole log.
	node *raft.RawNode
	// direct is empty unless node is nil. deliveredIndex is the CommitIndex of the last Ready made from it.
	direct         directAppend
	deliveredIndex meta.LogIndex
	// footprint is nil, or locates node for prefetching.
	footprint prefetch.Footprint
	// lastIndex includes the leader's proposals that have not yet been in a Ready.
	lastIndex meta.LogIndex
	// configIndex is at or above the index of every configuration change in the log.
	configIndex meta.LogIndex
}

// Init starts the group with an empty log after state. logBytes accounts for the entries in memory.
func (g *Group) Init(id meta.ReplicaID, state *replica.State, logBytes *int64) {
	*g = Group{id: id, state: state, Log: Log{totalBytes: logBytes}}
	g.ResetLog(state.AppliedIndex, state.AppliedTerm)
}

// ResetLog empties the log, to continue after a snapshot.
func (g *Group) ResetLog(index meta.LogIndex, term meta.Term) {
	g.Log.Reset(index, term)
	g.lastIndex = index
	g.mergeHardState(raftpb.HardState{Term: uint64(term), Commit: uint64(index)})
}

// Append records what a Ready, or a record replayed from disk, says about the log and the hard state.
func (g *Group) Append(hardState raftpb.HardState, entries []raftpb.Entry) error {
	g.mergeHardState(hardState)
	for i := range entries {
		if entries[i].Type == raftpb.EntryConfChangeV2 {
			g.configIndex = meta.LogIndex(entries[i].Index)
		}
	}
	err := g.Log.Append(entries)
	g.lastIndex = g.Log.GetLastIndex()
	return err
}

// mergeHardState keeps the newer of each part, since replay may meet records older than the saved state.
func (g *Group) mergeHardState(next raftpb.HardState) {
	if next.Term > g.hardState.Term || next.Term == g.hardState.Term && next.Vote != raft.None {
		g.hardState.Term, g.hardState.Vote = next.Term, next.Vote
	}
	g.hardState.Commit = max(g.hardState.Commit, next.Commit)
}

// GetID returns the replica's ID.
func (g *Group) GetID() meta.ReplicaID { return g.id }

// GetHardState returns the hard state as of the last Append.
func (g *Group) GetHardState() raftpb.HardState { return g.hardState }

// GetLastIndex returns the index of the last appended entry.
func (g *Group) GetLastIndex() meta.LogIndex { return g.lastIndex }

// CommitEntry commits a follower's log through id, which informer knows to be committed.
// It returns false if the log does not hold that entry, or has applied it.
func (g *Group) CommitEntry(id replica.EntryID, informer meta.ReplicaID) bool {
	term, isLeader := g.GetRole()
	if logTerm, err := g.Log.getTerm(id.Index); err != nil || logTerm != id.Term || id.Index <= g.state.AppliedIndex || isLeader {
		return false
	}
	// Unlike a heartbeat, an empty append makes Raft check the entry's term again, among entries that no Ready has shown yet.
	g.Step(&raftpb.Message{
		Type: raftpb.MsgApp, From: uint64(informer), Term: uint64(term),
		Index: uint64(id.Index), LogTerm: uint64(id.Term), Commit: uint64(id.Index),
	})
	return true
}

// GetRole returns the current term, and whether this replica leads it.
func (g *Group) GetRole() (term meta.Term, isLeader bool) {
	if g.node == nil {
		return meta.Term(g.hardState.Term), false
	}
	status := g.node.BasicStatus()
	return meta.Term(status.Term), status.RaftState == raft.StateLeader
}

func (g *Group) getNode() *raft.RawNode {
	if g.node != nil {
		return g.node
	}
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        uint64(g.id),
		ElectionTick:              math.MaxInt32,
		HeartbeatTick:             1,
		Storage:                   (*groupStorage)(g),
		Applied:                   uint64(max(g.state.AppliedIndex, g.deliveredIndex)),
		MaxSizePerMsg:             maxMessageBytes,
		MaxCommittedSizePerReady:  math.MaxUint64,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    raftutil.Logger,
	})
	if err != nil {
		panic(err)
	}
	g.node = node
	g.replayDirectAppend()
	return node
}

// Step delivers a message. Raft refuses only replies from former members, which need no answer.
func (g *Group) Step(message *raftpb.Message) {
	if !g.tryDirectAppend(message) && !g.tryDirectHeartbeat(message) {
		_ = g.getNode().Step(*message)
	}
}

// Ready is a group's pending work.
type Ready struct {
	raft.Ready
	// CommitIndex is the index through which to apply the log, or zero. It replaces CommittedEntries.
	CommitIndex meta.LogIndex
}

// HasReady reports whether there is work for TakeReady.
func (g *Group) HasReady() bool { return g.direct.leader != 0 || g.node != nil && g.node.HasReady() }

// TakeReady returns the pending work. The caller passes it to Append at once, and calls Advance before it takes more.
func (g *Group) TakeReady() Ready {
	if g.node == nil {
		return g.takeDirectReady()
	}
	ready := Ready{Ready: g.node.Ready()}
	if count := len(ready.CommittedEntries); count > 0 {
		ready.CommitIndex = meta.LogIndex(ready.CommittedEntries[count-1].Index)
		// A replica that forgot the commit of its range's growth would wait for the vote of a lost disk.
		ready.MustSync = ready.MustSync || g.isGrowing()
	}
	return ready
}

// Advance reports that the last Ready is durable and handled. It frees the Raft node of a follower that has a leader
// and nothing in flight. To Raft, the next use is a restart.
func (g *Group) Advance() {
	if g.node == nil {
		return
	}
	g.node.Advance(raft.Ready{})
	if g.lastIndex == g.state.AppliedIndex && !g.node.HasReady() {
		if status := g.node.BasicStatus(); status.RaftState == raft.StateFollower && status.Lead != raft.None {
			g.node, g.footprint = nil, nil
		}
	}
}

// Propose appends command to the leader's log and returns its index, or false if Raft refuses it.
func (g *Group) Propose(command *replica.Command, sizeHint int) (meta.LogIndex, bool) {
	data := command.AppendTo(make([]byte, 0, sizeHint))
	if command.Kind != replica.CommandChangeReplicas {
		return g.finishProposal(g.node.Propose(data))
	}
	change := describeChange(g.state.Descriptor, command.Descriptor)
	change.Context = data
	index, isAppended := g.finishProposal(g.node.ProposeConfChange(change))
	g.configIndex = g.lastIndex
	return index, isAppended
}

func (g *Group) finishProposal(err error) (meta.LogIndex, bool) {
	if err != nil {
		return 0, false
	}
	g.lastIndex++
	return g.lastIndex, true
}

// Campaign starts an election with a pre-vote, which cannot disturb a leader that others follow.
func (g *Group) Campaign() { _ = g.getNode().Campaign() }

// ForceCampaign starts an election without a pre-vote.
func (g *Group) ForceCampaign() { g.Step(&raftpb.Message{Type: raftpb.MsgTimeoutNow}) }

// StepDown makes the leader a follower in a new term. etcd/raft has no call for that, so the leader
// is shown a reply from the next term.
func (g *Group) StepDown() {
	term, _ := g.GetRole()
	g.Step(&raftpb.Message{Type: raftpb.MsgAppResp, From: uint64(g.id), Term: uint64(term) + 1})
}

// TransferLeadership makes target campaign once it has the whole log. Meanwhile the leader can propose nothing.
func (g *Group) TransferLeadership(target meta.ReplicaID) { g.node.TransferLeader(uint64(target)) }

// CancelLeadershipTransfer lets the leader propose again. To etcd/raft, a transfer to the leader itself ends the pending one.
func (g *Group) CancelLeadershipTransfer() { g.node.TransferLeader(uint64(g.id)) }

// SendHeartbeats makes the leader send heartbeats. Their replies restart any stalled replication.
func (g *Group) SendHeartbeats() { g.node.Tick() }

// PauseReplication stops appends to a follower until it answers a heartbeat.
func (g *Group) PauseReplication(follower meta.ReplicaID) { g.node.ReportUnreachable(uint64(follower)) }

// AcknowledgeApplied tells the leader that a follower holds what both have applied. If the follower's own
// acknowledgement was lost and the entries are compacted, Raft would insist on a snapshot that the follower does not need.
func (g *Group) AcknowledgeApplied(follower meta.ReplicaID, applied meta.LogIndex) {
	term, _ := g.GetRole()
	g.Step(&raftpb.Message{Type: raftpb.MsgAppResp, From: uint64(follower), Term: uint64(term), Index: uint64(min(applied, g.state.AppliedIndex))})
}

// FinishSnapshot lets the leader probe a follower again, after a snapshot has succeeded or failed.
func (g *Group) FinishSnapshot(follower meta.ReplicaID) {
	g.node.ReportSnapshot(uint64(follower), raft.SnapshotFailure)
}
