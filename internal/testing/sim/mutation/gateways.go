package mutation

// gatewayMutations breaks the paths by which clients reach a node.
var gatewayMutations = []Mutation{
	newMutation("A blocking call waits for the requests that its connection gathers", inPackage("kv/router", "TestBlockingCallEndsGathering"),
		newEdit("kv/router/errors.go", "c.gatherer.flushRequests()", "")),
}
