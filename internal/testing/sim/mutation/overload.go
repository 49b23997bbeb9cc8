package mutation

var writeFlood = inPackage("server", "TestWriteFloodGetsNoOtherClientRefused")

// overloadMutations lets one caller's load fail other requests, or its own without need.
var overloadMutations = []Mutation{
	newMutation("Overload: a flood gets other clients' writes refused", writeFlood,
		newEdit("server/dataservice/write.go", "c.memory.IsBelowFairShare()", "false")),
	newMutation("Overload: a flood gets other clients' strong reads refused", writeFlood,
		newEdit("server/dataservice/deferred.go", "r.conn.memory.IsBelowFairShare()", "false")),
	newMutation("Overload: a flood shares its gateway's connection with other callers", inPackage("server", "TestWriteFloodGetsNoOtherCallerOfItsGatewayRefused"),
		newEdit("kv/router/bulk_writes.go", "byteCount > minBulkBytes", "false")),
	newMutation("Overload: bulk writers are refused instead of slowed", inPackage("server", "TestBulkWritersAreSlowedInsteadOfRefused"),
		newEdit("kv/router/write_throttle.go", "; shedding.isShedding(now)", "; true")),
	newMutation("Overload: a client queues any number of refused writes", inPackage("kv/router", "TestClientThatDoesNotSlowDownIsRefusedAtOnce"),
		newEdit("kv/router/write_throttle.go", "maxThrottledCount = 16 << 10", "maxThrottledCount = 1 << 30")),
	newMutation("Overload: writes are refused long after a shortage of memory", inPackage("server", "TestRefusedWritesDetectTheEndOfAShortage"),
		newEdit("server/heap_limit.go", "s.limiter.held.recheckShortage()", "")),
	newMutation("Overload: a small node refuses part of the largest batch", inPackage("server", "TestLargestBatchCommitsOnASmallNode"),
		newEdit("kv/router/write_throttle.go", "; shedding.isShedding(now)", "; true")),
	newMutation("Overload: a client queues as many writes for each node as for one", inPackage("kv/router", "TestQueuesOfAllNodesCountTowardsOneLimit"),
		newEdit("kv/router/write_throttle.go", "queuedCount += ", "queuedCount = ")),
	newMutation("Overload: a refused read waits for a follower until its timeout", inPackage("kv/router", "TestOverloadedReadsFailBeforeTheirTimeout"),
		newEdit("kv/router/call.go", "c.recordRefusedRound(now)", "")),
	newMutation("Overload: one stalled reply takes all memory of oversized requests", inPackage("base/budget", "TestStalledClientsLeaveMemoryForAnotherClientsLargeRequest"),
		newEdit("base/budget/pool.go", "oversizedDivisor = 4", "oversizedDivisor = 1 << 30")),
	newMutation("Overload: a slow node refuses part of a lone batch", inPackage("kv/flowcontrol", "TestRisingLatencyWithinOneBatchLowersNoLimit"),
		newEdit("kv/flowcontrol/admission.go", "isDraining := !hasRejected", "isDraining := false")),
	newMutation("Overload: a very slow node queues writes until their timeout", inPackage("kv/flowcontrol", "TestSlowNodeRefusesWritesBeforeTheyWouldTimeOut"),
		newEdit("kv/flowcontrol/admission.go", "minSlowLimitBytes = 256 << 10", "minSlowLimitBytes = 2 << 20")),
	newMutation("Overload: a follower that needs a snapshot sustains it", inPackage("kv/store", "TestWindowWaitsForASlowFollowerOnlyUnderOverload"),
		newEdit("kv/store/flow_control.go", ">= max(e.replica.group.Log.GetCompactedIndex(), 1)", ">= 0")),
	newMutation("Overload: small writes queue behind refused large ones", inPackage("kv/router", "TestSmallWritesPassThrottledLargeOnes"),
		newEdit("kv/router/write_throttle.go", "&c.throttles[1]", "&c.throttles[0]")),
	newMutation("Overload: one late batch gets the next refused at once", inPackage("kv/router", "TestBatchWaitsLongerAndItsRefusalFailsNoLaterOne"),
		newEdit("kv/router/write_throttle.go", " && !write.isInBatch()", "")),
}
