package mutation

// clientWindowMutations lets one class of requests take the window of another, or makes the window ignore a node's refusal.
var clientWindowMutations = []Mutation{
	newMutation("The client's window ignores retry_after", inPackage("kv/router", "TestRefusedWriteIsRepeatedAfterRetryAfter"),
		newEdit("kv/router/connection/window_class.go", "l.refusal, l.probeAt = refusal, now.Add(refusal.RetryAfter)", "l.refusal, l.probeAt = refusal, now")),
	newMutation("The client's window stays closed behind an unanswered write", inPackage("kv/router", "TestUnansweredWriteDoesNotCloseTheWindow"),
		newEdit("kv/router/connection/window_class.go", "float64(l.inFlightCost.Load())+l.probeCost", "l.probeCost")),
	newMutation("The client's window charges a hot key's commits to all others", inPackage("kv/router", "TestCommitsOfAHotKeyLeaveTheWindowOfOtherCommits"),
		newEdit("kv/router/commit_window.go", "case hasHotKey:", "case false:")),
	newMutation("The client's window does not limit refused scans", inPackage("kv/router", "TestRefusedScansSendFewRequestsAndNoSmallReadAway"),
		newEdit("kv/router/connection/window.go", "refusal.Reason == meta.ReasonReads", "false")),
	newMutation("The client's window holds back the rest of an admitted read", inPackage("kv/router", "TestWindowRefusesNoPartOfAReadThatHasResults"),
		newEdit("kv/router/window.go", "operation != nil && operation.HasResults.Load()", "operation != nil && false")),
	newMutation("The client's window keeps a page from being hedged", inPackage("kv/router", "TestFrozenNodeDelaysNoPageInItsWindowUntilItIsDown"),
		newEdit("kv/router/window.go", "c.read != nil && c.target.IsOverdue()", "false && c.target.IsOverdue()")),
	newMutation("The client's window loses the ticket of a hedged read", inPackage("kv/router", "TestWindowRegainsTheTicketsOfHedgedReads"),
		newEdit("kv/router/hedge.go", "\ta.race.lateTicket.Release(frame.Kind != dataprotocol.KindError)\n", "")),
}
