package mutation

var (
	racingHedges = inPackage("kv/router", "TestRacingHedgesMatchTheLeaseholders")
)

// routingMutations removes what keeps a degraded node from a client's reads, and what keeps the client from adding to a failure.
var routingMutations = []Mutation{
	newMutation("Routing: the client hedges no read", inPackage("kv/router", "TestEveryKindOfLateReadIsHedged"),
		newEdit("kv/router/hedge.go", "if r.IsAbandoned() ||", "if true ||")),
	newMutation("Routing: a hedge leaves its read's route", inPackage("kv/router", "TestHedgeStaysWithinTheRoute"),
		newEdit("kv/router/routing.go", "c.Route != RouteNearestOnly || !isRemote(candidate)", "true")),
	newMutation("Routing: a hedge drops the late attempt", inPackage("kv/router", "TestFirstAttemptOutlastsAPauseOfEveryNode"),
		newEdit("kv/router/hedge.go", "a.race.endLateAttempt(frame.Kind != dataprotocol.KindError)", "a.race.endLateAttempt(false)")),
	newMutation("Routing: the rows of a hedge stay in their connection's buffer", inPackage("kv/router", "TestRowsOfAHedgeOutliveTheirConnectionsBuffer"),
		newEdit("kv/router/multi_range.go", "!startsWithin(p.reply.Rows, p.inlineBuffer)", "!p.target.isInProcess || len(p.inlineBuffer) == 0")),
	newMutation("Routing: both attempts of a hedged read deliver their reply", racingHedges,
		newEdit("kv/router/hedge.go", "!h.hasFailed {\n\t\treturn nil\n\t}\n\treturn h.original.Swap(nil)", "!h.hasFailed {\n\t\treturn nil\n\t}\n\treturn h.original.Load()")),
	newMutation("Routing: a scan ignores the split that its hedge has found", inPackage("kv/router", "TestScanContinuesAfterASplitThatItsHedgeHasFound"),
		newEdit("kv/router/hedge.go", "= h.request.RangeID, h.request.Span", "= h.request.RangeID, original.request.Span")),
	newMutation("Routing: a blocking get returns rows in its connection's buffer", racingHedges,
		newEdit("kv/router/get.go", "bytes.Clone(g.reply.Rows)", "bytes.TrimPrefix(g.reply.Rows, nil)")),
	newMutation("Routing: one refused part fails a scan", inPackage("kv/router", "TestScanNarrowsABatchThatExceedsItsMemory"),
		newEdit("kv/router/scan.go", "isOptional = len(parts) > 1", "isOptional = false")),
	newMutation("Routing: a canceled write is sent once its connection opens", inPackage("kv/router", "TestCanceledWriteIsNotRetriedOnANewConnection"),
		newEdit("kv/router/connection/conn.go", "if !request.kind.isRead() && request.call", "if false && request.call")),
}
