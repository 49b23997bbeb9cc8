# Rows vanished while the engine rewrote them

**Found by** several independent testers (models), at 697212c.

**How it showed.** With no fault, an uncached read omitted existing rows. The cache kept the absence, so a conditional put was applied on one replica of three.
Exports and snapshots lacked rows, and a repeated `request_id` committed twice.

**Cause.** Pebble's `IngestAndExcise` installs its tables, and only then publishes their sequence number. An iterator that was opened in between saw neither the old rows nor the new ones.
Fences, request records and snapshots are read through the same iterators.

**Fix.** During any ingestion or excise, new iterators are clones of one that was opened before it (`pebbleengine/visibility.go`).
A lock around the call would also work, but every uncached read would then wait for a manifest sync, and on a full or stalled disk indefinitely.

**Cost.** A read lock per opened iterator. Ingestions no longer overlap each other.

## Other assumptions, checked against Pebble's source

| Assumption | Result |
|---|---|
| A plain `Ingest` is atomic for readers | Not quite: a compaction can drop shadowed entries before the publication. By reading only; the fix covers it |
| A failed engine changes nothing | `Excise` was an argument of `cmp.Or`, and ran anyway. Fixed: `TestFailedEngineExcisesNothing` |
| `Open` makes the manifest that it has read durable | No, and it deletes the tables that an unsynced edit has replaced. The engine now syncs it first: `TestOpenSyncsTheManifestThatItReads` |
| Damage is reported | [Not in the manifest or a footer](damaged-directory.md) |
| Statistics give the deleted bytes, and an excise frees space | [Often not](full-disk-does-not-recover.md) |
| Level 0's limit blocks ingestions | Only writes to the memtable. The engine's own overload limit is lower, so only a comment was wrong |
| Clones share one state, an excise cancels overlapping compactions without an error, and a seek clears an error | Hold |

**Tests.** `TestRowsStayVisibleDuringRewrite` failed 20 of 20 times before the fix; `TestChangeIsInvisibleUntilItCompletes` has a mutation.
The fault suite's `uncached-rows` (`TestReplicasAgreeOnUncachedRows`) failed 8 of 8 times with the fix removed. Under steady load it failed only 3 of 5 times,
probably because idle iterators keep the old tables open, so that no slow close falls into the interval. It therefore sends bursts.

The [repair of replicas that already differ](../../docs/older-releases.md#replicas-that-differ-after-02) was tried once, on three nodes that 697212c had made differ: it listed the one lost write, and restored it.

Four of the testers' five cases caused their rewrites by deleting tiny rows, which Pebble's estimate took for large ones. They passed with this fix alone, but since deletions [record their size](full-disk-does-not-recover.md) they cause almost no rewrite.
They were therefore repeated with large rows that reach the base before their deletion.
