package mutation

var (
	briefClockStep   = inPackage("sim", "TestBriefStepOfAllClocksLeavesNoTrace")
	lastingClockStep = inPackage("sim", "TestLastingStepMovesTheClusterTimeAndHidesNothing")
	minorityOfClocks = inPackage("sim", "TestMinorityOfClocksNeverMovesTheClusterTime")
)

// clockMutations removes what keeps wall clocks from staleness, retention and availability.
var clockMutations = []Mutation{
	newMutation("Timestamps come from the wall clock", randomSeeds,
		newEdit("hlc/cluster_clock.go", "Reading{Time: state.getTime(now),", "Reading{Time: c.source.ReadWall(),")),
	newMutation("The cluster time follows a brief step of all wall clocks", briefClockStep,
		newEdit("liveness/wall_filter.go", "now.Sub(f.acceptedAt) >= f.delay", "true")),
	newMutation("The cluster time follows a majority of the clocks that the leader hears", minorityOfClocks,
		newEdit("liveness/timekeeper.go", "max(nodeCount, len(k.walls))/2 + 1", "min(nodeCount, len(k.walls))/2 + 1")),
	newMutation("A restarted cluster takes its time from the first clocks that it hears", inPackage("liveness", "TestTimekeeperStart"),
		newEdit("liveness/timekeeper.go", "2*agreeingCount <= nodeCount &&", "2*agreeingCount < 0 &&")),
	newMutation("The cluster time never steps to the wall clocks", randomSeeds,
		newEdit("liveness/timekeeper.go", "case now < k.stepAt:", "case now < hlc.Never:")),
	newMutation("The cluster time steps without notice", randomSeeds,
		newEdit("liveness/timekeeper.go", "k.stepAt, target = now.Add(k.ttl), present", "k.stepAt, target = now, present")),
	newMutation("The leader steps before the step is committed", inPackage("liveness", "TestTimekeeperStepsOnlyAfterACommit"),
		newEdit("liveness/timekeeper.go", "k.dueStep, target = lead, present", "k.stepAt = 0")),
	newMutation("A node that has missed a step measures staleness", lastingClockStep,
		newEdit("hlc/reading.go", " && staleness >= -r.Notice", "")),
	newMutation("A step hides in a slow round trip", inPackage("hlc", "TestSlowSampleConfirmsOnlyTheSameEra"),
		newEdit("hlc/cluster_clock.go", "sample.Era == next.era ||", "sample.Era != 0 ||")),
	newMutation("The cluster time stays ahead of the wall clocks", inPackage("sim", "TestClusterTimeSlewsBackToTheWallClocks"),
		newEdit("liveness/timekeeper.go", "max(lead, -elapsed/slewDivisor)", "max(lead, 0)")),
	newMutation("A restart on clocks that are set back hides the last writes", inPackage("sim", "TestRestartWithAllClocksSetBackHidesNoWrite"),
		newEdit("liveness/timekeeper.go", "k.floor.Add(2 * k.ttl)", "k.floor")),
	newMutation("A restarted leader prefers wall clocks to a running cluster time", inPackage("liveness", "TestTimekeeperStart"),
		newEdit("liveness/timekeeper.go", "case k.isPlausible(running):", "case running < 0:")),
	newMutation("A leader whose monotonic clock stood still sets the others back", inPackage("sim", "TestSuspendedLeaderCatchesUpWithTheOtherNodes"),
		newEdit("liveness/timekeeper.go", "case recent.Sub(present) > k.maxOffset:", "case recent < 0:")),
	newMutation("A step of the cluster time shortens the retention period", randomSeeds,
		newEdit("store/merges.go", "s.deps.Cluster.GetAgedTimestamp(s.config.Retention)", "hlc.ReadTime(s.deps.Time).Add(-s.config.Retention)")),
	newMutation("An idle client keeps a timestamp from before a step", Test{"client", "TestIdleClientMeasuresStalenessAfterAStep"},
		Edit{"client/clock.go", "\t\treturn errClockCorrected\n", "\t\treturn nil\n"}),
	newMutation("A gateway measures staleness on its unconfirmed clock", Test{"client", "TestGatewayWithoutTheClusterTimeHidesNoWrite"},
		Edit{"client/clock.go", "\t\treturn errClockUnconfirmed\n", "\t\treturn nil\n"}),
}
