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

A fill is discarded if a key of the same one of 1,024 stripes was written while it read. During catch-up that left out 3.3% of the rows, and cost 70,000 to 95,000 misses per node afterwards.
A load now reads those rows again.

A node that has been down for long gets snapshots of exactly the written ranges, and each removes the range's rows from the cache. So the task that removes them now loads them again, and readiness waits for that too.

## Readiness

Each wait has a limit, because after a restart of all nodes a load balancer needs some node. A node that reached only its own region kept its heartbeats through a relay, stayed ready and failed a third of its reads.
It now compares its peers with the system group's records, and counts only those that the group hears from: when most nodes are really dead, no other node would do better.

## Measured

