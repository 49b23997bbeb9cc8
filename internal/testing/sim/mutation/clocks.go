package mutation

var (
	briefClockStep   = inPackage("testing/sim", "TestBriefStepOfAllClocksLeavesNoTrace")
	lastingClockStep = inPackage("testing/sim", "TestLastingStepMovesTheClusterTimeAndHidesNothing")
	minorityOfClocks = inPackage("testing/sim", "TestMinorityOfClocksNeverMovesTheClusterTime")
)

// clockMutations removes what keeps wall clocks from staleness, retention and availability.
var clockMutations = []Mutation{
	newMutation("Timestamps come from the wall clock", randomSeeds,
		newEdit("base/hlc/cluster_clock.go", "Reading{Time: state.getTime(now),", "Reading{Time: c.source.ReadWall(),")),
	newMutation("The cluster time follows a brief step of all wall clocks", briefClockStep,
		newEdit("cluster/liveness/wall_filter.go", "now.Sub(f.acceptedAt) >= f.delay", "true")),
	newMutation("The cluster time follows a majority of the clocks that the leader hears", minorityOfClocks,
		newEdit("cluster/liveness/timekeeper.go", "max(nodeCount, len(k.walls))/2 + 1", "min(nodeCount, len(k.walls))/2 + 1")),
	newMutation("A restarted cluster takes its time from the first clocks that it hears", inPackage("cluster/liveness", "TestTimekeeperStart"),
		newEdit("cluster/liveness/timekeeper.go", " || 2*agreeingCount <= nodeCount) &&", " || 2*agreeingCount < 0) &&")),
	newMutation("A restart on fast clocks steps the time within a cut-off node's notice", inPackage("testing/sim", "TestRestartOnFastClocksWaitsForTheNoticeOfACutOffNode"),
		newEdit("cluster/liveness/timekeeper.go", "len(k.walls) < nodeCount ||", "false ||")),
	newMutation("A leader that has missed a small step sets the time back", inPackage("cluster/liveness", "TestLeaderDoesNotContinueATimeThatMayHaveMissedAStep"),
		newEdit("cluster/liveness/timekeeper.go", "return steadyUntil >= k.floor", "return true")),
	newMutation("A slow first sample confirms a clock that is far behind", inPackage("base/hlc", "TestSlowFirstSampleConfirmsNoClockThatIsFarBehind"),
		newEdit("base/hlc/cluster_clock.go", "roundTrip-c.getOneWayDelayLocked()", "roundTrip-c.shortestRoundTrip/2")),
	newMutation("A delayed report sets a new leader's time back", inPackage("cluster/liveness", "TestDelayedReportDoesNotSetTheLeaderBack"),
		newEdit("cluster/liveness/timekeeper.go", "start = max(start, own.Time)", "")),
	newMutation("A restarted leader starts at a delayed report", inPackage("cluster/liveness", "TestTimekeeperStart"),
		newEdit("cluster/liveness/timekeeper.go", "< k.ttl/3 {", "< 0 {")),
	newMutation("A suspended node sets a client's clock back", inPackage("base/hlc", "TestClientFollowsAnEarlierTimeOnlyAfterItsNoticeIsRenewed"),
		newEdit("base/hlc/cluster_clock.go", " || c.isFromStoppedClock(sample, latest, now)", "")),
	newMutation("A restarted node with a slow clock ignores its closed timestamps", inPackage("testing/sim", "TestRestartedNodeCountsItsUptimeFromItsClosedTimestamps"),
		newEdit("server/node/node.go", "clock.RaiseSavedTime(closed)", "")),
	newMutation("The cluster time never steps to the wall clocks", randomSeeds,
		newEdit("cluster/liveness/timekeeper.go", "case now < k.stepAt:", "case now < hlc.Never:")),
	newMutation("The cluster time steps without notice", randomSeeds,
		newEdit("cluster/liveness/timekeeper.go", "k.stepAt, target = now.Add(k.ttl), present", "k.stepAt, target = now, present")),
	newMutation("The leader steps before the step is committed", inPackage("cluster/liveness", "TestTimekeeperStepsOnlyAfterACommit"),
		newEdit("cluster/liveness/timekeeper.go", "k.dueStep, target = lead, present", "k.stepAt = 0")),
	newMutation("A node that has missed a step measures staleness", lastingClockStep,
		newEdit("base/hlc/reading.go", " && staleness >= -r.Notice", "")),
	newMutation("A step hides in a slow round trip", inPackage("base/hlc", "TestSlowSampleConfirmsOnlyTheSameEra"),
		newEdit("base/hlc/cluster_clock.go", "sample.Era == next.era ||", "sample.Era != 0 ||")),
	newMutation("The cluster time stays ahead of the wall clocks", inPackage("testing/sim", "TestClusterTimeSlewsBackToTheWallClocks"),
		newEdit("cluster/liveness/timekeeper.go", "max(lead, -elapsed/slewDivisor)", "max(lead, 0)")),
	newMutation("A restart on clocks that are set back hides the last writes", inPackage("testing/sim", "TestRestartWithAllClocksSetBackHidesNoWrite"),
		newEdit("cluster/liveness/timekeeper.go", "k.floor.Add(2*k.ttl)", "k.floor")),
	newMutation("A restarted leader prefers wall clocks to a running cluster time", inPackage("cluster/liveness", "TestTimekeeperStart"),
		newEdit("cluster/liveness/timekeeper.go", "case k.isPlausible(times.steady):", "case false:")),
	newMutation("A leader whose monotonic clock stood still sets the others back", inPackage("testing/sim", "TestSuspendedLeaderCatchesUpWithTheOtherNodes"),
		newEdit("cluster/liveness/timekeeper.go", "case times.recent.Sub(present) > k.maxOffset:", "case false:")),
	newMutation("A step of the cluster time shortens the retention period", randomSeeds,
		newEdit("kv/store/merges.go", "mg.deps.Cluster.GetAgedTimestamp(mg.config.Retention)", "hlc.ReadTime(mg.deps.Time).Add(-mg.config.Retention)")),
	newMutation("An idle client keeps a timestamp from before a step", inPackage("kv/router", "TestIdleClientMeasuresStalenessAfterAStep"),
		newEdit("kv/router/clock.go", "\t\treturn errClockCorrected\n", "\t\treturn nil\n")),
	newMutation("A gateway measures staleness on its unconfirmed clock", inPackage("kv/router", "TestGatewayWithoutTheClusterTimeHidesNoWrite"),
		newEdit("kv/router/clock.go", "\t\treturn errClockUnconfirmed\n", "\t\treturn nil\n")),
}
