package restartmodel

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

var (
	walkCount         = flag.Int("walks", 5000, "number of random walks per scenario")
	hasEarlyCampaigns = flag.Bool("early-campaigns", false, "let the scenarios with five nodes campaign between the reboots")
	maxStateCount     = flag.Int("states", 3_000_000, "number of states at which an exhaustive search fails")
)

var (
	allNodes    = newNodeSet(0, 1, 2, 3, 4)
	threeVoters = []configuration{{incoming: newNodeSet(0, 1, 2)}}
	fiveVoters  = []configuration{{incoming: allNodes}}
	// standbySwap promotes node 3 and demotes node 2.
	standbySwap = []configuration{threeVoters[0], {newNodeSet(0, 1, 3), newNodeSet(0, 1, 2)}, {incoming: newNodeSet(0, 1, 3)}}
	leaderSwap  = []configuration{threeVoters[0], {newNodeSet(1, 2, 3), newNodeSet(0, 1, 2)}, {incoming: newNodeSet(1, 2, 3)}}
	expansion   = []configuration{threeVoters[0], {incoming: newNodeSet(0, 1, 2, 3)}, fiveVoters[0]}
	contraction = []configuration{fiveVoters[0], {newNodeSet(0, 1, 2), allNodes}, threeVoters[0]}
)

// exhaustiveScenarios list the rules whose omission each must detect.
var exhaustiveScenarios = []struct {
	scenario
	rules []rule
}{
	{scenario{
		name: "three_voters", nodeCount: 3, configurations: threeVoters, hasLoggedExclusions: true,
		budget:     budget{campaigns: 1, writes: 1, reboots: 2, exclusions: 1, epochs: 1},
		candidates: allNodes, restored: allNodes, issuers: allNodes, subjects: allNodes,
	}, []rule{ruleIssuerExcludes, ruleOneEpoch, ruleOneProcess, ruleLogCounts, ruleExclusionSurvives}},
	{scenario{
		name: "terms", nodeCount: 3, configurations: threeVoters,
		budget:     budget{campaigns: 2, writes: 1, snapshots: 1, reboots: 1, exclusions: 1},
		candidates: allNodes, restored: newNodeSet(0, 1), issuers: allNodes, subjects: newNodeSet(0, 1),
	}, []rule{ruleTermCounts}},
	{scenario{
		name: "delayed_append", nodeCount: 3, configurations: threeVoters,
		budget:     budget{campaigns: 1, writes: 1, reboots: 2, exclusions: 1, delays: 1},
		candidates: allNodes, restored: allNodes, issuers: allNodes, subjects: newNodeSet(0),
	}, []rule{ruleEarlierMessageDropped, ruleStartupDrops}},
	{scenario{
		name: "standby_swap", nodeCount: 4, configurations: standbySwap,
		budget:     budget{campaigns: 2, reboots: 1, exclusions: 2},
		candidates: newNodeSet(0, 3), restored: newNodeSet(1), issuers: newNodeSet(0, 2), subjects: newNodeSet(1),
	}, []rule{ruleVersionKnown, ruleDirectQuorum}},
	{scenario{
		name: "swap_by_the_subject", nodeCount: 4, configurations: standbySwap,
		budget:     budget{campaigns: 2, reboots: 1, exclusions: 1},
		candidates: newNodeSet(1, 3), restored: newNodeSet(0), issuers: newNodeSet(1, 2), subjects: newNodeSet(0),
	}, []rule{ruleNoPendingChange}},
	{scenario{
		name: "five_voters", nodeCount: 5, configurations: fiveVoters, lagging: newNodeSet(3, 4), campaignsLast: true,
		budget:     budget{campaigns: 1, writes: 1, reboots: 2, exclusions: 2},
		candidates: newNodeSet(4), restored: newNodeSet(0, 1), issuers: newNodeSet(0, 2), subjects: newNodeSet(1),
	}, []rule{ruleIssuerChecked, ruleReportersChecked}},
	{scenario{
		name: "two_old_disks_of_five", nodeCount: 5, configurations: fiveVoters, lagging: newNodeSet(3, 4), campaignsLast: true, hasLoggedExclusions: true,
		budget:     budget{campaigns: 1, writes: 1, snapshots: 1, reboots: 2, exclusions: 1},
		candidates: newNodeSet(4), restored: newNodeSet(0, 1), issuers: newNodeSet(1, 2), subjects: newNodeSet(1, 2),
	}, []rule{ruleProvisionalAwaited, ruleBoundsRelayed, ruleFinalAnswerKept}},
	{scenario{
		name: "removal_of_the_leader", nodeCount: 4, configurations: leaderSwap, lagging: newNodeSet(1), campaignsLast: true,
		hasDirectory: true, hasLoggedExclusions: true,
		budget:     budget{campaigns: 1, snapshots: 1, reboots: 1, exclusions: 1},
		candidates: newNodeSet(1), restored: newNodeSet(2), issuers: newNodeSet(2, 3), subjects: newNodeSet(2, 3),
	}, []rule{ruleRemovalVoidsAnswers, ruleRemovalVoidsExclusions, ruleRemovalVoidsCertificates}},
	{scenario{
		name: "two_old_disks_in_a_swap", nodeCount: 4, configurations: leaderSwap, lagging: newNodeSet(1), campaignsLast: true,
		hasDirectory: true, hasLearnerPass: true,
		budget:     budget{campaigns: 1, reboots: 2, exclusions: 1},
		candidates: newNodeSet(1), restored: newNodeSet(0, 2), issuers: newNodeSet(3), subjects: newNodeSet(2),
	}, []rule{ruleFormerVotersCount, ruleLearnerAwaitsChecks}},
	{scenario{
		name: "unlisted_swap", nodeCount: 4, configurations: standbySwap, lagging: newNodeSet(1), campaignsLast: true,
		hasLoggedExclusions: true, hasLearnerPass: true, hasListedLearners: true,
		budget:     budget{campaigns: 1, writes: 1, snapshots: 1, reboots: 2, exclusions: 1},
		candidates: newNodeSet(1), restored: newNodeSet(0, 2), issuers: newNodeSet(2, 3), subjects: newNodeSet(2, 3),
	}, []rule{ruleLearnersAsked, ruleLearnersCount}},
	{scenario{
		name: "expansion", nodeCount: 5, configurations: expansion, campaignsLast: true,
		budget:     budget{campaigns: 1, reboots: 1, exclusions: 1},
		candidates: newNodeSet(2, 3), restored: newNodeSet(1), issuers: newNodeSet(0), subjects: newNodeSet(1),
	}, nil},
}

func TestExhaustiveSearchFindsNoViolation(t *testing.T) {
	testkit.SkipIfShort(t)
	for _, sc := range exhaustiveScenarios {
		t.Run(sc.name, func(t *testing.T) {
			t.Parallel()
			sc.campaignsLast = sc.campaignsLast && !*hasEarlyCampaigns
			requireNoViolation(t, newModel(sc.scenario, ruleNone).exploreAllStates(*maxStateCount))
		})
	}
}

func TestExhaustiveSearchNeedsEveryRule(t *testing.T) {
	testkit.SkipIfShort(t)
	for _, sc := range exhaustiveScenarios {
		for _, omitted := range sc.rules {
			t.Run(string(omitted), func(t *testing.T) {
				t.Parallel()
				r := newModel(sc.scenario, omitted).exploreAllStates(*maxStateCount)
				if t.Logf("%d states: %v: %v", r.stateCount, r.violation, r.trace); r.violation == violationNone {
					t.Errorf("omitting rule %q caused no violation in scenario %s, expected one", omitted, sc.name)
				}
			})
		}
	}
}

// twoOldDisksInASwap lets the leader and the outgoing voter lose an entry that the incoming one keeps.
var twoOldDisksInASwap = scenario{
	nodeCount: 4, configurations: standbySwap, lagging: newNodeSet(1), campaignsLast: true,
	budget:     budget{campaigns: 1, reboots: 2},
	candidates: newNodeSet(1), restored: newNodeSet(0, 2),
}

func requireKnownLoss(t *testing.T, sc scenario, omitted rule) {
	t.Helper()
	var violation error
	if r := newModel(sc, omitted).exploreAllStates(*maxStateCount); r.violation != violationNone {
		violation = fmt.Errorf("%v: %v", r.violation, r.trace)
	}
	testkit.RequireKnownIssue(t, violation)
}

// Before cluster version 9, a range's answers have no status.
func TestKnownIssueOldDisksLoseAnEntryInASwapBeforeVersion9(t *testing.T) {
	sc := twoOldDisksInASwap
	sc.hasDirectory = true
	requireKnownLoss(t, sc, ruleProvisionalAwaited)
}

// The system group has no directory that could name the keeper.
func TestKnownIssueOldSystemVotersFromBeforeASwapLoseAnEntry(t *testing.T) {
	requireKnownLoss(t, twoOldDisksInASwap, ruleNone)
}

// Every node may take every action in these walks.
func TestRandomWalksFindNoViolation(t *testing.T) {
	testkit.SkipIfShort(t)
	for name, configurations := range map[string][]configuration{
		"three_voters": threeVoters, "five_voters": fiveVoters, "standby_swap": standbySwap, "expansion": expansion, "contraction": contraction,
		"leader_swap": leaderSwap,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes := slices.MaxFunc(configurations, func(a, b configuration) int { return int(a.getVoters()) - int(b.getVoters()) }).getVoters()
			sc := scenario{
				nodeCount: nodes.countNodes(), configurations: configurations, hasDirectory: true, hasLoggedExclusions: true, hasLearnerPass: true,
				budget:     budget{campaigns: 5, writes: 2, snapshots: 4, reboots: 5, exclusions: 8, epochs: 2, delays: 2},
				candidates: allNodes, rebooted: allNodes, restored: allNodes, issuers: allNodes, subjects: allNodes,
			}
			if requireNoViolation(t, newModel(sc, ruleNone).runRandomWalks(*walkCount)); configurations[0].getVoters() != nodes {
				sc.hasDirectory, sc.hasListedLearners = false, true
				requireNoViolation(t, newModel(sc, ruleNone).runRandomWalks(*walkCount))
			}
		})
	}
}

func requireNoViolation(t *testing.T, r result) {
	t.Helper()
	t.Logf("%d states, %d checks passed with certificates", r.stateCount, r.certifiedPassCount)
	switch {
	case r.violation != violationNone:
		t.Errorf("violation %q, expected none; trace: %v", r.violation, r.trace)
	case r.stateCount == *maxStateCount:
		t.Errorf("the search stopped after %d states, expected fewer", r.stateCount)
	case r.certifiedPassCount == 0:
		t.Error("no check passed with certificates, expected at least one")
	}
}
