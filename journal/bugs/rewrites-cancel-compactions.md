# Rewrites canceled a compaction every second, for minutes

Seen on one of nine real servers, after an upgrade from 0.6 and 25,000 snapshots per node. An independent tester (a model) traced it.

**How it showed.** The node compacted 46 GB for 9 GB of data, where the others compacted 10 to 21 GB. For minutes it wrote 360 MB/s of compactions, one slice of a rewrite per second, and 1 MB/s of merges.
After a restart, 1.3 GB ended its compactions. The snapshots had ended long before.

**Cause.** The excise of each slice cancels the compactions that overlap it, and Pebble starts them again at once. One that needs more than the pause between two slices does not end before the rewrite does.
Its time is charged to the pacer, which stretches the pauses of the rewrite and of the merge to a second. The slow merge keeps removed tables, which makes the compaction urgent, so it does not pause either.
The server had no metric of canceled compactions. So this is inferred from its rates, and from the runs below, which are much smaller and never lasted as long.

**Fix.** A slice first waits for the compactions that overlap it at that moment, and not for later ones. The rewrite then looks for a span again, since the compaction may have done its work.
On a low disk it does not wait, as before. `TestRewriteDoesNotCancelARunningCompaction` failed before the fix.

The engine ran alone, with tables of 1 MiB, and compactions slowed to 22 MB/s, which is the servers' rate at that scale:

| Case | Before | After |
|---|---|---|
| A rewrite of 58 MB beside a compaction of the same span, three runs | 14 to 16 compactions canceled, and none finished. 80 to 82 MB written | None canceled. 59 MB written |
| 600 snapshots between 600 ranges, then merges for 40 s with little free space, one run | 21 canceled, 20 of 50 MB | None canceled. In the same time, rewrites wrote 510 MB instead of 446 |
| Six other shapes of that run | At most three canceled by rewrites | At most one |

**Wrong guess.** I expected the snapshots to be the cause, and they do cancel compactions: Pebble splits a compaction's input to ingest a table between two of its keys.
During such a stream, 60 to 95% of the compacted bytes were discarded. That ends with the snapshots, and is a known issue.
Pebble can only forbid the splits of a whole ingestion, which would send its other snapshots to level 0, and write them again.
