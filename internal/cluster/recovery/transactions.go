package recovery

import (
	"cmp"
	"slices"
	"sort"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/kv/store"
	"github.com/tidemark-db/tidemark/internal/kv/transaction"
)

// TransactionLosses is what a plan does to the transactions that were in progress when the nodes were lost.
type TransactionLosses struct {
	// AbortedCount is the number of undecided transactions that are aborted in all ranges. Some may have been acknowledged.
	AbortedCount int
	// Partial lists the transactions that are committed in some ranges and missing in others, oldest first.
	Partial []PartialTransaction
	// UnverifiedAbove, unless it is zero, is a timestamp above which the survivors cannot tell whether a transaction is partial.
	UnverifiedAbove hlc.Timestamp
}

// PartialTransaction is a committed transaction of which no survivor has every part.
type PartialTransaction struct {
	Attempt   meta.AttemptID
	Timestamp hlc.Timestamp
	// KeptKeys and MissingKeys have the anchor of each part.
	KeptKeys, MissingKeys [][]byte
}

// MayBreakAtomicity reports whether a snapshot above Outcome.CompleteThrough may have some, but not all, writes of a transaction.
func (l *TransactionLosses) MayBreakAtomicity() bool {
	return len(l.Partial) > 0 || l.UnverifiedAbove != 0
}

func (l *TransactionLosses) addLosses(other TransactionLosses) {
	l.AbortedCount, l.Partial = l.AbortedCount+other.AbortedCount, slices.Concat(l.Partial, other.Partial)
	if other.UnverifiedAbove != 0 {
		l.UnverifiedAbove = replica.GetEarlier(l.UnverifiedAbove, other.UnverifiedAbove)
	}
}

// survivingAttempt holds the votes that the newest copies have of one attempt.
type survivingAttempt struct {
	id      meta.AttemptID
	anchors [][]byte
	hasVote []bool
	tally   transaction.Tally
}

// decideTransactions ends every prepared part of segments, which cover the keyspace in order. It commits the attempts
// whose surviving votes satisfy the commit rule, and aborts the others, of which no part has taken effect in any copy.
func decideTransactions(segments []segment, lostAt hlc.Timestamp) (losses TransactionLosses) {
	attempts := collectAttempts(segments)
	for i := range segments {
		for _, part := range segments[i].getTransactions().Prepared {
			decision := store.PartDecision{ID: part.ID, PreparedAt: part.Timestamp, CommitTimestamp: attempts[part.ID.Attempt].tally.GetCommitTimestamp()}
			segments[i].decisions = append(segments[i].decisions, decision)
		}
	}
	for _, attempt := range attempts {
		if attempt.tally.Decision != transaction.DecisionCommit {
			losses.AbortedCount++
		} else if partial := attempt.findMissingParts(segments); len(partial.MissingKeys) > 0 {
			losses.Partial = append(losses.Partial, partial)
		}
	}
	slices.SortFunc(losses.Partial, func(a, b PartialTransaction) int {
		return cmp.Or(cmp.Compare(a.Timestamp, b.Timestamp), cmp.Compare(a.Attempt.Nonce, b.Attempt.Nonce))
	})
	losses.UnverifiedAbove = findUnverifiedTimestamp(segments, lostAt)
	return losses
}

func (s *segment) getTransactions() store.TransactionInventory {
	if len(s.newest) == 0 || s.newest[0].Transactions == nil {
		return store.TransactionInventory{}
	}
	return *s.newest[0].Transactions
}

// getCompleteThrough returns the timestamp through which the segment has every write once its parts are decided.
func (s *segment) getCompleteThrough() hlc.Timestamp {
	completeThrough := s.completeThrough
	for _, decision := range s.decisions {
		if decision.CommitTimestamp == 0 {
			completeThrough = min(completeThrough, decision.PreparedAt-1)
		}
	}
	return max(completeThrough, 1)
}

func findSegment(segments []segment, key []byte) int {
	return sort.Search(len(segments), func(i int) bool { return segments[i].span.EndsAfter(key) })
}

func collectAttempts(segments []segment) map[meta.AttemptID]*survivingAttempt {
	attempts := map[meta.AttemptID]*survivingAttempt{}
	addVotes := func(parts []store.PartInventory, kind meta.VoteKind) {
		for _, part := range parts {
			attempt := attempts[part.ID.Attempt]
			if partCount := len(part.Anchors); attempt == nil {
				attempt = &survivingAttempt{id: part.ID.Attempt, anchors: part.Anchors, hasVote: make([]bool, partCount), tally: transaction.NewTally(partCount)}
				attempts[attempt.id] = attempt
			}
			attempt.hasVote[part.ID.Index] = true
			attempt.tally.AddVote(part.ID.Index, &meta.Vote{Kind: kind, Timestamp: part.Timestamp, ValidUntil: part.ValidUntil})
		}
	}
	for i := range segments {
		addVotes(segments[i].getTransactions().Committed, meta.VoteCommitted)
		addVotes(segments[i].getTransactions().Prepared, meta.VotePrepared)
	}
	return attempts
}

// findMissingParts takes a committed attempt. A copy without a vote has the part if it has passed the commit timestamp.
func (a *survivingAttempt) findMissingParts(segments []segment) PartialTransaction {
	partial := PartialTransaction{Attempt: a.id, Timestamp: a.tally.GetCommitTimestamp()}
	for index, anchor := range a.anchors {
		if a.hasVote[index] || segments[findSegment(segments, anchor)].closed >= partial.Timestamp {
			partial.KeptKeys = append(partial.KeptKeys, anchor)
		} else {
			partial.MissingKeys = append(partial.MissingKeys, anchor)
		}
	}
	return partial
}

// findLossTime returns a timestamp by which all lost nodes had stopped, or hlc.MaxTimestamp if that is not known.
func (s *survivors) findLossTime(view *system.View) (lostAt hlc.Timestamp) {
	for _, record := range view.Nodes {
		switch isLost := s.reports[record.ID] == nil; {
		case s.isRestored, isLost && record.IsLive:
			return hlc.MaxTimestamp
		case isLost:
			lostAt = max(lostAt, record.EndedExpiration)
		}
	}
	return lostAt
}

// findUnverifiedTimestamp returns TransactionLosses.UnverifiedAbove. A vote is kept for meta.MaxAttemptLifetime, and normally until all
// replicas of its participants have the decision. A copy that is older than that at lostAt may not have been one of those replicas.
func findUnverifiedTimestamp(segments []segment, lostAt hlc.Timestamp) (unverifiedAbove hlc.Timestamp) {
	var unconfirmed, deleted hlc.Timestamp
	for i := range segments {
		bounds := segments[i].getTransactions().CommitBounds
		unconfirmed, deleted = max(unconfirmed, bounds.Unconfirmed), max(deleted, bounds.Deleted)
	}
	for i := range segments {
		// A copy with a majority has every committed entry, also above its closed timestamp.
		if len(segments[i].newest) == 0 || slices.ContainsFunc(segments[i].newest, func(c *candidate) bool { return c.hasMajority }) {
			continue
		}
		completeThrough, untracked := segments[i].getCompleteThrough(), max(unconfirmed, findLastSplitOffCommit(segments, i), findLastUnmarkedCommit(segments, i))
		if completeThrough < untracked || completeThrough < min(deleted, lostAt.Add(-meta.MaxAttemptLifetime)) {
			unverifiedAbove = replica.GetEarlier(unverifiedAbove, completeThrough)
		}
	}
	return unverifiedAbove
}

// findLastSplitOffCommit returns the last commit of several keys in the newer copies that overlap the copy of the segment with index.
func findLastSplitOffCommit(segments []segment, index int) (last hlc.Timestamp) {
	if !slices.ContainsFunc(segments[index].newest, (*candidate).hasOriginalSpan) {
		for i := range segments {
			last = max(last, segments[i].getTransactions().MultiKey)
		}
		return last
	}
	own := segments[index].newest[0]
	for i := findSegment(segments, own.getSpan().Start); i < len(segments) && segments[i].span.Overlaps(own.getSpan()); i++ {
		if compareProgress(segments[i].newest[0], own) > 0 {
			last = max(last, segments[i].getTransactions().MultiKey)
		}
	}
	return last
}

// findLastUnmarkedCommit returns the highest CommitBounds.Unmarked of the neighbors with which the range of the segment with index
// can have merged and split since its copy. If such a commit is in some copies and not in others, two of them are neighbors.
func findLastUnmarkedCommit(segments []segment, index int) (last hlc.Timestamp) {
	// The merge and the split each raise the descriptor version.
	const minVersionIncrease = 2
	for _, direction := range []int{-1, 1} {
		i := index + direction
		for i >= 0 && i < len(segments) && len(segments[i].newest) == 0 {
			i += direction
		}
		if i >= 0 && i < len(segments) && segments[i].newest[0].Info.Descriptor.Version >= segments[index].newest[0].Info.Descriptor.Version+minVersionIncrease {
			last = max(last, segments[i].getTransactions().Unmarked)
		}
	}
	return last
}

// hasOriginalSpan is false for a learner, which an earlier recovery may have cut out of a copy that predates a split.
func (c *candidate) hasOriginalSpan() bool {
	member, isMember := c.Info.Descriptor.FindNode(c.nodeID)
	return !isMember || !member.IsLearner()
}
