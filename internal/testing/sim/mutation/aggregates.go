package mutation

var (
	groupModel     = inPackage("base/aggregation", "TestGroupsMatchAModel")
	aggregateModel = inPackage("kv/router", "TestAggregateMatchesAModelWhileRangesSplitMergeAndFail")
)

// aggregateMutations makes a total partial, doubled or inconsistent.
var aggregateMutations = []Mutation{
	newMutation("An aggregate repeats the rows of its first scan", randomSeeds,
		newEdit("base/aggregation/read.go", "result.Timestamp, result.ResumeKey\n", "result.Timestamp, read.Span.Start\n")),
	newMutation("An aggregate omits its last group", randomSeeds,
		newEdit("base/aggregation/read.go", "\t\t\twriter.writeSubtotal()\n", "")),
	newMutation("The minimum of a group starts at zero", randomSeeds,
		newEdit("base/aggregation/totals.go", "if t.Count == 0 {", "if false {")),
	newMutation("A bounded aggregate changes its timestamp between scans", inPackage("base/aggregation", "TestLaterScansOfABoundedReadKeepItsTimestamp"),
		newEdit("base/aggregation/read.go", "= meta.ReadExact, result.Timestamp,", "= chunk.Mode, result.Timestamp,")),
	newMutation("An aggregate returns the subtotals that precede a failed scan", inPackage("kv/router", "TestAggregateDiscardsTheSubtotalsOfAFailedAttempt"),
		newEdit("base/aggregation/read.go", "if requestErr != nil {", "if requestErr != nil && rowCount == 0 {")),
	newMutation("A short key's group takes the keys that extend it", groupModel,
		newEdit("base/aggregation/read.go", "len(key), len(key), false", "len(key), len(key), true")),
	newMutation("A sum wraps around", groupModel,
		newEdit("base/aggregation/totals.go", "t.sumHigh == int64(t.sumLow)>>63", "true")),
	newMutation("An aggregate omits the right half of a split range", aggregateModel,
		newEdit("kv/router/count.go", "if part.resumeKey != nil {", "if part.reply.ResumeKey != nil {")),
	newMutation("An aggregate adds a range's subtotals again after its timestamp was rejected", aggregateModel,
		newEdit("kv/router/count.go", "\t\t\tpending = spans\n", "\t\t\tpending, _ = spans, collect(&parts[0])\n")),
	newMutation("An aggregate reaches nodes of the previous release", inPackage("kv/router", "TestAggregateWaitsForTheFinalizationOfItsVersion"),
		newEdit("kv/router/aggregate.go", "if m.client.isVersionActive(version) {", "if true {")),
	newMutation("Aggregates: a count omits a refused part", inPackage("kv/router", "TestCountNarrowsABatchThatExceedsTheMemoryOfItsReplicas"),
		newEdit("kv/router/count.go", "append(pending, spans[i]), max(", "pending, max(")),
}
