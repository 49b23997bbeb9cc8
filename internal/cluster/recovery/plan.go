package recovery

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/clustertime"
	"github.com/tidemark-db/tidemark/internal/cluster/collection"
	"github.com/tidemark-db/tidemark/internal/cluster/placement"
	"github.com/tidemark-db/tidemark/internal/cluster/settings"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/kv/store"
)

// sequenceMargin exceeds the number of changes that lost nodes can have made to a descriptor, a lease, an epoch or
// the node records without a survivor's knowledge. Clients may have cached those, and accept only higher numbers.
const sequenceMargin = 1 << 20

// Plan is the start of a new generation.
type Plan struct {
	Generation meta.ClusterGeneration
	// NewClusterID is empty if the cluster keeps its ID.
	NewClusterID string
	// Survivors and LostNodes are in ascending order.
	Survivors, LostNodes []meta.NodeID
	// PromotedRegions are the read-only regions with a survivor that become ordinary ones, in ascending order.
	PromotedRegions []meta.Region
	// Ranges covers the keyspace, in key order.
	Ranges []PlannedRange
	// CompleteThrough is the timestamp through which every range that is not empty has all its writes.
	// It is zero if all are empty.
	CompleteThrough hlc.Timestamp
	// WriteLowerBound is below every write of the new generation.
	WriteLowerBound hlc.Timestamp
	// UnconfirmedStep is the step of the cluster time if it needs an operator's confirmation, and otherwise zero.
	UnconfirmedStep time.Duration
	Outcome         *Outcome
	Transactions    TransactionLosses

	nodePlans map[meta.NodeID]*NodePlan
}

// PlannedRange is a range of the new generation.
type PlannedRange struct {
	store.RebuiltRange
	// HasMajority means that the range keeps every committed write, also above Closed.
	HasMajority bool
	// CompleteThrough is the timestamp through which the range has all its writes.
	CompleteThrough hlc.Timestamp
}

// NodePlan is one survivor's part of a Plan.
type NodePlan struct {
	Generation   meta.ClusterGeneration
	NewClusterID string
	NodeID       meta.NodeID
	View         *system.View
	Store        store.Rebuild
	// System is nil except on the system group's voters.
	System *system.Rebuild
	// Outcome is nil in a plan that an earlier release has staged.
	Outcome *Outcome
}

// ListEmptyRanges returns the ranges of which no replica has survived.
func (p *Plan) ListEmptyRanges() (ranges []PlannedRange) {
	for _, planned := range p.Ranges {
		if planned.IsEmpty {
			ranges = append(ranges, planned)
		}
	}
	return ranges
}

// planner holds what the steps of makePlan share.
type planner struct {
	*Plan
	reports []*Report
	// firstSequence is the first descriptor generation, lease sequence, epoch and view version.
	firstSequence uint64
	nextRangeID   meta.RangeID
	leaseCounts   map[meta.NodeID]int
}

// makePlan treats every node without a report as lost. reports is not empty, of one generation, and in ascending order of node ID.
func makePlan(reports []*Report, minWriteLowerBound hlc.Timestamp) *Plan {
	p := planner{Plan: &Plan{WriteLowerBound: minWriteLowerBound, nodePlans: map[meta.NodeID]*NodePlan{}}, reports: reports, leaseCounts: map[meta.NodeID]int{}}
	formerView := findNewestView(reports)
	if isClone(reports) {
		p.NewClusterID = meta.NewClusterID()
	}
	p.chooseLowerBounds(formerView)
	p.UnconfirmedStep = p.measureUnconfirmedStep(formerView)
	indexed := indexSurvivors(reports)
	view := p.planView(formerView, indexed.reports)
	var candidates []*candidate
	for _, report := range reports {
		copies, rebuild := indexed.listCandidates(report)
		rebuild.WriteLowerBound = p.WriteLowerBound
		candidates = append(candidates, copies...)
		p.Survivors = append(p.Survivors, report.NodeID)
		p.nodePlans[report.NodeID] = &NodePlan{
			Generation: p.Generation, NewClusterID: p.NewClusterID, NodeID: report.NodeID, View: view, Store: rebuild,
		}
	}
	segments := coverKeyspace(candidates)
	p.Transactions = decideTransactions(segments, indexed.findLossTime(formerView))
	for _, s := range segments {
		p.planRange(s)
	}
	systemGroup := p.planSystemGroup(view)
	for _, nodeID := range view.ListMembers() {
		p.nodePlans[nodeID].System = systemGroup
	}
	p.Outcome = p.buildOutcome(findUnreportedOutcome(reports))
	for _, nodeID := range p.Survivors {
		p.nodePlans[nodeID].Outcome = p.Outcome
	}
	return p.Plan
}

// chooseLowerBounds puts the new generation's counters and timestamps above all that the survivors know. The lost nodes
// have stopped, so the present bounds their unknown expirations. The median keeps one wrong wall clock from stopping writes.
func (p *planner) chooseLowerBounds(view *system.View) {
	highestSequence, highestRangeID := uint64(view.Version), meta.RangeID(0)
	for _, record := range view.Nodes {
		highestSequence, p.WriteLowerBound = max(highestSequence, uint64(record.Epoch)), max(p.WriteLowerBound, record.EndedExpiration)
	}
	var maxExpirations []hlc.Timestamp
	for _, report := range p.reports {
		p.WriteLowerBound = max(p.WriteLowerBound, report.Store.HighestTimestamp, report.Member.HighestExpiration)
		if maxExpirations = append(maxExpirations, report.MaxExpiration); report.HasClusterTime {
			p.WriteLowerBound = max(p.WriteLowerBound, report.MaxExpiration)
		}
		highestRangeID = max(highestRangeID, report.Member.NextRangeID)
		for _, r := range report.Store.Replicas {
			for _, logged := range r.ListLogged() {
				highestSequence = max(highestSequence, uint64(logged.Info.Descriptor.Version), uint64(logged.Info.LeaseSequence))
				highestRangeID = max(highestRangeID, logged.Info.Descriptor.RangeID)
			}
		}
	}
	slices.Sort(maxExpirations)
	p.WriteLowerBound = max(p.WriteLowerBound, maxExpirations[(len(maxExpirations)-1)/2])
	p.Generation = chooseGeneration(p.reports, p.WriteLowerBound)
	// Clients may have cached the sequence numbers of generations that the survivors have missed.
	p.firstSequence, p.nextRangeID = max(highestSequence+sequenceMargin, uint64(p.Generation)*sequenceMargin), highestRangeID+1
}

// getTimeStep follows chooseLowerBounds.
func (p *planner) getTimeStep() collection.RecoveryStep {
	step := collection.RecoveryStep{To: p.WriteLowerBound}
	for _, report := range p.reports {
		step.From, step.LastExpiry = max(step.From, report.Store.HighestTimestamp), max(step.LastExpiry, report.Store.LastExpiry)
	}
	return step
}

// measureUnconfirmedStep counts only the part of the step for which no survivor's monotonic clock vouches.
func (p *planner) measureUnconfirmedStep(view *system.View) time.Duration {
	step := p.getTimeStep()
	for _, report := range p.reports {
		step.From = max(step.From, report.Member.HighestExpiration)
		if report.HasClusterTime {
			step.From = max(step.From, report.MaxExpiration)
		}
	}
	if lead := step.To.Sub(step.From); step.NeedsHold() && lead > clustertime.GetStepBudget(view.Settings[settings.Retention]) {
		return lead
	}
	return 0
}

// planView removes the lost nodes, ends every epoch, and chooses the system group's voters.
func (p *planner) planView(former *system.View, reports map[meta.NodeID]*Report) *system.View {
	view := &system.View{Version: system.ViewVersion(p.firstSequence), Nodes: slices.Clone(former.Nodes), HistoryHold: former.HistoryHold, Settings: former.Settings}
	if step := p.getTimeStep(); step.NeedsHold() {
		view.HistoryHold = min(view.HistoryHold, step.From) // Every survivor stores the view, so the hold outlasts a loss of all members.
	}
	for i := range view.Nodes {
		record := &view.Nodes[i]
		record.Epoch, record.IsLive, record.EndedExpiration = meta.Epoch(p.firstSequence), false, p.WriteLowerBound
		record.IsRevoked = false
		if report := reports[record.ID]; report != nil {
			record.Membership, record.Address, record.HTTPAddress = meta.MembershipActive, report.Self.Address, report.Self.HTTPAddress
		} else if record.Membership != meta.MembershipRemoved {
			record.Membership, p.LostNodes = meta.MembershipRemoved, append(p.LostNodes, record.ID)
		}
	}
	// Writes need three voters, so read-only regions become ordinary ones unless three other nodes have survived.
	votingNodes := slices.DeleteFunc(slices.Clone(view.Nodes), func(record meta.NodeRecord) bool { return record.IsReadOnly || reports[record.ID] == nil })
	for i := range view.Nodes {
		if record := &view.Nodes[i]; record.IsReadOnly && len(votingNodes) < meta.MinRedundantVoterCount {
			if record.IsReadOnly = false; reports[record.ID] != nil {
				p.PromotedRegions = append(p.PromotedRegions, record.Region)
			}
		}
	}
	p.PromotedRegions = slices.Compact(slices.Sorted(slices.Values(p.PromotedRegions)))
	voters := chooseSystemVoters(view.Nodes)
	for i := range view.Nodes {
		view.Nodes[i].IsSystemMember = slices.Contains(voters, view.Nodes[i].ID)
	}
	return view
}

// chooseSystemVoters returns the voters that the group would grow to, which it could not do while one of them has failed.
// Two survivors start with one voter, because a second tolerates no failure.
func chooseSystemVoters(records []meta.NodeRecord) []meta.NodeID {
	nodes := make([]placement.Node, len(records))
	for i, record := range records {
		record.IsLive = record.Membership == meta.MembershipActive
		nodes[i].Record = record
	}
	voters := placement.ChooseSystemMembers(nodes, nil)
	if len(voters) < placement.MinSystemVoterCount {
		return voters[:1]
	}
	return voters
}

// planRange makes a range of s, whose voters are the nodes with its newest copy. Two older copies could outvote
// the newest, so they become learners. They are all that remains if a voter is lost before they have caught up.
func (p *planner) planRange(s segment) {
	descriptor := &meta.Descriptor{Version: meta.DescriptorVersion(p.firstSequence), Span: s.span}
	planned := PlannedRange{RebuiltRange: store.RebuiltRange{Closed: s.closed, IsEmpty: len(s.newest) == 0, Decisions: s.decisions}}
	planned.CompleteThrough = s.getCompleteThrough()
	var voters []meta.NodeID
	for _, c := range p.chooseVoters(s.newest) {
		voters, planned.HasMajority = append(voters, c.nodeID), planned.HasMajority || c.hasMajority
		if bytes.Equal(c.getSpan().Start, s.span.Start) {
			descriptor.RangeID = c.Info.Descriptor.RangeID
		}
	}
	if planned.IsEmpty {
		voters = []meta.NodeID{p.chooseLeaseholder(p.Survivors)}
	} else if p.CompleteThrough == 0 || planned.CompleteThrough < p.CompleteThrough {
		p.CompleteThrough = planned.CompleteThrough
	}
	if descriptor.RangeID == 0 {
		descriptor.RangeID, p.nextRangeID = p.nextRangeID, p.nextRangeID+1
	}
	for i, nodeID := range voters {
		descriptor.Replicas = append(descriptor.Replicas, meta.Replica{NodeID: nodeID, ID: meta.ReplicaID(i + 1)})
	}
	learners := s.older[:min(len(s.older), placement.VoterCount-len(voters))]
	for _, c := range learners {
		descriptor.Replicas = append(descriptor.Replicas, meta.Replica{NodeID: c.nodeID, ID: meta.ReplicaID(len(descriptor.Replicas) + 1), Role: meta.RoleLearner})
	}
	descriptor.NextReplicaID, planned.OlderCopyCount = meta.ReplicaID(len(descriptor.Replicas)+1), len(learners)
	planned.Info = meta.RangeInfo{Descriptor: descriptor, Leaseholder: p.chooseLeaseholder(voters), LeaseSequence: meta.LeaseSequence(p.firstSequence)}
	p.leaseCounts[planned.Info.Leaseholder]++
	p.Ranges = append(p.Ranges, planned)
	for _, nodeID := range voters {
		rebuild := &p.nodePlans[nodeID].Store
		rebuild.Ranges = append(rebuild.Ranges, planned.RebuiltRange)
	}
	for i, c := range learners {
		rebuild := &p.nodePlans[c.nodeID].Store
		rebuild.Ranges = append(rebuild.Ranges, store.RebuiltRange{Info: planned.Info, Closed: c.Closed, OlderCopyCount: len(learners) - 1 - i})
	}
}

// chooseVoters returns up to placement.VoterCount of the identical copies, in as many regions as possible.
func (p *planner) chooseVoters(copies []*candidate) []*candidate {
	if len(copies) <= placement.VoterCount {
		return copies
	}
	var firstCopies, furtherCopies []*candidate
	hasCopy := map[meta.Region]bool{}
	for _, c := range copies {
		if record, _ := p.nodePlans[c.nodeID].View.GetNode(c.nodeID); hasCopy[record.Region] || record.IsReadOnly {
			furtherCopies = append(furtherCopies, c)
		} else {
			firstCopies, hasCopy[record.Region] = append(firstCopies, c), true
		}
	}
	return append(firstCopies, furtherCopies...)[:placement.VoterCount]
}

func (p *planner) chooseLeaseholder(nodeIDs []meta.NodeID) meta.NodeID {
	return slices.MinFunc(nodeIDs, func(a, b meta.NodeID) int { return cmp.Compare(p.leaseCounts[a], p.leaseCounts[b]) })
}

// planSystemGroup needs no former member. If there is one, the newest supplies the settings.
func (p *planner) planSystemGroup(view *system.View) *system.Rebuild {
	newest := slices.MaxFunc(p.reports, func(a, b *Report) int { return cmp.Compare(a.Member.AppliedIndex, b.Member.AppliedIndex) })
	rebuild := &system.Rebuild{
		ClusterID: cmp.Or(p.NewClusterID, newest.ClusterID), View: view, StoreIDs: map[meta.NodeID]system.StoreID{},
		NextRangeID: p.nextRangeID, EncodedCore: newest.Member.EncodedCore, MaxThreshold: 1, TimeStep: p.getTimeStep(),
	}
	for _, report := range p.reports {
		rebuild.StoreIDs[report.NodeID] = report.Self.StoreID
		rebuild.Holds = append(rebuild.Holds, report.Member.Holds...)
		rebuild.MaxThreshold = max(rebuild.MaxThreshold, report.Store.HighestThreshold)
	}
	rebuild.Holds = rebuild.TimeStep.AddViewHold(rebuild.Holds, view.HistoryHold)
	// All voters must build the same state, and an earlier release neither reports its flags nor takes them from a plan.
	if !slices.ContainsFunc(p.reports, func(report *Report) bool { return report.FlagSettings == settings.Values{} }) {
		rebuild.FlagSettings = map[meta.NodeID]settings.Values{}
		for _, report := range p.reports {
			rebuild.FlagSettings[report.NodeID] = report.FlagSettings
		}
	}
	for _, planned := range p.Ranges {
		if rebuild.Ranges = append(rebuild.Ranges, planned.Info); planned.IsEmpty {
			rebuild.MaxThreshold = max(rebuild.MaxThreshold, p.WriteLowerBound) // An empty range has no history.
		}
	}
	return rebuild
}
