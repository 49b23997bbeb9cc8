package mutation

var twoMessagesPerPeriod = inPackage("testing/sim", "TestBusyLeaseholderExchangesTwoMessagesPerPeriod")

// pacingMutations removes what saves wake-ups, and what bounds its price.
var pacingMutations = []Mutation{
	newMutation("Each strong read gets its own confirmation round", twoMessagesPerPeriod,
		newEdit("kv/store/ondemand.go", "s.postPacedTask(task)", "s.postTask(task)")),
	newMutation("The far follower gets each entry at once", twoMessagesPerPeriod,
		newEdit("kv/store/outbox.go", "&& r.canDeferFollower(to)", "&& !r.canDeferFollower(to) && false")),
	newMutation("The far follower stays deferred while the near one is late", inPackage("testing/sim", "TestWritesTakeOneRoundTripWhileEitherFollowerIsLate"),
		newEdit("kv/store/outbox.go", "p.outbox.lateUntil = now.Add(lateDuration)", "")),
	newMutation("The near follower defers its acknowledgements", inPackage("testing/sim", "TestStrongReadTakesOneRoundTripBesideWrites"),
		newEdit("kv/store/outbox.go", "o.promptUntil = now.Add(promptDuration)", "")),
	newMutation("A client gathers requests although its callers wait for replies", inPackage("kv/router", "TestGatheringDoesNotSlowCallersThatWaitForReplies"),
		newEdit("kv/router/gathering.go", "case g.meter.rate < minRateFraction*g.baseRate:", "case false:")),
}
