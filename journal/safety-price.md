# What the removal of the known wrong answers cost

Each fix has its own price in its entry:

| Price | Entry |
|---|---|
| A strong read takes one more round trip, and three to four times the CPU time | [Strong reads](strong-reads.md) |
| A restarted node waits for peers that failed at about the same time | [Old disks](old-disks.md) |
| A third node is ready only once it has its copies | [Growing to three nodes](growth.md) |
| A caller's `request_id` is a record on disk | [Request IDs](request-ids.md) |
| Reads with a staleness fail on a node that has lost the cluster time | [Cluster time](cluster-time.md) |
| HTTP requests are admitted before they are read | [Limits on clients](client-limits.md) |
| `fdatasync` on file systems other than ext4 and XFS | [Syncs](log-syncs.md) |

## The main job

`benchmarks/steady` at 400,000 reads and 32,000 writes a second, for 60 s after the warm-up. Five pairs, each on an 8-core virtual machine of its own, with the builds one after the other.
The second build had those fixes and none of the later work on cost; it is the last before 7a7491c, give or take a few commits of tests and documents.

| Pair | 8f6abe5, µs of server CPU per read | With the fixes | Change |
|---|---|---|---|
| 1 | 13.89 | 13.92 | +0.2% |
| 2 | 11.78 | 11.93 | +1.2% |
| 3 | 12.52 | 12.70 | +1.4% |
| 4 | 12.19 | 12.10 | −0.7% |
| 5 | 13.00 | 13.15 | +1.2% |

So the main job pays about 0.7%, which is far less than the machines differ. It makes no strong reads, and its writes have no caller's ID.
The read p99 was between 13 and 62 ms for both builds. In two runs, 8f6abe5 failed 1,644 and 1,725 requests; the other build failed none.
