package mutation

var forwardedInlineGets = inPackage("server/dataservice", "TestOnlyPromptSmallGetsOfTheRegionAreForwardedInline")

// gatewayMutations breaks the paths by which clients reach a node.
var gatewayMutations = []Mutation{
	newMutation("A blocking call waits for the requests that its connection gathers", inPackage("kv/router", "TestBlockingCallEndsGathering"),
		newEdit("kv/router/errors.go", "c.gatherer.flushRequests()", "")),
	newMutation("The trailers of a refused gRPC message repeat :status", inPackage("net/inlinegrpc", "TestErrorAfterAResponseHasValidTrailers"),
		newEdit("net/inlinegrpc/admission.go", "c.hasMessage = true", "")),
	newMutation("Output queue: inline replies fill it", inPackage("net/inlinegrpc", "TestBlockedOutputDoesNotStopInput"),
		newEdit("net/inlinegrpc/call.go", "c.output.isBacklogged()", "false")),
	newMutation("Output queue: the reader waits for its write", inPackage("net/inlinegrpc", "TestBlockedOutputDoesNotStopInput"),
		newEdit("net/inlinegrpc/conn.go", "writeOrQueueFrames", "writeFrames")),
	newMutation("Output queue: it has no bound", inPackage("net/inlinegrpc", "TestOutputQueueIsBoundedChargedAndOrdered"),
		newEdit("net/inlinegrpc/output_queue.go", "return o.writeFrames(frames)", "")),
	newMutation("Output queue: a cancellation releases a blocked reply", inPackage("net/inlinegrpc", "TestCanceledCallKeepsItsMemoryDuringABlockedWrite"),
		newEdit("net/inlinegrpc/admission.go", "c.output.cancelCall(", "c.calls.endCall(")),
	newMutation("A gateway's repeat of a hold counts as a renewal", inPackage("cluster/system", "TestUnconfirmedHoldIsNoRenewalForTheNextLeader"),
		newEdit("cluster/system/hold_publication.go", "id[len(id)-1] |= 1", "")),
	newMutation("A complete hold renews a partial one", inPackage("cluster/system", "TestCompleteHoldIsNoRenewalOfAPartialHold"),
		newEdit("cluster/system/hold_publication.go", "id[len(id)-1] |= 2", "")),
	newMutation("An unconfirmed hold undoes a later request", inPackage("cluster/system", "TestLaterRequestCancelsAnUnconfirmedHold"),
		newEdit("cluster/system/admin.go", "l.cancelUnconfirmedHolds(hold)", "")),
	newMutation("A gateway takes a key that its replica has declined for absent", inPackage("kv/router", "TestGatewayCallsForTheKeysThatItsReplicasDecline"),
		newEdit("kv/router/local_points.go", "!read.IsAnswered", "false")),
	newMutation("A lightly loaded node joins huge pages", inPackage("server", "TestOnlyABusyNodeJoinsPages"),
		newEdit("server/huge_pages.go", "minJoinCores = 0.4", "minJoinCores = 0")),
	newMutation("An HTTP get runs with the header of the previous one", inPackage("server/httpapi", "FuzzRepeatedHeaderIsParsedAsByItself"),
		newEdit("server/httpapi/inline_request.go", " && bytes.Equal(text.suffix, p.suffix)", "")),
	newMutation("A gRPC get from another region waits for its deferral to end", forwardedInlineGets,
		newEdit("kv/router/gateway.go", "isRemote(target) || ", "")),
	newMutation("Each large forwarded gRPC get is fetched twice", forwardedInlineGets,
		newEdit("server/dataservice/inline_get.go", "forwardingPause = 10 * time.Second", "forwardingPause = 0 * time.Second")),
}
