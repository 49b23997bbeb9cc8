package replica

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// newTestMerge returns two neighbors at version 2, and the ID of their merge.
func newTestMerge(t *testing.T) (left, right testMachine, id MergeID) {
	t.Helper()
	left = newTestMachine(t)
	right = left
	right.Machine = left.applyCommand(Command{Kind: CommandSplit, LeaseSequence: 1, Split: Split{Key: []byte("m"), RightID: 9, Timestamp: 10, IsAutomatic: true}}).Right
	return left, right, MergeID{Right: meta.RangeVersion{RangeID: 9, Version: 2}, MergedVersion: 3}
}

func (m testMachine) expectMergeStep(merge Merge, isAccepted bool) {
	m.t.Helper()
	if m.applyCommand(Command{Kind: CommandMerge, LeaseSequence: 1, Merge: &merge}).IsRejected == isAccepted {
		m.t.Fatalf("step %+v with the state %+v: expected acceptance %t", merge, m.State, isAccepted)
	}
	m.State = DecodeState(wire.NewDecoder(m.State.AppendTo(nil)))
}

func TestMergeTakesOverRecordsAndVotes(t *testing.T) {
	left, right, id := newTestMerge(t)
	write, partID := meta.Write{Key: []byte("x"), Nonce: 2, Expiration: 100, IsRetry: true}, meta.PartID{Attempt: meta.AttemptID{Expiration: 100}}
	right.expectWrite(write, 20, Result{Timestamp: 20})
	for _, half := range []testMachine{left, right} {
		half.Retries.addRecord(retryRecord{nonce: 1, expiration: 100})
	}
	right.recordAbort(partID, write.Key)
	right.Transactions.bounds = CommitBounds{Deleted: 3, Unconfirmed: 2, MultiKey: 4, Unmarked: 1}
	left.Requests, right.Requests = RequestState{MaxExpiredIssueTime: 1, Oldest: 7}, RequestState{MaxExpiredIssueTime: 2, Oldest: 5}

	left.expectMergeStep(Merge{Step: MergeBegin, ID: id}, true)
	right.expectMergeStep(Merge{Step: MergeFreeze, ID: id, LeftID: 1, Timestamp: 30}, true)
	right.expectWrite(meta.Write{Key: write.Key}, 35, Result{Outcome: OutcomeLeaseChanged})
	if left.applyCommand(Command{Kind: CommandSplit, LeaseSequence: 1, Split: Split{Key: []byte("c"), RightID: 10, Timestamp: 35}}).Right != nil {
		t.Fatal("the left range splits during its merge")
	}
	left.expectMergeStep(Merge{Step: MergeCommit, ID: id, Timestamp: 40, RightRecords: right.AppendAllRecords(nil, clusterversion.Latest)}, true)
	mergeIndex := left.State.AppliedIndex
	left.expectMergeStep(Merge{Step: MergeAbort, ID: id}, false)

	left.expectWrite(write, 50, Result{Timestamp: 20})
	if sizeBytes := left.Retries.GetSizeBytes(); sizeBytes != 2*retryRecordBytes {
		t.Errorf("the merged range has %d bytes of retry records, expected those of two", sizeBytes)
	}
	if vote := left.Transactions.FindVote(partID); vote == nil || vote.Index != mergeIndex {
		t.Errorf("the vote is %+v, expected one from index %d", vote, mergeIndex)
	}
	if left.Requests != right.Requests || left.Transactions.GetCommitBounds() != right.Transactions.bounds {
		t.Errorf("the merged range has %+v and %+v, expected those of the right range", left.Requests, left.Transactions.GetCommitBounds())
	}
}

func TestAbortedMergeRejectsItsLateSteps(t *testing.T) {
	left, right, id := newTestMerge(t)
	left.expectMergeStep(Merge{Step: MergeBegin, ID: id}, true)
	left.expectMergeStep(Merge{Step: MergeAbort, ID: id}, true)
	left.expectMergeStep(Merge{Step: MergeCommit, ID: id, Timestamp: 40}, false)
	right.expectMergeStep(Merge{Step: MergeUnfreeze, ID: id}, true)
	right.expectMergeStep(Merge{Step: MergeFreeze, ID: id, Timestamp: 30}, false)
	left.expectMergeStep(Merge{Step: MergeEnd, ID: id}, true)
	if version := min(left.State.Descriptor.Version, right.State.Descriptor.Version); version <= id.MergedVersion {
		t.Fatalf("a range has version %d after the abort, expected more than %d", version, id.MergedVersion)
	}

	next := MergeID{Right: meta.RangeVersion{RangeID: 9, Version: 4}, MergedVersion: 5}
	right.expectMergeStep(Merge{Step: MergeKeepStart}, true)
	right.expectMergeStep(Merge{Step: MergeFreeze, ID: next, Timestamp: 50}, false)
	right.expectMergeStep(Merge{Step: MergeReleaseStart}, true)
	right.expectMergeStep(Merge{Step: MergeFreeze, ID: next, Timestamp: 50}, true)
	right.expectMergeStep(Merge{Step: MergeUnfreeze, ID: id}, false)
}

func TestRangeWithAPreparedPartDoesNotFreeze(t *testing.T) {
	_, right, id := newTestMerge(t)
	right.getOrCreateTransactions().addPrepared(&PreparedPart{StampedWrite: StampedWrite{Step: &ValidatedStep{}, Timestamp: 20}})
	right.expectMergeStep(Merge{Step: MergeFreeze, ID: id, Timestamp: 30}, false)
}
