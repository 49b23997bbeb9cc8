package replica

import (
	"bytes"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// MergeStep is the transition that a CommandMerge makes. Steps are stored, so a number is never reused.
type MergeStep uint8

// A merge is MergeBegin, MergeFreeze and MergeCommit. One that fails ends with MergeAbort, MergeUnfreeze and MergeEnd.
// MergeFreeze and MergeUnfreeze are in the log of the right range, and the others in that of the left.
const (
	MergeBegin MergeStep = iota
	MergeFreeze
	MergeCommit
	MergeAbort
	MergeUnfreeze
	MergeEnd
	// MergeKeepStart and MergeReleaseStart set State.IsStartReleased.
	MergeKeepStart
	MergeReleaseStart
	mergeStepCount
)

// Merge is the content of a CommandMerge.
type Merge struct {
	Step MergeStep
	ID   MergeID
	// LeftID is set for MergeFreeze.
	LeftID meta.RangeID
	// Timestamp is set for MergeFreeze and MergeCommit, and assigned like a write's. That of the commit is the higher.
	Timestamp hlc.Timestamp
	// RightEnd and RightRecords are set for MergeCommit. They are the end key and the Machine.AppendAllRecords of the frozen range.
	RightEnd, RightRecords []byte
}

func (c *Command) appendMerge(buffer []byte) []byte {
	merge := c.Merge
	buffer = wire.AppendInt(wire.AppendInt(merge.ID.AppendTo(wire.AppendInt(buffer, merge.Step)), merge.LeftID), merge.Timestamp)
	return wire.AppendBytes(wire.AppendBytes(buffer, merge.RightEnd), merge.RightRecords)
}

func (c *Command) decodeMerge(body []byte) error {
	decoder := wire.NewDecoder(body)
	c.Merge = &Merge{
		Step: wire.ReadInt[MergeStep](decoder), ID: DecodeMergeID(decoder), LeftID: wire.ReadInt[meta.RangeID](decoder),
		Timestamp: wire.ReadInt[hlc.Timestamp](decoder), RightEnd: decoder.ReadBytes(), RightRecords: decoder.ReadBytes(),
	}
	if c.Merge.Step >= mergeStepCount {
		decoder.Fail()
	}
	return decoder.Finish()
}

// FindMergeCommit returns the attempt of entry if that is a MergeCommit. It reads one byte of an entry of another kind.
func FindMergeCommit(entry *raftpb.Entry) (MergeID, bool) {
	if entry.Type != raftpb.EntryNormal || !bytes.HasPrefix(entry.Data, []byte{byte(CommandMerge)}) {
		return MergeID{}, false
	}
	var command Command
	if command.Decode(entry.Data) != nil {
		return MergeID{}, false
	}
	return command.Merge.ID, command.Merge.Step == MergeCommit
}

// isBlockedByMerge reports whether State.Merge, which is not nil, rejects commands of kind.
func (m *Machine) isBlockedByMerge(kind CommandKind) bool {
	if m.State.IsFrozen() {
		return kind != CommandNone && kind != CommandLease && kind != CommandMerge
	}
	return kind == CommandSplit || kind == CommandChangeReplicas
}

// acceptsMerge reports whether the state allows the step.
func (m *Machine) acceptsMerge(merge *Merge) bool {
	state := &m.State
	isRight := merge.ID.Right == meta.RangeVersion{RangeID: state.Descriptor.RangeID, Version: state.Descriptor.Version}
	switch merge.Step {
	case MergeBegin:
		return state.Merge == nil && merge.ID.MergedVersion > state.Descriptor.Version
	case MergeFreeze:
		return isRight && state.Merge == nil && state.IsStartReleased && !m.Transactions.HasPrepared()
	case MergeCommit, MergeAbort:
		return state.IsInPhase(merge.ID, PhaseBegun)
	case MergeUnfreeze:
		// It also applies to a range that is not frozen, whose new version then rejects a late MergeFreeze.
		return isRight && (state.Merge == nil || state.IsInPhase(merge.ID, PhaseFrozen))
	case MergeEnd:
		return state.IsInPhase(merge.ID, PhaseAborted)
	default:
		return !state.IsFrozen()
	}
}

func (m *Machine) applyMergeCommand(command *Command, _ Data, effect *Effect) error {
	merge, state := command.Merge, &m.State
	if effect.IsRejected = !m.acceptsMerge(merge); effect.IsRejected {
		return nil
	}
	switch merge.Step {
	case MergeBegin:
		state.Merge = &PendingMerge{MergeID: merge.ID, Phase: PhaseBegun}
	case MergeFreeze:
		state.Merge = &PendingMerge{MergeID: merge.ID, Phase: PhaseFrozen, LeftID: merge.LeftID}
		return m.advanceLastWrite(merge.Timestamp)
	case MergeCommit:
		return m.commitMerge(merge)
	case MergeAbort:
		state.Merge = &PendingMerge{MergeID: merge.ID, Phase: PhaseAborted}
		state.replaceDescriptor(merge.ID.MergedVersion+1, state.Descriptor.Span.End)
	case MergeUnfreeze:
		state.Merge = nil
		state.replaceDescriptor(merge.ID.MergedVersion+1, state.Descriptor.Span.End)
	case MergeEnd:
		state.Merge = nil
	default:
		state.IsStartReleased = merge.Step == MergeReleaseStart
	}
	return nil
}

func (s *State) replaceDescriptor(version meta.DescriptorVersion, end []byte) {
	next := *s.Descriptor
	next.Version, next.Span.End = version, end
	s.Descriptor = next.Pack()
}

// commitMerge takes over the replicated state of the right range. It inherits no promise: it starts from the merge's own timestamp.
func (m *Machine) commitMerge(merge *Merge) error {
	var right Machine
	if err := right.LoadRecords(merge.RightRecords); err != nil {
		return err
	}
	if err := m.advanceLastWrite(merge.Timestamp); err != nil {
		return err
	}
	m.State.Merge = nil
	m.State.replaceDescriptor(merge.ID.MergedVersion, merge.RightEnd)
	m.State.DropSplitRecords(func(split SplitRecord) bool { return split.RightID == merge.ID.Right.RangeID })

	m.Requests.MaxExpiredIssueTime = max(m.Requests.MaxExpiredIssueTime, right.Requests.MaxExpiredIssueTime)
	if right.Requests.Oldest != 0 {
		m.Requests.Oldest = GetEarlier(m.Requests.Oldest, right.Requests.Oldest)
	}
	if right.Transactions != nil {
		m.getOrCreateTransactions().addVotesOf(right.Transactions, m.State.AppliedIndex)
	}
	m.Retries.addMissingRecords(&right.Retries)
	return nil
}

// addMissingRecords omits the records that a split has given to both ranges. Each split and merge would double them.
func (r *RetryRecords) addMissingRecords(other *RetryRecords) {
	isKnown := map[retryRecord]bool{}
	for _, record := range r.visitRecords {
		isKnown[record] = true
	}
	for _, record := range other.visitRecords {
		if !isKnown[record] {
			r.addRecord(record)
		}
	}
}

// addVotesOf takes ownership of other, which has no prepared part. A replica has its decisions from index on.
func (t *Transactions) addVotesOf(other *Transactions, index meta.LogIndex) {
	t.maxCommit = max(t.maxCommit, other.maxCommit)
	t.bounds = CommitBounds{
		Deleted:     max(t.bounds.Deleted, other.bounds.Deleted),
		Unconfirmed: max(t.bounds.Unconfirmed, other.bounds.Unconfirmed),
		MultiKey:    max(t.bounds.MultiKey, other.bounds.MultiKey),
		Unmarked:    max(t.bounds.Unmarked, other.bounds.Unmarked),
	}
	for _, inherited := range other.votes {
		inherited.Index = index
		t.addVote(inherited)
	}
}
