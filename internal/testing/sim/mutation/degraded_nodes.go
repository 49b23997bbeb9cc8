package mutation

var (
	leasesLeaveOnce = inPackage("testing/sim", "TestLeasesLeaveADegradedNodeOnceAndReturnOnce")
	leasesStay      = inPackage("testing/sim", "TestLeasesStayWhenAllNodesAreSlow")
)

// degradedNodeMutations removes what moves leases and replicas off a slow or full node, and what keeps them from oscillating.
var degradedNodeMutations = []Mutation{
	newMutation("A degraded node keeps its leases", leasesLeaveOnce,
		newEdit("kv/store/transfer.go", "!mustShedAll && !ls.health.detector.IsImpaired() ||", "!mustShedAll ||")),
	newMutation("Most nodes can be degraded together", leasesStay,
		newEdit("kv/peerhealth/degradation_detector.go", "2*healthyCount > len(peers)+1", "healthyCount >= 0")),
	newMutation("A degraded node ends writes as overloaded", inPackage("testing/sim", "TestNodeThatAloneIsBehindRefusesWritesAsUnavailable"),
		newEdit("kv/store/degradation.go", "!h.isSuspect.Load()", "true")),
	newMutation("A degraded predecessor is asked only on its Raft connection", inPackage("testing/sim", "TestFollowersTakeOverAStalledHandover"),
		newEdit("kv/peerhealth/peer.go", " || p.HasDegradedNetwork()", "")),
	newMutation("Late heartbeats extend an awaited epoch", inPackage("cluster/system/member", "TestDelayedHeartbeatsExtendOnlyAnEpochThatIsNotAwaited"),
		newEdit("cluster/system/leader/awaited_epochs.go", "delay > maxAwaitedHeartbeatDelay", "delay > 100*maxAwaitedHeartbeatDelay")),
	newMutation("A node relies on an epoch that has ended early", inPackage("cluster/system/member", "TestAwaitedEpochEndsBeforeItsTTL"),
		newEdit("base/meta/node.go", "now.Add(MaxEpochEndLead) < l.ValidUntil", "now < l.ValidUntil")),
	newMutation("Stalls on the links to one region degrade a node", inPackage("kv/peerhealth", "TestOnlyAnOutlierIsDegraded"),
		newEdit("kv/peerhealth/degradation_detector.go", "previous.Region != p.Region", "true")),
	newMutation("One low disk refuses the puts of its ranges", inPackage("testing/sim", "TestPutsNeedOnlyAMajorityWithSpace"),
		newEdit("kv/store/low_disk.go", "ps.IsLive(member.NodeID) && !ps.isDiskLow(member.NodeID)", "false")),
}
