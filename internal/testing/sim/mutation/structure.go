package mutation

var partLayers = inPackage("kv/store", "TestPartsAreLayered")

// structureMutations undoes what keeps the store's parts apart, and its failures readable.
var structureMutations = []Mutation{
	newMutation("A replica points to the store", partLayers,
		newEdit("kv/store/replica.go", "type localReplica struct {\n", "type localReplica struct {\n\tstore *Store\n")),
	newMutation("A part of the store points to a higher one", partLayers,
		newEdit("kv/store/scheduler.go", "type scheduler struct {\n", "type scheduler struct {\n\tpipeline *pipeline\n")),
	newMutation("A part of the store lacks a dependency", inPackage("kv/store", "TestAllPartsAreConnected"),
		newEdit("kv/store/parts.go", "checkSize: p.splitter.checkSize", "checkSize: nil")),
	newMutation("A panic in a write's callback repeats the earlier callbacks", inPackage("kv/store", "TestCallbacksAreNotRepeatedAfterAPanic"),
		newEdit("kv/store/write_results.go", "wr.pending, wr.admitted = nil,", "wr.admitted =")),
}
