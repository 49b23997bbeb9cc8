package transactionmodel

const keyA, keyB, keyC keySet = 1, 2, 4

// request is a transaction with one request ID. Each element of attempts partitions its keys into parts.
type request struct {
	reads, writes keySet
	attempts      [][]keySet
	// delta, unless zero, makes each write an addition.
	delta int8
	// followsPrevious starts the call once the previous request is acknowledged.
	followsPrevious bool
}

type scenario struct {
	name          string
	initialRanges []keySet
	requests      []request
	// initialExpiresAt is the TTL expiration of each key's initial version, or zero.
	initialExpiresAt [keyCount]timestamp
	// expiration is the highest prepare timestamp of every attempt.
	expiration timestamp
	budget     budget
	// hasPipeline separates the append of an entry from its commit. A takeover discards uncommitted entries.
	hasPipeline, hasVoteDeletion bool
	// hasSharedLocks lets blind puts share a lock with blind puts, and additions with additions.
	hasSharedLocks bool
	// initialCounters has the values that additions start from. They expire at counterExpiresAt, unless that is zero.
	initialCounters  [keyCount]int8
	counterExpiresAt timestamp
}

var twoRanges, threeRanges = []keySet{keyA | keyB, keyC}, []keySet{keyA, keyB, keyC}

func newRequest(reads, writes keySet, attempts ...[]keySet) request {
	return request{reads: reads, writes: writes, attempts: attempts}
}

// newBlindWrite returns a put, or an addition if delta is not zero, of two keys in different ranges.
func newBlindWrite(first, second keySet, delta int8) request {
	return request{writes: first | second, attempts: [][]keySet{{first, second}}, delta: delta}
}

func newSubsequentPut(first, second keySet) request {
	put := newBlindWrite(first, second, 0)
	put.followsPrevious = true
	return put
}

func newPlainWrite(key keySet) request { return newRequest(0, key, []keySet{key}) }

var exhaustiveScenarios = []scenario{
	{
		name: "write_skew", initialRanges: twoRanges, expiration: 12, budget: budget{closes: 1, takeovers: 1},
		requests: []request{newRequest(keyA, keyC, twoRanges), newRequest(keyC, keyA, twoRanges), newPlainWrite(keyA)},
	},
	{
		name: "request_id", initialRanges: twoRanges, expiration: 8, budget: budget{closes: 1, takeovers: 1}, hasVoteDeletion: true,
		requests: []request{newRequest(keyC, keyA, twoRanges, twoRanges), newPlainWrite(keyC)},
	},
	{
		name: "pipeline_ttl", initialRanges: twoRanges, expiration: 8, budget: budget{closes: 2, takeovers: 1}, hasPipeline: true,
		requests: []request{newRequest(keyA, keyA|keyC, twoRanges), newPlainWrite(keyB)}, initialExpiresAt: [keyCount]timestamp{7},
	},
	{
		name: "split_merge", initialRanges: twoRanges, expiration: 10, budget: budget{closes: 1, takeovers: 1, splits: 1, merges: 1}, hasVoteDeletion: true,
		requests: []request{newRequest(0, keyA|keyB|keyC, twoRanges), newPlainWrite(keyC)},
	},
	{
		name: "repartitioned_retry", initialRanges: twoRanges, expiration: 8, budget: budget{splits: 1, merges: 1}, hasVoteDeletion: true,
		requests: []request{newRequest(keyB, keyA|keyB, []keySet{keyA | keyB}, []keySet{keyA, keyB}), newPlainWrite(keyB)},
	},
	{
		name: "recover", initialRanges: threeRanges, expiration: 8, budget: budget{stalledVoters: 3}, hasVoteDeletion: true,
		requests: []request{newRequest(0, keyA|keyB, []keySet{keyA, keyB}), newRequest(keyB, keyB|keyC, []keySet{keyB, keyC})},
	},
	{
		name: "shared_puts", initialRanges: threeRanges, expiration: 12, budget: budget{closes: 1}, hasSharedLocks: true,
		requests: []request{newBlindWrite(keyA, keyB, 0), newBlindWrite(keyA, keyC, 0), newRequest(keyA, keyA|keyB, []keySet{keyA, keyB})},
	},
	{
		name: "shared_real_time", initialRanges: threeRanges, expiration: 12, budget: budget{closes: 2, takeovers: 1}, hasSharedLocks: true,
		requests: []request{newBlindWrite(keyA, keyB, 0), newSubsequentPut(keyA, keyC)},
	},
	{
		// The first and the fourth attempt have the same residue.
		name: "shared_repeats", initialRanges: threeRanges, expiration: 6, budget: budget{closes: 1}, hasSharedLocks: true,
		requests: []request{
			newRequest(0, keyA|keyB, []keySet{keyA, keyB}, []keySet{keyA, keyB}), newPlainWrite(keyC), newBlindWrite(keyA, keyC, 0),
		},
	},
	{
		name: "shared_additions", initialRanges: threeRanges, expiration: 12, budget: budget{closes: 1}, hasSharedLocks: true,
		requests:        []request{newBlindWrite(keyA, keyB, 3), newBlindWrite(keyA, keyC, 2), newBlindWrite(keyB, keyC, -4)},
		initialCounters: [keyCount]int8{-2, 0, 0}, counterExpiresAt: 5,
	},
	{
		name: "shared_subtractions", initialRanges: threeRanges, expiration: 12, budget: budget{takeovers: 1}, hasSharedLocks: true,
		requests: []request{newBlindWrite(keyA, keyB, -1), newBlindWrite(keyA, keyC, -1)}, initialCounters: [keyCount]int8{-3, 0, 0},
	},
}

var randomRequests = []request{
	newRequest(keyA|keyB, keyB|keyC, twoRanges, threeRanges),
	newRequest(keyC, keyA|keyB, twoRanges),
	newRequest(keyB, keyA|keyB, []keySet{keyA | keyB}, []keySet{keyA, keyB}),
	newPlainWrite(keyC),
}

var randomSharingRequests = []request{
	newBlindWrite(keyA, keyC, 0),
	newSubsequentPut(keyB, keyC),
	newRequest(keyB, keyA|keyC, twoRanges, threeRanges),
	newPlainWrite(keyC),
}

var randomScenarios = []scenario{
	{
		name: "all_features", initialRanges: twoRanges, requests: randomRequests, expiration: 24, initialExpiresAt: [keyCount]timestamp{9},
		budget: budget{closes: 4, takeovers: 3, splits: 1, merges: 2}, hasPipeline: true, hasVoteDeletion: true,
	},
	{
		name: "recover", initialRanges: threeRanges, requests: randomRequests, expiration: 24,
		budget: budget{closes: 4, takeovers: 2, stalledVoters: 3}, hasPipeline: true, hasVoteDeletion: true,
	},
	{
		name: "shared_puts", initialRanges: twoRanges, requests: randomSharingRequests, expiration: 36, hasSharedLocks: true,
		budget: budget{closes: 4, takeovers: 2, splits: 1, merges: 2}, hasPipeline: true, hasVoteDeletion: true,
	},
	{
		name: "shared_additions", initialRanges: twoRanges, expiration: 36, hasSharedLocks: true, counterExpiresAt: 9,
		requests: []request{newBlindWrite(keyA, keyC, 1), newBlindWrite(keyB, keyC, 2), newBlindWrite(keyA, keyC, -3), newBlindWrite(keyB, keyC, 2)},
		budget:   budget{closes: 4, takeovers: 2, splits: 1, merges: 2}, hasPipeline: true, hasVoteDeletion: true,
	},
}

// bug selects one deliberate deviation from the design.
type bug string

const (
	bugNone                        bug = ""
	bugReadIgnoresLocks            bug = "read_ignores_locks"
	bugResolvedIsLastWrite         bug = "resolved_is_last_write"
	bugResolvedIgnoresReadLocks    bug = "resolved_ignores_read_locks"
	bugStrongReadKeepsTimestamp    bug = "strong_read_keeps_timestamp"
	bugNoReadLocks                 bug = "no_read_locks"
	bugPlainWriteIgnoresLocks      bug = "plain_write_ignores_locks"
	bugReadOnlyPartKeepsFloor      bug = "read_only_part_keeps_floor"
	bugDecideKeepsClock            bug = "decide_keeps_clock"
	bugVoteIgnoresTTL              bug = "vote_ignores_ttl"
	bugRefusalNotLogged            bug = "refusal_not_logged"
	bugAbortOnTimeout              bug = "abort_on_timeout"
	bugVoteDeletedOnTimeout        bug = "vote_deleted_on_timeout"
	bugVoteDeletedBeforeExpiration bug = "vote_deleted_before_expiration"
	bugExpiredReportedAsAbort      bug = "expired_reported_as_abort"
	bugPrepareIgnoresRequestID     bug = "prepare_ignores_request_id"
	bugFailureNotRecorded          bug = "failure_not_recorded"
	bugUnsettledLeasePrepares      bug = "unsettled_lease_prepares"
	bugDecideNeedsSettledLease     bug = "decide_needs_settled_lease"
	bugSplitDividesPart            bug = "split_divides_part"
	bugFrozenRangeCloses           bug = "frozen_range_closes"
	bugLeaseStartIsClosed          bug = "lease_start_is_closed"
	bugUnsettledLeaseFreezes       bug = "unsettled_lease_freezes"
	bugMergeStampBelowFreeze       bug = "merge_stamp_below_freeze"
	bugMergeInheritsPromises       bug = "merge_inherits_promises"
	bugMergeDropsVotes             bug = "merge_drops_votes"
	bugUnfreezeOnTimeout           bug = "unfreeze_on_timeout"
	bugRecoverWithoutCutoff        bug = "recover_without_cutoff"
	bugRecoverCutsParticipantsOnly bug = "recover_cuts_participants_only"
	bugVoteDeletionIgnoresMinority bug = "vote_deletion_ignores_minority"
	bugPrepareNotAligned           bug = "prepare_not_aligned"
	bugEqualResiduesShare          bug = "equal_residues_share"
	bugRepeatSharesHomeKey         bug = "repeat_shares_home_key"
	bugDecisionsInArrivalOrder     bug = "decisions_in_arrival_order"
	bugCommitNotConfirmed          bug = "commit_not_confirmed"
	bugNewLeaderShares             bug = "new_leader_shares"
	bugNoUpperReserve              bug = "no_upper_reserve"
	bugNoLowerReserve              bug = "no_lower_reserve"
	bugReserveIgnoresExpiry        bug = "reserve_ignores_expiry"
)
