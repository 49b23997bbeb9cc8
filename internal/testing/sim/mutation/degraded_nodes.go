package mutation

var (
	leasesLeaveOnce  = inPackage("testing/sim", "TestLeasesLeaveADegradedNodeOnceAndReturnOnce")
	leasesStay       = inPackage("testing/sim", "TestLeasesStayWhenAllNodesAreSlow")
	slowHandover     = inPackage("testing/sim", "TestHandoverFromASlowHolderTakesOneDelay")
	outlierOnly      = inPackage("kv/peerhealth", "TestOnlyAnOutlierIsDegraded")
	probation        = inPackage("kv/peerhealth", "TestProbationStartsBelowHalfOfTheLimitAndDoublesWithEachRelapse")
	peersOnProbation = inPackage("testing/sim", "TestProbationOfOtherNodesKeepsNoWorkOnASlowNode")
	lowDiskPlanning  = inPackage("cluster/placement", "TestReplicasLeaveALowDiskAndReturnOnceItHasAmpleSpace")
)

// degradedNodeMutations removes what moves leases and replicas off a slow or full node, and what keeps them from oscillating.
var degradedNodeMutations = []Mutation{
	newMutation("A degraded node keeps its leases", leasesLeaveOnce,
		newEdit("kv/store/transfer.go", " && !ls.health.judge.IsDegraded()", "")),
	newMutation("A degraded node does not notice slow applies", leasesLeaveOnce,
		newEdit("kv/store/pipeline.go", "pl.health.recordCommit(r, ready.CommitIndex)", "")),
	newMutation("A degraded node does not notice late timers", leasesLeaveOnce,
		newEdit("kv/store/store.go", "s.health.measureLateness()", "")),
	newMutation("A degraded node gets leases back without a probation", leasesLeaveOnce,
		newEdit("kv/peerhealth/judge.go", "now.Sub(j.unhealthyAt) >= j.probation", "true")),
	newMutation("A degraded node's probation does not grow with its relapses", probation,
		newEdit("kv/peerhealth/judge.go", "2*j.probation", "j.probation")),
	newMutation("A degraded node recovers just below its limit", probation,
		newEdit("kv/peerhealth/judge.go", "2*recurrent[cause] >= limit", "recurrent[cause] >= limit")),
	newMutation("A node is degraded although its peers are as slow", outlierOnly,
		newEdit("kv/peerhealth/judge.go", "outlierRatio*peerMedian", "0")),
	newMutation("Most nodes can be degraded together", leasesStay,
		newEdit("kv/peerhealth/judge.go", "2*healthyCount > len(peers)+1", "healthyCount >= 0")),
	newMutation("A node is degraded by its queues in an overload of all nodes", outlierOnly,
		newEdit("kv/peerhealth/judge.go", " && status.Service[CauseCPU] < causes[CauseCPU].threshold", "")),
	newMutation("A node is degraded by the slow links to one region", outlierOnly,
		newEdit("kv/peerhealth/judge.go", "delays[(len(delays)-1)/2]", "delays[len(delays)/2]")),
	newMutation("All nodes of a region with a slow network are degraded", inPackage("testing/sim", "TestLeasesStayWhenARegionsNetworkIsSlow"),
		newEdit("kv/store/peer_update.go", "cl.peers.findRegionRoundTrip(p)", "0")),
	newMutation("A degraded follower succeeds a failed holder", inPackage("testing/sim", "TestDegradedFollowerDoesNotSucceedAFailedOrDrainingHolder"),
		newEdit("kv/store/peer_selection.go", "isOtherSuspect != ps.isSuspect(nodeID)", "false")),
	newMutation("A degraded holder waits for its successor's acknowledgement", slowHandover,
		newEdit("kv/store/transfer.go", "h != nil && h.isEager", "h != nil && false")),
	newMutation("A degraded holder drops appends while its delay rises", slowHandover,
		newEdit("kv/store/peers.go", " || p.HasFailedRecently(ps.now) && ps.hasRecentUpdate(p)", "")),
	newMutation("A degraded holder's late append leaves its range without a leader", inPackage("testing/sim", "TestElectionThatDeposesASlowHolderFindsALeaderAtOnce"),
		newEdit("kv/store/messaging.go", "dp.elector.replaceCandidate(r)", "")),
	newMutation("A degraded holder keeps requests waiting for its handover", inPackage("testing/sim", "TestDegradedHolderRedirectsAtOnceDuringItsHandover"),
		newEdit("kv/store/availability.go", " && !av.health.judge.IsDegraded()", "")),
	newMutation("A degraded holder keeps its writes in flight during its handover", inPackage("testing/sim", "TestDegradedHolderRedirectsAtOnceDuringItsHandover"),
		newEdit("kv/store/transfer.go", "if isSlow && !slices", "if false && !slices")),
	newMutation("A degraded node ends writes as overloaded", inPackage("testing/sim", "TestNodeThatAloneIsBehindRefusesWritesAsUnavailable"),
		newEdit("kv/store/degradation.go", "!h.isSuspect.Load()", "true")),
	newMutation("A degraded leaseholder is asked first for its former ranges", inPackage("kv/router", "TestWriteFindsAMovedLeaseWithoutAskingItsSlowFormerHolder"),
		newEdit("kv/router/routing.go", "&& leaseholder.isDegraded(now)", "&& false")),
	newMutation("A degraded leaseholder takes the last of an ambiguous write's time", inPackage("kv/router", "TestAmbiguousWriteSkipsASlowLeaseholderNearItsDeadline"),
		newEdit("kv/router/routing.go", "c.round.triedCount > 0 && isTooLate", "false && isTooLate")),
	newMutation("The planner assigns leases to a degraded node", inPackage("cluster/placement", "TestDegradedNodeGetsNoLeasesUntilItRecovers"),
		newEdit("cluster/placement/assignments.go", " && !n.Load.IsDegraded", "")),
	newMutation("A node gets leases while it is still starting", inPackage("testing/sim", "TestLeaseReturnsToARestartedNodeOnceItIsReady"),
		newEdit("kv/store/degradation.go", "IsDegraded && !p.Status.IsStarting", "IsDegraded")),
	newMutation("A node gets leases back between its pauses", inPackage("testing/sim", "TestLeasesDoNotReturnToANodeThatKeepsPausing"),
		newEdit("kv/peerhealth/peer.go", "now.Sub(p.LiveSince) < minProbation", "false")),
	newMutation("One low disk refuses the puts of its ranges", inPackage("testing/sim", "TestPutsNeedOnlyAMajorityWithSpace"),
		newEdit("kv/store/low_disk.go", "ps.isLive(member.NodeID) && !ps.isDiskLow(member.NodeID)", "false")),
	newMutation("A degraded system leader keeps leading", inPackage("testing/sim", "TestSaturatedSystemLeaderHandsOver"),
		newEdit("cluster/system/leader_degradation.go", "if !l.isDegraded(l.id) {", "if true {")),
	newMutation("A peer on probation keeps a slow node from being degraded", peersOnProbation,
		newEdit("kv/peerhealth/judge.go", "!status.IsImpaired", "!status.IsDegraded")),
	newMutation("A slow node hands no lease to a peer on probation", peersOnProbation,
		newEdit("kv/store/transfer.go", " || ls.health.judge.IsImpaired()", "")),
	newMutation("A slow system leader does not hand over to a voter on probation", peersOnProbation,
		newEdit("cluster/system/leader_degradation.go", "return 1", "return 0")),
	newMutation("A stalled Raft stream degrades no node", inPackage("testing/sim", "TestLeasesLeaveANodeThatLosesPackets"),
		newEdit("kv/peerhealth/round_trip.go", "p.Status.RaftDelay, ", "")),
	newMutation("Replicas stay on a low disk", lowDiskPlanning,
		newEdit("cluster/placement/planner.go", "p.relieveFullNodes()", "")),
	newMutation("Replicas refill a low disk as soon as it has some space", lowDiskPlanning,
		newEdit("cluster/placement/assignments.go", " && !n.Load.IsDiskScarce", "")),
}
