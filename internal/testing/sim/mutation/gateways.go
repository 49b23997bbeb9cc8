package mutation

var forwardedInlineGets = inPackage("server/dataservice", "TestOnlyPromptSmallGetsOfTheRegionAreForwardedInline")

// gatewayMutations breaks the paths by which clients reach a node.
var gatewayMutations = []Mutation{
	newMutation("A blocking call waits for the requests that its connection gathers", inPackage("kv/router", "TestBlockingCallEndsGathering"),
		newEdit("kv/router/errors.go", "c.gatherer.flushRequests()", "")),
	newMutation("The trailers of a refused gRPC message repeat :status", inPackage("net/inlinegrpc", "TestErrorAfterAResponseHasValidTrailers"),
		newEdit("net/inlinegrpc/admission.go", "c.hasMessage = true", "")),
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
