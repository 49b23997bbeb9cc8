// Package clusterversion numbers the formats that nodes store and exchange, and decides when a node may use a new one.
//
// One number covers the data directory, the protocol between nodes and the Go client's protocol. A binary reads and
// writes every version from Oldest to Latest. It writes only what the cluster's active version allows, so the previous
// release can read its messages and its disk until "tidemark upgrade finalize". See CONTRIBUTING.md.
package clusterversion

import "fmt"

// Version identifies a set of commands, fields and disk formats.
type Version uint32

// The table of versions. Add one constant for each new command, field or disk format, with the number of the next
// release, and write the new form only if Tracker.IsActive returns true for that constant.
const (
	// First is the first version that can be upgraded node by node. Lower numbers are only those of data directories.
	First Version = 6
	// FlushToBase lets a checkpoint write series of new keys to the base, and store their timestamp bounds.
	FlushToBase Version = 7
	// ParallelSnapshotLinks lets the chunks of a snapshot take several connections, and so arrive out of order.
	ParallelSnapshotLinks Version = 7
	// PriorityEnvelopes lets a store send envelopes on the channel of its closed timestamps.
	PriorityEnvelopes Version = 7
	// PipelineLiveness lets a node answer get_topology on KV.Pipeline, and report the progress of large transfers.
	PipelineLiveness Version = 8
	// RelayedInquiries lets a follower relay the questions and answers between the leaseholders of a transaction.
	RelayedInquiries Version = 8
	// RecordedConflictKeys lets the result of a nonce or request ID keep the key of a conflict, and not only its hash.
	RecordedConflictKeys Version = 8
	// RecordedAbsentSums lets the result of a request ID state that its write was no increment.
	RecordedAbsentSums Version = 8
	// ShortAnchors lets a part of a transaction be located by a prefix of its key, from which no split separates it.
	ShortAnchors Version = 8
	// CursorTimeMarks lets a node end the cursors of scans and watches with an hlc.HistoryMark.
	CursorTimeMarks Version = 8
	// RecordedRestarts lets the system group record the restarts of the cluster time, and a pong report that.
	RecordedRestarts Version = 8
	// UnmarkedCommitBounds lets the transactions of a range store which commits an earlier release may have divided by a split.
	UnmarkedCommitBounds Version = 8
	// HoldOwners lets a node rely on the name that starts the label of each hold of a reader or writer.
	HoldOwners Version = 8
	// PeerCredits lets a store grant its peers credit for log entries, and keep within theirs.
	PeerCredits Version = 9
	// ReadOperations lets a client send the deadline of a large read, and cancel it.
	ReadOperations Version = 9
	// HistoryChecks lets a node tell clients that every live node checks the history that they present.
	HistoryChecks Version = 9
	// ExpandedRanges lets a range have five voters while one of its regions is absent.
	ExpandedRanges Version = 9
	// Standbys lets the system group store the setting replicas-per-region, and a range have non-voters in the regions that vote.
	Standbys Version = 9
	// CatchUpStreams lets a leader stream the entries that a peer has missed from a queue on its disk.
	CatchUpStreams Version = 9
	// Aggregates lets a client ask any replica for meta.OutputGroups.
	Aggregates Version = 9
	// BlockFiles lets a store write its sorted runs to block files instead of the engine's tables.
	BlockFiles Version = 9
	// ConfirmedClockSteps lets a large step of the cluster time wait for an operator, while nodes refuse the rows that it would expire.
	ConfirmedClockSteps Version = 9
	// SharedWriteLocks lets a commit have additions, and ask for meta.LockSharing.
	SharedWriteLocks Version = 9
	// ExclusionCertificates lets a store leave its reports for an excluded node with the other voters, and name its epoch in Raft messages.
	ExclusionCertificates Version = 9
	// RelayedBounds lets the answer to a restart check say what the verifier has learned in its own.
	RelayedBounds Version = 9

	// Oldest is the lowest version that this binary can write. It is at most the Latest of the previous release.
	// A node opens the data of a lower version too, but not beside a node that still uses that version.
	Oldest Version = 8
	// latestReleased is the highest version in this table.
	latestReleased Version = 9
)

// Range is the versions that a process can use. The Min of a node is the version that it has stored.
// The zero Range is that of a release before First.
type Range struct{ Min, Max Version }

// GetSupportedRange returns the versions of this binary.
func GetSupportedRange() Range { return Range{Min: Oldest, Max: Latest} }

// String implements fmt.Stringer.
func (r Range) String() string {
	switch {
	case r.Max < First:
		return fmt.Sprintf("a release before cluster version %d", First)
	case r.Min == r.Max:
		return fmt.Sprintf("cluster version %d", r.Min)
	}
	return fmt.Sprintf("cluster versions %d to %d", r.Min, r.Max)
}

// Negotiate returns the highest version in both r and remote, or a *MismatchError if there is none.
func (r Range) Negotiate(remote Range) (Version, error) {
	if highest := min(r.Max, remote.Max); highest >= max(r.Min, remote.Min) {
		return highest, nil
	}
	return 0, &MismatchError{Local: r, Remote: remote}
}

// MismatchError reports that two processes have no version in common.
type MismatchError struct{ Local, Remote Range }

// Error implements the error interface. It describes two nodes, as seen from the local one.
func (e *MismatchError) Error() string {
	advice := "start this node with the newer release"
	if e.Remote.Max < First {
		advice = "stop all nodes of the older release, then start them with this one"
	} else if e.Remote.Max < e.Local.Min {
		advice = "start that node with the newer release"
	}
	return fmt.Sprintf("version mismatch: it uses %v, and this node uses %v; %s", e.Remote, e.Local, advice)
}
