# Freeing space, and living on a full disk

## The problem

After every row was deleted, a node still used 326 of 325 MiB two minutes later: deletions reach the base as tombstones, and Pebble compacts only when more tables arrive.
Since a low disk refuses puts, none arrived. ENOSPC stopped the node, and each start then failed on its first write.

## Rewrites instead of compactions

Pebble's manual compaction was the obvious tool, and was not used. One table of tombstones can overlap the whole base, and a compaction frees its inputs only at its end, so it needs as much scratch space as the live data.
The engine instead reads a slice of about one table, and replaces it with `IngestAndExcise`. Pebble's table statistics say where: a span is rewritten once an eighth of it is deleted, which bounds the cost at seven bytes written per byte freed.
Nothing is read in a span without deletions. Space that smaller values would free still waits for Pebble's own compactions.

An expiry has the same need, since it copies before it removes. It now takes only the oldest generations that fit in half of the free space, or stops at a key within one.

## Two kinds of writes

Passing ENOSPC up through the log, Pebble's manifest and the checkpoint would need a recovery path in each. A wrapper of the file system avoids all of them:
a required write frees a ballast file and then waits, which the cluster already handles as a stalled disk. Merges, rewrites and staged snapshots must not wait, because they hold the space that the log needs, so they fail early and are repeated.

## What failed

The test: a node of 256 MiB with 375 MiB of rows on a 700 MiB tmpfs, whose rest another process fills. Then puts, SIGKILL, a restart, reads, and deletion of all rows.

| Version | Result |
|---|---|
| First, with the rows still in generations | Stuck. Puts had used half of the ballast before the monitor's next check, and the oldest generation alone did not fit in the rest, although all its rows were deleted |
| First, with the rows in the base | The node stopped: the log reuses files, and the wrapper guarded only created ones |
| A release of the ballast refuses puts at once; an expiry that found no space next takes all generations; all files are guarded | Reads and deletes all succeed, and puts resume 15 s after the deletes, with `--retention 10s` |

The price is 32 to 256 MiB of disk per node. If another process also takes the freed ballast, the node waits, at a start too, and serves nothing new until there is space.

## Long keys

With 300,000 keys of 4 KiB, every block held one key, so the index was as large as the data, and each lookup read a top-level index of megabytes.
Shortened separators fix keys that differ at their start. For the others, ingested tables now have blocks of at least eight keys. A compaction has one block size for all keys, so a rewrite replaces its output if the index is large.
One run each, `--memory 256MiB`, on a shared and busy machine; the read rates vary by a factor of two with its load.

| Keys differ at | Build | Load | Uniform reads/s | Disk | Peak resident size |
|---|---|---|---|---|---|
| Start | Before | 473 s | 75 to 149 | 447 MiB | 751 MiB |
| Start | After | 17 s | 5,300 to 6,400 | 242 MiB | 245 MiB |
| End | Before | Not finished in 6 minutes | | | |
| End | Compactions write blocks of 4 KiB | 26 to 30 s | 942 during a compaction, else 3,000 to 6,900 | 220 MiB then | 387 MiB |
| End | Of 8 KiB, with index blocks of 32 KiB (chosen) | 36 s | 2,200 to 3,500 | 101 MiB | 242 MiB |

The larger blocks cost an uncached lookup of a short key in a compacted table about 1.5 µs: 9.1 to 12.8 µs, against 7.5 to 11.9.

## Bulk loads and the migration

One node with `--memory 256MiB`, rows of 1 KiB through gRPC, one run each. The two random loads ran side by side on an overloaded machine, so only their CPU time and bytes compare well.

| Load | Build | Time | CPU | Read from files | Peak resident size | Refusals |
|---|---|---|---|---|---|---|
| 3 M random keys, `--retention 24h` | Before | 358 s | 669 s | 45 GiB | 253 MiB | 1.3 M |
| The same | After, ending with 31 generations | 218 s | 323 s | 15 GiB | 235 MiB | None |
| Ascending keys | Before | 1.5 M not finished in 4 minutes; 0.5 GiB written | | | | Not counted |
| The same, `--retention 60s` | After | 3 M not finished in 4 minutes; 1.7 GiB written | | | | The heap limiter refuses most attempts |

Each split copies all retry records to both halves, and under ascending keys the left half kept its copy until its next maintenance visit, up to 30 s later.
The halves now release them as they expire. In 35 s, side by side, that raised the rate from 6,400 to 15,000 rows a second. The heap limiter still refuses a third of the attempts, since the copies remain until they expire.

The migration of a directory of 1,074 MiB took about 5 s, at most 1,856 MiB of disk and 222 MiB of memory, including the start that followed.
It was killed seven times, after 0.1 to 5 s, and then finished. Of 15,511 sampled keys, 5.8% were absent, which matches the 5.9% whose puts the old build had refused; the keys were not compared one by one.
