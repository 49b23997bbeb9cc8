// Package raftdriver runs one replica's side of a Raft group: that of a range, or the system group. It does no I/O.
//
// etcd/raft runs conflict resolution, probing, snapshots, configuration changes, and the elections that meet one of those.
// Otherwise a range has no Raft node, whose dozen objects would all be cache misses, and handles votes, appends,
// acknowledgements and heartbeats directly (journal/direct-replication.md).
package raftdriver

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/raftutil"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

// The limits of one follower of a range.
const (
	maxMessageBytes     = 1 << 20
	maxInflightMessages = 4096
	maxInflightBytes    = 16 << 20
)

// Limits bounds what a leader sends to one follower, and how long it waits for its successor.
type Limits struct {
	MessageBytes uint64
	// InflightMessageCount and InflightBytes bound the appends that the follower has not acknowledged.
	InflightMessageCount int
	InflightBytes        uint64
	// TransferHeartbeatCount is the number of calls of SendHeartbeats after which a leadership transfer is abandoned.
	TransferHeartbeatCount int
}

var rangeLimits = Limits{
	MessageBytes: maxMessageBytes, InflightMessageCount: maxInflightMessages, InflightBytes: maxInflightBytes, TransferHeartbeatCount: math.MaxInt32,
}

// mode says which state machine handles a group's input.
type mode uint8

const (
	// modeDirectFollower appends at the end of the log; see direct_follower.go. A group starts in it.
	modeDirectFollower mode = iota
	// modeDirectLeader replicates to followers that keep up; see direct_leader.go.
	modeDirectLeader
	// modeDirectPreCandidate and modeDirectCandidate collect pre-votes and votes; see direct_election.go.
	modeDirectPreCandidate
	modeDirectCandidate
	// modeLibrary passes everything to a Raft node. It begins with any input that a direct mode does not handle,
	// and ends once the node has no work and a direct mode's conditions hold.
	modeLibrary
	// modeAsynchronous has a Raft node that continues during a sync; see asynchronous.go. It never ends.
	modeAsynchronous
)

// Group is one replica's side of a Raft group.
//
// It has no election timer and is never ticked on a schedule: its owner calls Campaign and
// SendHeartbeats when node-level failure detection says so.
type Group struct {
	// state is a range's applied state. In modeAsynchronous it is nil, and machine takes its role.
	state     *replica.State
	hardState raftpb.HardState
	// lastIndex includes the proposals and direct appends that have not yet been in a Ready.
	lastIndex meta.LogIndex
	// configIndex is at or above the index of every configuration change in the log.
	configIndex meta.LogIndex
	// node is not nil exactly in modeLibrary and modeAsynchronous.
	node *raft.RawNode
	// directCommit is the highest commit index that a direct mode has reached, and pending the messages of its next Ready.
	directCommit meta.LogIndex
	pending      directMessages
	// messages holds the rest of that Ready's messages: those of an election, and the entries that a resumed follower lacks.
	messages []raftpb.Message

	id meta.ReplicaID
	// unreachableID is the last follower that has been paused, until it sends a message.
	unreachableID meta.ReplicaID
	mode          mode
	// isReadyInProgress is true from TakeReady to Advance.
	isReadyInProgress bool
	// hasUnloggedVote means that a direct mode has changed the term or the vote of hardState since the last Ready.
	hasUnloggedVote bool
	ballot          ballot

	Log Log
	// CommonFieldBytes omits the remaining fields.
	leader  directLeader
	machine StateMachine
}

// Init starts the group of a range with an empty log after state. logBytes accounts for the entries in memory.
func (g *Group) Init(id meta.ReplicaID, state *replica.State, logBytes *int64) {
	*g = Group{id: id, state: state, Log: Log{totalBytes: logBytes}}
	g.ResetLog(state.AppliedIndex, state.AppliedTerm)
}

// ResetLog empties the log, to continue after a snapshot.
func (g *Group) ResetLog(index meta.LogIndex, term meta.Term) {
	g.Log.Reset(index, term)
	g.lastIndex, g.directCommit, g.pending = index, 0, directMessages{}
	g.mergeHardState(raftpb.HardState{Term: uint64(term), Commit: uint64(index)})
}

// Append records what a Raft node, or a record replayed from disk, says about the log and the hard state.
func (g *Group) Append(hardState raftpb.HardState, entries []raftpb.Entry) error {
	g.mergeHardState(hardState)
	for i := range entries {
		if entries[i].Type != raftpb.EntryNormal {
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

// GetHardState returns the hard state as of the last Append, or with a later term and vote.
func (g *Group) GetHardState() raftpb.HardState { return g.hardState }

// GetLastIndex returns the index of the last appended entry.
func (g *Group) GetLastIndex() meta.LogIndex { return g.lastIndex }

// GetLastStagedID identifies the last entry of the log, or of a direct mode's next Ready.
func (g *Group) GetLastStagedID() replica.EntryID { return g.Log.getLastStagedID() }

// CommitEntry commits a follower's log through id, which informer knows to be committed.
// It returns false if the log does not hold that entry, or has applied it.
func (g *Group) CommitEntry(id replica.EntryID, informer meta.ReplicaID) bool {
	term, isLeader := g.GetRole()
	if logTerm, err := g.Log.getTerm(id.Index); err != nil || logTerm != id.Term || id.Index <= g.GetAppliedPosition().Index || isLeader {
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
		return meta.Term(g.hardState.Term), g.mode == modeDirectLeader
	}
	status := g.node.BasicStatus()
	return meta.Term(status.Term), status.RaftState == raft.StateLeader
}

// getNode leaves a direct mode.
func (g *Group) getNode() *raft.RawNode {
	switch g.mode {
	case modeDirectFollower:
		g.node = g.newNode((*groupStorage)(g), max(g.state.AppliedIndex, g.directCommit), rangeLimits)
	case modeDirectLeader:
		g.node = g.restoreLeaderNode()
	case modeDirectPreCandidate, modeDirectCandidate:
		g.node = g.restoreCandidateNode()
	case modeLibrary, modeAsynchronous:
		return g.node
	}
	g.mode = modeLibrary
	return g.node
}

func (g *Group) newNode(storage raft.Storage, applied meta.LogIndex, limits Limits) *raft.RawNode {
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        uint64(g.id),
		ElectionTick:              limits.TransferHeartbeatCount,
		HeartbeatTick:             1,
		Storage:                   storage,
		Applied:                   uint64(applied),
		AsyncStorageWrites:        g.mode == modeAsynchronous,
		MaxSizePerMsg:             limits.MessageBytes,
		MaxCommittedSizePerReady:  math.MaxUint64,
		MaxInflightMsgs:           limits.InflightMessageCount,
		MaxInflightBytes:          limits.InflightBytes,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    raftutil.Logger,
	})
	if err != nil {
		panic(err)
	}
	return node
}

// releaseNode leaves modeLibrary, if a direct mode can continue.
func (g *Group) releaseNode() {
	if g.mode == modeAsynchronous || g.isReadyInProgress || g.HasReady() {
		return
	}
	switch status := g.node.BasicStatus(); {
	case g.canFollowDirectly(&status):
		g.mode, g.node = modeDirectFollower, nil
	case g.loadDirectLeader(&status):
		g.mode, g.node, g.directCommit = modeDirectLeader, nil, meta.LogIndex(status.Commit)
	}
}

// Step delivers a message. It retains the data of its entries, but not the slice of them.
func (g *Group) Step(message *raftpb.Message) {
	if meta.ReplicaID(message.From) == g.unreachableID {
		g.unreachableID = 0
	}
	if g.node == nil && g.stepDirectly(message) {
		return
	}
	owned := *message
	owned.Entries = slices.Clone(message.Entries)
	_ = g.getNode().Step(owned) // Raft refuses only replies from former members, which need no answer.
	g.releaseNode()
}

// Propose appends command, whose encoding is data, to the leader's log. It returns its index, or false if Raft refuses it.
func (g *Group) Propose(command *replica.Command, data []byte) (meta.LogIndex, bool) {
	if command.Kind != replica.CommandChangeReplicas {
		return g.ProposeData(data)
	}
	change := describeChange(g.state.Descriptor, command.Descriptor)
	change.Context = data
	return g.ProposeConfigChange(change)
}

// ProposeData is Propose for an encoded entry, which the log retains.
func (g *Group) ProposeData(data []byte) (meta.LogIndex, bool) {
	if g.mode == modeDirectLeader && g.isWithinWindow(1) {
		return g.proposeDirectly(data), true
	}
	return g.finishProposal(g.getNode().Propose(data))
}

// ProposeConfigChange is Propose for a change of the members. Raft appends an empty entry instead while another is pending.
func (g *Group) ProposeConfigChange(change raftpb.ConfChangeI) (meta.LogIndex, bool) {
	index, isAppended := g.finishProposal(g.getNode().ProposeConfChange(change))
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

// CompactLog drops the entries through index, which must be applied. It keeps those of a Ready in progress:
// Raft counts them as applied only at Advance, and reads them before a campaign.
func (g *Group) CompactLog(index meta.LogIndex) {
	if g.node != nil && g.isReadyInProgress {
		index = min(index, meta.LogIndex(g.node.BasicStatus().Applied))
	}
	g.Log.Compact(index)
}

// Campaign starts an election with a pre-vote, which cannot disturb a leader that others follow.
func (g *Group) Campaign() {
	if !g.campaignDirectly(modeDirectPreCandidate) {
		_ = g.getNode().Campaign()
	}
}

// ForceCampaign starts an election without a pre-vote.
func (g *Group) ForceCampaign() {
	term, _ := g.GetRole()
	g.Step(&raftpb.Message{Type: raftpb.MsgTimeoutNow, Term: uint64(term)})
}

// StepDown makes the leader a follower in a new term.
func (g *Group) StepDown() {
	term, _ := g.GetRole()
	g.EnterTerm(term + 1)
}

// EnterTerm makes the replica a follower in term, unless it has reached that term.
// etcd/raft has no call for that, but any message of a higher term has that effect.
func (g *Group) EnterTerm(term meta.Term) {
	switch current, _ := g.GetRole(); {
	case current >= term:
	case g.node == nil:
		g.enterTermDirectly(uint64(term), raft.None)
	default:
		g.Step(&raftpb.Message{Type: raftpb.MsgForgetLeader, From: uint64(g.id), Term: uint64(term)})
	}
}

// TransferLeadership makes target campaign once it has the whole log. Meanwhile the leader can propose nothing.
func (g *Group) TransferLeadership(target meta.ReplicaID) { g.getNode().TransferLeader(uint64(target)) }

// CancelLeadershipTransfer lets the leader propose again. To etcd/raft, a transfer to the leader itself ends the pending one.
func (g *Group) CancelLeadershipTransfer() { g.getNode().TransferLeader(uint64(g.id)) }

// SendHeartbeats makes the leader send heartbeats. Their replies restart any stalled replication.
func (g *Group) SendHeartbeats() {
	if g.mode == modeDirectLeader {
		g.pending.heartbeats = 1<<g.leader.followerCount - 1
	} else {
		g.node.Tick()
	}
}

// AcknowledgeApplied tells the leader that a follower holds what both have applied. If the follower's own
// acknowledgement was lost and the entries are compacted, Raft would insist on a snapshot that the follower does not need.
//
// An index that Raft already knows only resumes a paused follower. Otherwise it would end a probe and send a whole window,
// once for every rejection that one lost append causes (journal/bugs/rejections-repeat-the-window.md).
func (g *Group) AcknowledgeApplied(follower meta.ReplicaID, applied meta.LogIndex) {
	index := min(applied, g.state.AppliedIndex)
	if g.node != nil && follower != g.unreachableID && index <= meta.LogIndex(g.GetProgress(follower).Match) {
		return
	}
	term, _ := g.GetRole()
	g.Step(&raftpb.Message{Type: raftpb.MsgAppResp, From: uint64(follower), Term: uint64(term), Index: uint64(index)})
}

// FinishSnapshot lets the leader probe a follower again, after a snapshot has succeeded or failed.
func (g *Group) FinishSnapshot(follower meta.ReplicaID) {
	if g.node != nil {
		g.node.ReportSnapshot(uint64(follower), raft.SnapshotFailure)
	}
}
