package replica

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/golden"
)

// The samples of TestGoldenFormats give an enumeration only the values 0 and 1. Each line lists one in its declared order.
func TestGoldenEnumerations(t *testing.T) {
	f := golden.Open(t)
	for _, values := range []any{
		[]CommandKind{CommandNone, CommandWrite, CommandLease, CommandSplit, CommandChangeReplicas, CommandExpireRequests, CommandResolve, CommandMerge, encodedReadingWrite},
		[]MergeStep{MergeBegin, MergeFreeze, MergeCommit, MergeAbort, MergeUnfreeze, MergeEnd, MergeKeepStart, MergeReleaseStart},
		[]MergePhase{PhaseBegun, PhaseAborted, PhaseFrozen},
		[]Outcome{
			OutcomeCommitted, OutcomeConditionFailed, OutcomeAboveMaxTimestamp, OutcomeOutsideRange, OutcomeLeaseChanged,
			OutcomeRequestIDExpired, OutcomeHistoryCollected, OutcomeNotInteger, OutcomeOverflow, OutcomeSpanDivided,
			OutcomePrepared, OutcomeAttemptCommitted, OutcomeAttemptAborted, OutcomeAttemptExpired,
		},
		[]Outcome{OutcomeAdditionRefused},
		[]meta.FailureKind{meta.FailureAddition},
		[]meta.LockSharing{meta.SharingNone, meta.SharingAdditions, meta.SharingAllWrites},
		[]meta.ReplicaRole{meta.RoleVoter, meta.RoleLearner, meta.RoleNonVoter},
		[]meta.StepKind{meta.StepCommit, meta.StepPrepare, meta.StepQuery, meta.StepDecide},
		[]meta.VoteKind{meta.VoteNone, meta.VotePrepared, meta.VoteCommitted, meta.VoteAborted, meta.VoteExpired, meta.VoteFinal},
		[]meta.FailureKind{meta.FailureConflict, meta.FailureTimestampBound, meta.FailureHistoryCollected, meta.FailureRequestIDExpired},
		[]meta.ReadMode{meta.ReadStrong, meta.ReadExact, meta.ReadBounded},
		[]meta.ScanOutput{meta.OutputRows, meta.OutputKeys, meta.OutputCount, meta.OutputGroups},
		[]meta.ChangeKind{meta.ChangeExpire, meta.ChangeDeleteRange, meta.ChangeDelete, meta.ChangePut},
		[]meta.Membership{meta.MembershipActive, meta.MembershipDraining, meta.MembershipDecommissioning, meta.MembershipRemoved},
		[]meta.Redundancy{meta.RedundancyPending, meta.RedundancyWaived, meta.RedundancyOfSystemGroup, meta.RedundancyComplete},
		[]meta.Channel{
			meta.ChannelClosedTimestamp, meta.ChannelRaft, meta.ChannelSnapshot, meta.ChannelSystemRequest, meta.ChannelSystemReply,
			meta.ChannelSystemRaft, meta.ChannelTransaction, meta.ChannelSystemDirectory, meta.ChannelSystemCopy,
		},
	} {
		f.AddLine("%T: %d", values, values)
	}
}

// removeAdditions leaves the writes that every cluster version has.
func removeAdditions(part *meta.Transaction) {
	for i := range part.Writes {
		part.Writes[i].IsAddition = false
	}
}

func TestGoldenStepsAndVotes(t *testing.T) {
	f := golden.Open(t)
	for kind := range meta.StepDecide + 1 {
		golden.AddFormat(f, fmt.Sprintf("step %d", kind), func(step *meta.Step) []byte {
			removeAdditions(&step.Part)
			step.Kind, step.Part.AbsentSince = kind, 0 // AbsentSince would replace the checks.
			return step.AppendTo(nil)
		})
	}
	golden.AddFormat(f, "step with AbsentSince", func(step *meta.Step) []byte {
		removeAdditions(&step.Part)
		step.Kind = meta.StepCommit
		return step.AppendTo(nil)
	})
	golden.AddFormat(f, "part with additions", func(part *meta.Transaction) []byte { return part.AppendTo(nil) })
	golden.AddFormat(f, "vote with StampedThrough", func(vote *meta.Vote) []byte { return vote.AppendTo(nil) })
	for kind := range meta.VoteFinal + 1 {
		golden.AddFormat(f, fmt.Sprintf("vote %d", kind), func(vote *meta.Vote) []byte {
			vote.Kind, vote.StampedThrough = kind, 0
			return vote.AppendTo(nil)
		})
	}
}
