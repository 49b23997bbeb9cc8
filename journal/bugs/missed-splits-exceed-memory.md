# A follower that catches up on many splits exceeds its memory

An independent tester (a model) ran three nodes of 512 MiB under 5,000 appends and about 18 requested splits a second, and killed a follower.
After outages of 40 and 55 s, with 700 and 1,000 missed splits, it peaked at 703 and 876 MiB. Two restarts after the first took 669 MiB each. No write failed.
Without the outage it took 305 MiB. At the default of 2 GiB, 2,000 missed splits took 1,819 MiB. Commit 0114cf0 reached 3,020 MiB after the outage of 55 s.

**Cause,** from the code and not from a heap profile. Each split [copies retry records](splits-copy-retry-records.md), which a half releases by its closed timestamp.
A follower that catches up gets that only after it has applied the splits, and its log replays in the same order. Only a leaseholder waits for the limit on copies.

**First fix.** Above 8 KiB of records, a split on request now lists the commits of each half, as a split by size does, so their records are not copied (`TestSplitsOnRequestDivideManyRetryRecords`).
The memory of real processes was not measured again. A write whose condition failed has no version, so both halves still get its record.

**Second fix.** A node's logs keep only the last splits whose copies fit in a 16th of `--memory`. A follower that has missed earlier ones gets snapshots, which have only current records.
The bound is per leader's node, like the limit on new splits. The other options were rejected by reasoning:

| Option | Why not |
|---|---|
| Release a half's records by the timestamps of the other half | Its own log may still hold a retry |
| Pause the follower's splits | The right half may need that replica for its majority |
| Share the records between the halves | A checkpoint and a restart would make the copies anyway |

**Test.** `TestLogsKeepOnlyTheSplitsWhoseRetryRecordsFitInACatchUp`. It does not measure a process's memory.
