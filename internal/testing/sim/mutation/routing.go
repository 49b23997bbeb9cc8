package mutation

var (
	oneDegradedNode = inPackage("testing/sim", "TestOneDegradedNodeCostsAReaderOneRoundTrip")
	boundedOutage   = inPackage("kv/router", "TestOutageCostsBoundedRetriesAndNoGoroutines")
)

// routingMutations removes what keeps a degraded node from a client's reads, and what keeps the client from adding to a failure.
var routingMutations = []Mutation{
	newMutation("Routing: a slow node gets no window", oneDegradedNode,
		newEdit("kv/routepolicy/node.go", "isSlow := observed.lateCount*lateRatio > observed.onTimeCount", "isSlow := false")),
	newMutation("Routing: a read counts as late only once it is answered", inPackage("testing/sim", "TestReadsLeaveAnUnresponsiveNodeWithinTheDetour"),
		newEdit("kv/routepolicy/meter.go", "!attempt.isLate && m.GetAge(*attempt, now) > m.lateAge", "false")),
	newMutation("Routing: a slow node's own latency postpones its hedges", oneDegradedNode,
		newEdit("kv/routepolicy/node.go", "case n.unloadedLatency < lateAge:", "case true:")),
	newMutation("Routing: a node that was slow from the start seems distant", inPackage("testing/sim", "TestReadsLeaveANodeThatWasSlowFromTheStart"),
		newEdit("kv/routepolicy/node.go", "roundTrip = min(roundTrip, time.Duration(shared.localRoundTrip.Load()))", "")),
	newMutation("Routing: a window never grows", oneDegradedNode,
		newEdit("kv/routepolicy/node.go", "case window == 0 || observed.onTimeCount == 0:", "case true:")),
	newMutation("Routing: a window doubles in spite of a queue", inPackage("testing/sim", "TestSaturatedNodeGetsWhatItServesWithFewHedges"),
		newEdit("kv/routepolicy/node.go", "case hasQueue:", "case hasQueue && false:")),
	newMutation("Routing: a window stands still above the latency without load", inPackage("testing/sim", "TestWindowGrowsAlthoughItsNodeHasBecomeSlower"),
		newEdit("kv/routepolicy/node.go", "window*9/8+1", "window")),
	newMutation("Routing: the hedge delay ignores a node's latency", inPackage("testing/sim", "TestSteadilySlowNodeKeepsItsReadsWithoutHedges"),
		newEdit("kv/routepolicy/node.go", "max(hedgeAge, n.mean+4*n.deviation)", "hedgeAge")),
	newMutation("Routing: a node that is back gets all its reads at once", inPackage("testing/sim", "TestReturningNodeGetsItsReadsGradually"),
		newEdit("kv/routepolicy/node.go", "n.setWindowLocked(1, now)", "")),
	newMutation("Routing: reads are hedged to nodes without capacity", inPackage("testing/sim", "TestHedgesDoNotWorsenAnOverload"),
		newEdit("kv/routepolicy/node.go", "return cost < fullCost", "return true")),
	newMutation("Routing: the client's own delay is blamed on the nodes", inPackage("testing/sim", "TestCongestedClientStaysLocalWithoutHedges"),
		newEdit("kv/routepolicy/congestion.go", "delays.nodeCount < minSampledNodeCount", "true")),
	newMutation("Routing: a congested client's reads leave their region", inPackage("testing/sim", "TestReadsStayLocalWhileAllNodesStall"),
		newEdit("kv/routepolicy/node.go", "(distance.Bias == 0 || !shared.isDelayEverywhere())", "shared != nil")),
	newMutation("Routing: hedges have no budget", inPackage("testing/sim", "TestBudgetBoundsHedgesThatNeverWin"),
		newEdit("kv/routepolicy/budget.go", "return b.trySpend(0, now)", "return true")),
	newMutation("Routing: retries have no budget", boundedOutage,
		newEdit("kv/router/waiting_calls.go", "w.client.budget.TryRetry(now)", "true")),
	newMutation("Routing: each call that waits for the directory has a goroutine", boundedOutage,
		newEdit("kv/router/waiting_calls.go", "w.fetcherCount < maxFetchCount", "true")),
	newMutation("Routing: the client hedges no read", inPackage("kv/router", "TestEveryKindOfLateReadIsHedged"),
		newEdit("kv/router/hedge.go", "if r.isAbandoned() ||", "if true ||")),
	newMutation("Routing: a hedge leaves its read's route", inPackage("kv/router", "TestHedgeStaysWithinTheRoute"),
		newEdit("kv/router/routing.go", "c.route != RouteNearestOnly || !isRemote(candidate)", "true")),
	newMutation("Routing: a hedge drops the late attempt", inPackage("kv/router", "TestFirstAttemptOutlastsAPauseOfEveryNode"),
		newEdit("kv/router/hedge.go", "a.race.endLateAttempt(frame.Kind != dataprotocol.KindError)", "a.race.endLateAttempt(false)")),
	newMutation("Routing: an overloaded leaseholder fails a read that a follower will serve", inPackage("kv/router", "TestReadWaitsForAFollowerWhileTheLeaseholderIsOverloaded"),
		newEdit("kv/router/call.go", "return c.lastError != nil && c.lastError.Code == meta.CodeNotClosed", "return false")),
	newMutation("Routing: reads behind a slow write make their node seem slow", inPackage("kv/router", "TestReadsThatWaitForTheirTimestampDriveNoOthersAway"),
		newEdit("kv/router/read_call.go", " && !r.expectsClosed()", "")),
	newMutation("Routing: a cold node keeps its reads", inPackage("kv/router", "TestColdNodeIsAskedLast"),
		newEdit("kv/router/node.go", "n.policy.RecordCold(now)", "")),
	newMutation("Routing: a lagging replica is replaced by a distant leaseholder", inPackage("kv/router", "TestLaggingReplicaIsReplacedByTheNextNearest"),
		newEdit("kv/router/routing.go", "if c.isLikelyClosed {", "if false {")),
}
