package mutation

var cacheModel = inPackage("storage/mvcc", "TestCachedStoreMatchesModel")

// readPathMutations breaks the batches of point reads, the row cache, and the separation of cached reads from the disk.
var readPathMutations = []Mutation{
	newMutation("A batch of point reads ignores the closed timestamp", randomSeeds,
		newEdit("kv/store/read_points.go", "lookup.At <= closed && ", "")),
	newMutation("A batch of point reads ignores the replica's span", inPackage("kv/store", "TestBatchAnswersOnlyCachedReadsThatTheViewAllows"),
		newEdit("kv/store/read_points.go", " && v.span.ContainsKey(read.Key)", "")),
	newMutation("A batch of point reads outlives its view", inPackage("kv/store", "TestBatchAnswersNothingOnceItsViewIsReplaced"),
		newEdit("kv/store/read_points.go", " && !v.isReplaced.Load()", "")),
	newMutation("A strong read asks both followers", inPackage("testing/sim", "TestStrongReadAsksOneFollower"),
		newEdit("kv/store/confirmation.go", "return near.NodeID", "return 0")),
	newMutation("A strong read keeps waiting for a late follower", inPackage("testing/sim", "TestStrongReadAsksTheOtherFollowerIfOneIsLate"),
		newEdit("kv/store/confirmation.go", " || isLate {", " {")),
	newMutation("A reused engine iterator misses an ingestion", inPackage("storage/engine/pebbleengine", "TestReusedIteratorSeesEveryEarlierChange"),
		newEdit("storage/engine/pebbleengine/idle_iterators.go", "i.generation != p.generation || ", "")),
	newMutation("A cache miss blocks its connection", inPackage("server/dataservice", "TestCachedReadsNeverWaitForMisses"),
		newEdit("server/dataservice/responder.go", "nil, !r.mayReadDisk", "nil, false")),
	newMutation("A cached scan skips any number of deleted keys on its connection", inPackage("storage/mvcc", "TestCacheOnlyScanStopsAtALongSeriesOfDeletedKeys"),
		newEdit("storage/rowcache/scan.go", "s.skipCount > maxSkipCount+writtenCount", "writtenCount < 0")),
	newMutation("A new key ends the use of its run for earlier reads too", inPackage("storage/mvcc", "TestReadsBehindAppendsStayInMemory"),
		newEdit("storage/rowcache/cache.go", "found.setValidUntil(w.Timestamp)", "found.setValidUntil(0)")),
	newMutation("A run hides a new key", cacheModel,
		newEdit("storage/rowcache/cache.go", "found.setValidUntil(w.Timestamp)", "")),
	newMutation("A run hides a key that was created during its fill", inPackage("storage/mvcc", "TestFillsThatOverlapCommitsLeaveNothingStale"),
		newEdit("storage/rowcache/cache.go", "fill.validUntil = min(fill.validUntil, w.Timestamp)", "")),
	newMutation("The cache serves a cleared span before its rows are removed", inPackage("storage/mvcc", "TestClearSpanReadsNothingOnTheWritersThread"),
		newEdit("storage/rowcache/lookup.go", "c.fences.containsKey(lookups[index].Key)", "false")),
	newMutation("A fill from before a snapshot is kept", inPackage("storage/mvcc", "TestImportDuringAFillDiscardsIt"),
		newEdit("storage/rowcache/fill.go", " && rows.viewedAfter >= c.lastFence", "")),
	newMutation("The cache evicts rows although it could compact", inPackage("storage/rowcache", "TestNearlyFullCacheKeepsItsRowsAndTheirRecentVersions"),
		newEdit("storage/rowcache/cleaner.go", "deadBytes*compactionDivisor >= s.segmentBytes", "false")),
	newMutation("The cache keeps memory that the heap needs", inPackage("server", "TestCacheBorrowsOnlyWhatTheHeapDoesNotNeed"),
		newEdit("server/cache_loan.go", "min(spareBytes, usefulBytes,", "min(max(spareBytes, usefulBytes),")),
	newMutation("The gate of large reads keeps the size that it had at the start", inPackage("base/budget", "TestGateAdmitsAtMostHalfOfTheCurrentProcessors"),
		newEdit("base/budget/gate.go", "(runtime.GOMAXPROCS(0) + 1) / 2", "16")),
}
