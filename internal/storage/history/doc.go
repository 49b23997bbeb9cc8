// Package history stores timestamped versions of keys, partitioned by the time at which they arrived.
//
// Nearly every version is overwritten, and is then needed for minutes only. So versions pass through layers,
// from the newest to the oldest, and only the last is ever compacted:
//
//   - The write buffer is in memory. A write appends to it, and sorts nothing.
//   - A Flush turns a buffer into a sorted run: files of package blockfile, which the engine never rewrites.
//     A summary in memory says which keys a sorted run may hold.
//   - Once sorted runs have expired, a Merge moves the newest version of each key into the base, which has one
//     entry per key, and removes them, one slice of the key space at a time.
//
// A Stage, from a Stager, adds the versions of a snapshot as tables. In a span that holds nothing, it writes most of them to the base.
//
// Clearing a span sets a fence, which hides the span in all older layers at every timestamp. A RangeTombstone hides it
// only from its own timestamp on. It passes through the layers like a version, and its Merge clears the span in the base.
// A version with ExpiresAt can expire in the base, from where a Sweep removes it.
//
// Unversioned keys share the write buffer's life cycle, so each Flush stores one consistent cut of both kinds.
// After a crash, the store is as it was at the Seal of the last Flush that was written.
//
// A Maintainer decides when merges, sweeps and prunes run, and runs them.
//
// One thread writes, and publishes the results of background work. A Reader opens cursors from any goroutine.
// journal/history-storage.md has the measurements.
package history
