# Totals in one request

## The problem

An independent tester (a model) built a dashboard of 1 M shipments by status and lane. Its exact totals took a scan of 617 MB and 4.2 s.
Counters in the transaction limited ingestion to 144 events a second, and counters after it left 577 of 5,600 totals wrong in one snapshot.

## The design

The user keeps an index `lane/STATUS/LANE/ID = weight`, and the replicas add it up.

- **A replica streams.** Rows arrive in key order, so it keeps one group, and writes a subtotal when the key's prefix changes. It needs no table.
  The rows of a group are not always adjacent (`a-b` lies between `a` and `a/b`), which costs only a second subtotal.
- **A subtotal is a row of an ordinary reply.** So memory limits, deferred large replies, hedges and the masking for prefixes needed no change.
- **The replica runs ordinary scans**, 16 per request, at one timestamp. Every rule of a scan applies, and storage knows nothing of aggregates.
  Between two scans it checks the size of the reply, so a request with one group per row stops early.
- **The client runs the loop of `count`**, and adds the subtotals in a table. A part counts only once its whole reply has arrived, so a retry or a hedge cannot double it.
- **Sums have 128 bits.** With 64, whether a sum overflows would depend on the bounds of the ranges.
- **The topology carries the cluster version.** A node of 0.6 calls the request malformed, so the client checks first, and fetches the topology again before it refuses.

Considered and not built: stopping one long scan from within the row writer needs a new field in the cache's inner loop. Dropping the rows after the limit instead
would scan up to 40 times too much for 100,000 groups. At first an empty interval returned no group, also without `group_segments`.
It now returns one with count 0, as SQL does, so that a caller can always read the first group of an ungrouped total.

## Figures

One node on six cores, and its clients on two others. Keys have 22 bytes. Each cell is the range of three runs or more, in milliseconds, with the rows cached.

| Rows | Groups | Go | HTTP | gRPC, timed within the command | Whole command | Python | Node.js | JSON |
|---|---|---|---|---|---|---|---|---|
| 100 | 10 | 0.15 to 0.45 | 0.6 to 1.2 | 1.8 to 2.5 | 17 | 1.0 to 1.6 | 0.9 to 3.9 | 669 B |
| 1 M, one range | 5,600 | 36 to 57 | 38 to 53 | 43 to 63 | 75 to 92 | 45 to 55 | 47 to 58 | 424 kB |
| 100,000 | 100,000 | 56 to 91 | 89 to 101 | 118 to 133 | 262 to 297 | 166 to 195 | 170 to 217 | 6.9 MB |
| 40 M, 56 ranges | 5,600 | 513 to 600 | 524 to 535 | 520 to 557 | 548 to 589 | 493 to 546 | 524 to 577 | 440 kB |

- `count` of the same rows takes 21 ms and 254 to 346 ms. A request with 40 M groups is refused after 40 ms.
- With the node and its clients on three busy cores, 1 M rows took 48 to 75 ms, and 40 M took 0.83 to 1.24 s.
- **Uncached rows are slower.** The first four aggregates of 40 M new rows took 8.2, 5.6, 3.1 and 1.0 s, and those of 1 M took 441 and 112 ms. Each loads a part of the rows into the cache.
- A loop for plain digits, in front of `strconv.ParseInt`, cut the time per row outside storage from 27 to 41 ns to 16.3 to 16.6 ns (`BenchmarkGroupWriter`, three runs each).

**Point reads beside it miss their goal of twice the p99.** One caller read at about 700 a second, while the same client repeated aggregates without a pause:

| Aggregate | p99 without, three runs | p99 beside | Median without | Median beside |
|---|---|---|---|---|
| 1 M rows | 0.74, 1.32, 1.39 ms | 1.61, 2.72, 1.14 ms | 0.17, 0.21, 0.88 ms | 0.82 to 0.84 ms |
| 40 M rows | 0.33, 0.45, 0.94 ms | 1.14, 1.16, 1.15 ms | 0.12 to 0.13 ms | 0.70 to 0.74 ms |

The added time is about 0.6 ms for every read, not a queue behind a part. Its cause was not found.

## The tester's dashboard

Three nodes in three simulated regions shared three cores with the clients. For 70 s, 500 consumers committed 82,355 events, which changed the shipment and three indexes.
The dashboard's own node was killed and later paused, each of the others was killed or paused, and the index was split twice.
None of the 98 refreshes failed, whether stale, bounded or strong. Each added up to 1 M shipments and the same weight.
Six were compared with a scan of the shipments at their timestamp: 0 of 5,600 totals differed. At rest a refresh took 33 to 72 ms and 228 kB, after 605 and 200 ms for the first two.

## What failed

The first tests of the Python and Node.js clients used only strong and exact reads. The timing runs used a staleness, and found that their check of a reply's age
did not know the new kind of reply: Python refused it, and Node.js crashed. The tests now cover all four modes.

## Independent test

An independent tester (a model) found no wrong answer. On three real nodes, about 3,400 aggregates equaled a scan at their timestamp, with binary keys, eight choices of separator and five read modes.
Meanwhile ranges split and merged, leases moved, nodes were killed and paused, rows expired, intervals were deleted, and one client hedged every read.
Another 2,600 saw only whole commits of opposite 63-bit values. Roles, prefixes, rates, an upgrade from 0.6, a pending clock step and the limits on groups behaved as documented.
So did `expires_at` and the holds in Python and Node.js, and a hold from Python outlasted the retention.

- The JSON was allocated before it was charged. One request with 16 MiB of escaped group keys raised a 1 GiB node's peak by 340 MB. That is fixed.
- The group of an empty interval was added, as described above.
- Against a node of 0.6, the command line reports "unknown method Aggregate", and Python and Node.js "no request that this node knows".

A later tester (a model) repeated the point reads beside aggregates of 1 M rows, three times for 3 s. Their p99 was 1.1 to 1.6 ms alone, and 3.5 to 4.1 ms beside those of the same client.
Beside those of a second client in the same process it was 2.4 to 3.7 ms, so the shared connection is not the main cause.
