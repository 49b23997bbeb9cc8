# A warm return

A restarted node was ready after a second or two, with an empty cache. A rolling restart then left no warm node, and a cold read costs about a hundred times a cached one.

## Options

| Option | Verdict |
|---|---|
| Let reads fill the cache, and have clients send few at first | Kept as the second line ([routing](client-routing.md)). Alone it needs as many misses as there are rows, and `/readyz` cannot tell when they are over |
| Save the cache's content | Not built. It is as large as the data, and every row would have to be checked against later writes |
| Load all rows in key order | Kept for a cache that has never been full: it needs no file, and reads sequentially |
| Save a sample of the keys that are read | Not built. A sample has only the hottest keys, which real reads load within a second anyway |
| Save the keys of all entries with the reference bit | Kept for a full cache. The walk holds the cache's mutex for 32 KiB at a time |

I first loaded the saved keys and then filled the rest of the cache in key order, so that "has capacity" would always mean "has every row". The test found none of the saved rows:
the cache knows that it is full only once it evicts, and it evicts its oldest segment, which was the working set. Marking the restored rows as read still lost an eighth of some segments. Now a node does one or the other.

A fill is discarded if a key of the same one of 1,024 stripes was written while it read. During catch-up that left out 3.3% of the rows.
A load now reads those rows again, which leaves out 0.4%.

A node that has been down for long gets snapshots of exactly the written ranges, and each removes the range's rows from the cache. So the task that removes them now loads them again, and readiness waits for that too.

## Readiness

Each wait has a limit, because after a restart of all nodes a load balancer needs some node. A node that reached only its own region kept its heartbeats through a relay, stayed ready and failed a third of its reads.
It now compares its peers with the system group's records, and counts only those that the group hears from: when most nodes are really dead, no other node would do better.

## Measured

A rolling restart of three nodes with two threads each, 3 M keys, 250,000 reads and 20,000 writes a second for 80 s. Each node's files were evicted from the page cache, and the next node stopped as soon as `/readyz` passed.
The machine was shared with other work. The new build also has hedged reads, so this is their gain together.

| Build | Keys | Ready after | Failed reads, writes | Longest read |
|---|---|---|---|---|
| 8f6abe5 | Uniform, 4 GiB | 1.1 to 2.8 s | 9.8 M, 286,000 | Timeout |
| 8f6abe5 | The same | 2.2 to 2.7 s | 14.9 M, 781,000 | Timeout |
| Without the reload | The same | 10.1 to 11.1 s | None | 161 ms |
| With it | The same | 13.2 to 14.8 s | None | 524 ms |
| With it | The same | 8.8 to 11.8 s | None | 163 ms |
| With it | Zipf, 768 MiB, which holds an eighth of the rows | 13.1 to 15.5 s | None | 4.5 s |

Two further runs of 8f6abe5 are void: a node did not come back in my script. The reload cut the misses after a node was ready from 56,000 to 83,000 per node to 6,000 to 12,000.
In the last row the two remaining nodes are short of CPU for their misses, and the saved keys' own gain was not measured.

## A small cache

At full size a node has five times its cache in data, and had no saved keys. It loaded 1.5 M arbitrary rows, with 41% of its CPU time and 1.5 GB of reads beside a catch-up that the disk limited.
After a restart of all nodes that took 38 to 62 s. Above twice its cache, a node now loads only saved keys, and waits for them for 3 s at most.
The price is that a rolling restart goes on while the cache is cold. Neither the gain nor that price has been measured at full size.
