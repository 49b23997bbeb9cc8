package mutation

var lastRowWins = inPackage("tools/bulk", "TestLastRowWinsAndCountsAreTrueDespiteFailures")

// importMutations lets an import drop or miscount rows.
var importMutations = []Mutation{
	newMutation("An import accepts two rows with one key", inPackage("tools/bulk", "TestDuplicateKeysAreRefused"),
		newEdit("tools/bulk/plan.go", "first.position != 0 {", "false {")),
	newMutation("An import compares only the keys that are still in memory", inPackage("tools/bulk", "TestDuplicateKeysAreRefused"),
		newEdit("tools/bulk/sorter.go", "if s.file != nil {\n\t\t\tif err := s.mergeRuns", "if false {\n\t\t\tif err := s.mergeRuns")),
	newMutation("An import writes all rows of a key concurrently", lastRowWins,
		newEdit("tools/bulk/plan.go", "row.position != replaced.position", "row.position != -replaced.position")),
	newMutation("An import keeps the first row of a key", lastRowWins,
		newEdit("tools/bulk/plan.go", "addEntry(nil, previous.position)", "addEntry(nil, entry.position)")),
	newMutation("An import counts its own write as an existing key", inPackage("tools/bulk", "TestInsertWithALostReplyCountsAsWritten"),
		newEdit("tools/bulk/batch.go", "RequestID: rand.Text()", "RequestID: rand.Text()[:0]")),
	newMutation("An import's delayed attempt overwrites a later write", inPackage("tools/bulk", "TestDelayedAttemptDoesNotOverwriteAWriteAfterTheImport"),
		newEdit("tools/bulk/batch.go", "writeOptions.MinTimestamp = writeOptions.MaxTimestamp + 1", "")),
	newMutation("An import writes rows that were added after its check", inPackage("tools/bulk", "TestImportReportsWhereItStopped"),
		newEdit("tools/bulk/plan.go", "p.computeDigest(next) != digests[0]", "false")),
	newMutation("An import writes values that have changed after its check", inPackage("tools/bulk", "TestImportWritesNoValueThatWasNotChecked"),
		newEdit("tools/bulk/plan.go", ", maphash.Bytes(p.seed, row.Value)", "")),
	newMutation("An import joins two tuples to one key", inPackage("tools/bulk", "TestDifferentTuplesGiveDifferentKeys"),
		newEdit("tools/bulk/composite_key.go", `append(key, "%25"...)`, "append(key, character)")),
	newMutation("An import skips rows above the header as titles", inPackage("tools/bulk", "TestInvalidInputs"),
		newEdit("tools/bulk/csv_header.go", "matches[0].checkTitles(start, keyName)", "error(nil)")),
	newMutation("An import with lazy quotes reads several rows as one cell", inPackage("tools/bulk", "TestInputsThatTheirOptionsMakeInvalid"),
		newEdit("tools/bulk/csv_parser.go", `p.rest[0] != '"'`, "false")),
}
