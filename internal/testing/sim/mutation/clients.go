package mutation

var clientLimits = inPackage("server", "TestClientLimits")

// clientMutations removes what keeps clients from exhausting a node.
var clientMutations = []Mutation{
	newMutation("One connection can fill the memory of requests", inPackage("base/budget", "TestEachConnectionLeavesMoreThanItTakes"),
		newEdit("base/budget/pool.go", "return freeBytes / 2", "return freeBytes * 100")),
	newMutation("Any number of oversized requests is admitted", inPackage("base/budget", "TestOversizedRequestsTakeTurnsAndDisplaceNoOther"),
		newEdit("base/budget/reservation.go", "!pool.hasOversized.CompareAndSwap(false, true)", "false")),
	newMutation("Requests that wait for a leaseholder starve a gateway's follower reads", inPackage("kv/router", "TestWaitingCallsOfAGatewayLeaveMemoryForFollowerReads"),
		newEdit("kv/router/memory.go", "!reservation.MarkWaiting()", "false")),
	newMutation("Waiting writes starve the follower reads of their connection", inPackage("server/dataservice", "TestWaitingWritesLeaveMemoryForFollowerReads"),
		newEdit("base/budget/reservation.go", "Reservation{share: s, class: classWaiting}", "Reservation{share: s}")),
	newMutation("Large writes starve small ones in the store", inPackage("kv/store", "TestLargeRequestsLeaveAPartOfTheLimitToSmallOnes"),
		newEdit("kv/store/admission.go", "pendingBytes-ad.largeBytes.Load()", "pendingBytes")),
	newMutation("A gRPC message is buffered before it is admitted", inPackage("net/inlinegrpc", "TestMessageIsRefusedByItsLengthAndTheConnectionContinues"),
		newEdit("net/inlinegrpc/conn.go", "!c.inspectFrame(header, payload)", "true")),
	newMutation("A gRPC reply waits for its client without a charge", clientLimits,
		newEdit("net/inlinegrpc/admission.go", "replyBytes <= callOverheadBytes/2", "true")),
	newMutation("A closed gRPC connection keeps the memory of its calls", clientLimits,
		newEdit("net/inlinegrpc/conn.go", "c.calls.endAllCalls()", "")),
	newMutation("A batch is decoded before its size is checked", clientLimits,
		newEdit("server/dataservice/kv_admission.go", "ValidateRequestSize(elementCount, 0)", "ValidateRequestSize(0, 0)")),
	newMutation("An HTTP header is buffered without a charge", clientLimits,
		newEdit("server/httpapi/conn.go", "!c.memory.Reserve(estimateHeaderBytes(buffer[:size]))", "false")),
	newMutation("The rest of an HTTP request is served as a get", inPackage("server/httpapi", "TestOnlyWholeSimpleGetsAreServedInline"),
		newEdit("server/httpapi/conn.go", "c.idleSteps.Swap(0) == 1 && len(buffer) == serverBufferBytes", "!c.isPastHeader.Load()")),
	newMutation("The fields of an HTTP header are charged only for their text", clientLimits,
		newEdit("server/httpapi/conn.go", "headerFieldBytes = 192", "headerFieldBytes = 0")),
	newMutation("A stalled client is never disconnected", inPackage("net/admission", "TestStalledTransferIsDisconnected"),
		newEdit("net/admission/limiter.go", "l.dropLocked(conn, reasonStalled)", "")),
	newMutation("Connections take every file descriptor", clientLimits,
		newEdit("net/admission/limiter.go", "l.countOpenLocked() >= l.config.SlotCount+l.config.SpareCount", "false")),
	newMutation("Idle clients keep new ones out", inPackage("net/admission", "TestNewClientTakesTheSlotOfTheLongestIdleOne"),
		newEdit("net/admission/limiter.go", "idle, longestPause = conn, pause", "")),
	newMutation("A strong read uses the storage engine after it is closed", inPackage("server/dataservice", "TestNoReadUsesTheStoreAfterClose"),
		newEdit("server/dataservice/service.go", "s.backgroundReader.closeReader()", "")),
}
