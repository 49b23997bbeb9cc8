package recovery

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/coverage"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/kv/store"
)

// candidate is a copy of a range that a survivor can supply.
type candidate struct {
	store.RangeCopy
	nodeID meta.NodeID
	// hasMajority means that no lost node can have committed anything beyond this copy.
	hasMajority bool
	// hasUnappliedEntries means that the copy includes entries that no survivor is known to have applied.
	hasUnappliedEntries bool
	// completeThrough is Closed, except in a restore: the original cluster may have replaced the unapplied entries.
	completeThrough hlc.Timestamp
}

func (c *candidate) getSpan() meta.Span { return c.Info.Descriptor.Span }

// compareProgress orders copies that share a key. The generation of a key's range only grows, also across splits and merges,
// so equal generations mean the same range, and the greater copy has every write of the lesser.
func compareProgress(a, b *candidate) int {
	return cmp.Or(cmp.Compare(a.Info.Descriptor.Version, b.Info.Descriptor.Version), cmp.Compare(a.Index, b.Index))
}

// survivors indexes the reports by node and by range.
type survivors struct {
	reports  map[meta.NodeID]*Report
	replicas map[meta.RangeID][]survivingReplica
	// applied covers the keyspace with the copies that the survivors have applied.
	applied []segment
	// isRestored means that some survivor is a copy. Others may then be undetected ones, so no majority proves a log complete.
	isRestored bool
}

type survivingReplica struct {
	*store.ReplicaInventory
	nodeID meta.NodeID
}

func indexSurvivors(reports []*Report) *survivors {
	s := &survivors{reports: map[meta.NodeID]*Report{}, replicas: map[meta.RangeID][]survivingReplica{}}
	var appliedCopies []*candidate
	for _, report := range reports {
		s.reports[report.NodeID], s.isRestored = report, s.isRestored || report.IsCopy
		for i := range report.Store.Replicas {
			inventory := &report.Store.Replicas[i]
			rangeID := inventory.Applied.Info.Descriptor.RangeID
			s.replicas[rangeID] = append(s.replicas[rangeID], survivingReplica{inventory, report.NodeID})
			appliedCopies = append(appliedCopies, &candidate{RangeCopy: inventory.Applied})
		}
	}
	s.applied = coverKeyspace(appliedCopies)
	return s
}

func compareLogs(a, b replica.EntryID) int {
	return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index))
}

// canWinElection reports whether the survivors would elect a replica with this descriptor and last entry.
// A voter that has not been created yet has acknowledged nothing, and so counts as an empty log.
func (s *survivors) canWinElection(descriptor *meta.Descriptor, lastEntry replica.EntryID) bool {
	return descriptor.HasQuorum(func(voter meta.Replica) bool {
		return !s.isLogLost(descriptor.RangeID, voter) &&
			!slices.ContainsFunc(s.replicas[descriptor.RangeID], func(other survivingReplica) bool {
				return other.ID == voter.ID && compareLogs(other.LastEntry, lastEntry) > 0
			})
	})
}

// isLogLost reports whether the node of voter is lost, or has destroyed that replica.
func (s *survivors) isLogLost(rangeID meta.RangeID, voter meta.Replica) bool {
	report := s.reports[voter.NodeID]
	return report == nil || report.Store.Destroyed[rangeID] >= voter.ID
}

// findCommittedEnd returns the end of the longest log with which a survivor could win an election, or zero. Committing it is
// what that leader would do, and keeps every acknowledged write. Any other log may end with entries that a lost leader
// has replaced, whose writes may have been refused since. In a restore, so may that log.
func (s *survivors) findCommittedEnd(rangeID meta.RangeID) (end replica.EntryID) {
	var elected replica.EntryID
	for _, r := range s.replicas[rangeID] {
		if compareLogs(r.LastEntry, elected) > 0 && s.canWinElection(r.Applied.Info.Descriptor, r.LastEntry) {
			elected = r.LastEntry
		}
	}
	if !s.isRestored {
		return elected
	}
	for _, r := range s.replicas[rangeID] {
		if r.LastEntry == elected {
			end = slices.MaxFunc([]replica.EntryID{end, s.findAcknowledgedEnd(r)}, compareLogs)
		}
	}
	return end
}

// isLogContradicted reports whether a survivor has applied a merge or a split of r's range that r's log lacks. Outdated replicas
// can still elect that log, and compareProgress could prefer its uncommitted descriptors, although the other range has later writes.
func (s *survivors) isLogContradicted(r *store.ReplicaInventory) bool {
	own, logged := r.Applied.Info.Descriptor, r.ListLogged()
	for i := findSegment(s.applied, own.Span.Start); i < len(s.applied) && s.applied[i].span.Overlaps(own.Span); i++ {
		other := s.applied[i].newest[0].Info.Descriptor
		if other.Version <= own.Version || slices.ContainsFunc(logged, func(c store.RangeCopy) bool { return c.Info.Descriptor.RangeID == other.RangeID }) {
			continue
		}
		if other.Supersedes(own) || slices.ContainsFunc(logged, func(c store.RangeCopy) bool {
			return c.Info.Descriptor.Span.Overlaps(other.Span) && c.Info.Descriptor.Version >= other.Version
		}) {
			return true
		}
	}
	return false
}

// listCandidates returns the copies of one node, and the entries that it must apply to have them.
func (s *survivors) listCandidates(report *Report) (candidates []*candidate, rebuild store.Rebuild) {
	var lastLogged []store.RangeCopy
	rebuild.LastIndexes = map[meta.RangeID]meta.LogIndex{}
	firstEntry := replica.EntryID{Index: replica.InitialIndex, Term: replica.InitialTerm}
	for i := range report.Store.Replicas {
		whole := &report.Store.Replicas[i]
		if isAbsorbed(whole, lastLogged) {
			continue
		}
		rangeID := whole.Applied.Info.Descriptor.RangeID
		r := truncateLog(whole, s.findCommittedEnd(rangeID))
		if r == nil || s.isLogContradicted(r) {
			candidates = append(candidates, &candidate{RangeCopy: whole.Applied, nodeID: report.NodeID, completeThrough: whole.Applied.Closed})
			continue
		}
		if r != whole {
			rebuild.LastIndexes[rangeID] = r.LastEntry.Index
		}
		if len(r.Logged) > 0 {
			rebuild.CommittedRanges = append(rebuild.CommittedRanges, rangeID)
		}
		lastLogged = r.Logged
		for j, logged := range r.ListLogged() {
			hasMajority := !s.isRestored && (j == 0 || s.canWinElection(logged.Info.Descriptor, firstEntry))
			isApplied := len(r.Logged) == 0 || j > 0 && len(s.replicas[logged.Info.Descriptor.RangeID]) > 0
			c := &candidate{RangeCopy: logged, nodeID: report.NodeID, hasMajority: hasMajority, hasUnappliedEntries: !isApplied}
			if c.completeThrough = logged.Closed; s.isRestored {
				c.completeThrough = r.Applied.Closed
			}
			candidates = append(candidates, c)
		}
	}
	return candidates, rebuild
}

// isAbsorbed reports whether r ends in a merge when the preceding replica of its node applies its log, and becomes logged.
func isAbsorbed(r *store.ReplicaInventory, logged []store.RangeCopy) bool {
	return slices.ContainsFunc(logged, func(c store.RangeCopy) bool { return c.Info.Descriptor.Supersedes(r.Applied.Info.Descriptor) })
}

// segment is an interval of keys whose newest copies are the same.
type segment struct {
	span meta.Span
	// newest holds identical copies, on different nodes. It is empty if no survivor has the keys.
	newest []*candidate
	// older holds the other copies, the newest first.
	older []*candidate
	// closed is the timestamp through which the newest copies have every write.
	closed hlc.Timestamp
	// completeThrough is the highest of the candidates.
	completeThrough hlc.Timestamp
	// decisions end the parts that are prepared in the newest copies.
	decisions []store.PartDecision
}

// coverKeyspace divides the keyspace into segments, in key order. A copy that has missed a split
// supplies only the keys for which no survivor has a newer one.
func coverKeyspace(candidates []*candidate) []segment {
	replicas, candidatesByReplica := make([]coverage.Replica, len(candidates)), map[*coverage.Replica]*candidate{}
	for i, c := range candidates {
		replicas[i], candidatesByReplica[&replicas[i]] = coverage.Replica{Span: c.getSpan(), Closed: c.Closed}, c
	}
	covered := coverage.Compute(meta.Span{}, replicas)
	var segments []segment
	for _, gap := range covered.Gaps {
		segments = append(segments, segment{span: gap})
	}
	for _, part := range covered.Segments {
		s := segment{span: part.Span, closed: part.GetClosed()}
		for _, r := range part.Replicas {
			s.addCopy(candidatesByReplica[r])
		}
		// Replicas that their range has replaced can elect a log that is no prefix of the range's.
		s.older = slices.DeleteFunc(s.older, func(c *candidate) bool { return c.hasUnappliedEntries })
		slices.SortStableFunc(s.older, func(a, b *candidate) int { return compareProgress(b, a) })
		segments = append(segments, s)
	}
	slices.SortFunc(segments, func(a, b segment) int { return bytes.Compare(a.span.Start, b.span.Start) })
	return segments
}

func (s *segment) addCopy(c *candidate) {
	s.completeThrough = max(s.completeThrough, c.completeThrough)
	if len(s.newest) > 0 && compareProgress(c, s.newest[0]) > 0 {
		s.older, s.newest = append(s.older, s.newest...), nil
	}
	if len(s.newest) == 0 || compareProgress(c, s.newest[0]) == 0 {
		s.newest = append(s.newest, c)
	} else {
		s.older = append(s.older, c)
	}
}

// needsRemovedVoter reports whether some range has no majority without a removed node.
// The system group removes a dead node according to the directory, which can lack a range's last promotion.
func needsRemovedVoter(reports []*Report) bool {
	view := findNewestView(reports)
	isInCluster := func(voter meta.Replica) bool {
		record, _ := view.GetNode(voter.NodeID)
		return record.Membership != meta.MembershipRemoved
	}
	return slices.ContainsFunc(indexSurvivors(reports).applied, func(s segment) bool {
		return len(s.newest) > 0 && !s.newest[0].Info.Descriptor.HasQuorum(isInCluster)
	})
}
