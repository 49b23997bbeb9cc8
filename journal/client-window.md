# One window per node in the client

## The problem

The Go client, and so every gateway, had five mechanisms against overload, each with its own rule: a throttle for refused writes on each connection,
a client-wide shedding mode, a limit on each connection's reads, a client-wide limit on scans, and a window for commits.
None used the `retry_after` of a refusal. Large reads counted against the limit of small ones, and the refusal of a scan sent small reads to another region.
The commits of one hot key shrank the window of all others.

## The design

Each node has one window, with a limit for each class of request that a node refuses independently. One limiter serves all classes but small reads:

- No limit applies until a refusal. Until then a request costs two atomic additions.
- A refusal lowers the limit to what is still in flight. It doubles in each round trip without a refusal, or for commits grows by a quarter.
- Without an answer, nothing is repeated before `retry_after`. Then a quarter of the refused window is.
- Waiting requests go oldest first. In a flood, the client refuses the excess itself. The shedding mode sent every write, for the node to refuse.

Small reads keep their rule (Little's law, [reads in the region](reads-in-region.md)), because a node does not refuse them and they must not wait.
Their limit now covers the node instead of a connection, and counts no large read.

## What failed

| Attempt | Result | Change |
|---|---|---|
| Nothing at all is sent before `retry_after` | One refused request, such as a revocation, stopped every write to its node. Three tests of fences failed | With nothing in flight, one new request is tried |
| The commits of a hot key only get a class of their own | They still filled the node's slots, so both classes were refused. In the model, other commits reached 0 to 35% of their unhindered rate | The refusal of another commit halves the hot class, if that has more in flight: 97 to 98%, five runs |
| Hot keys are found by one hash bucket | One unrelated commit in 8,000 shared the bucket in some runs, and was refused | Two buckets per key |
| Each part of a scan holds a ticket | The later parts of admitted scans raised the limit, and a node refuses only first parts. See the table | A read keeps one ticket until it ends, and its later parts need none |

The scenario `overload` offers five times the capacity. These are single runs, with three nodes and the generator on three cores of a busy machine:

| Client | Scans served, of the capacity | Time until `overloaded`: median, p99 | Follower hits of point reads |
|---|---|---|---|
| The five mechanisms | 92% | 1.5 ms, 190 ms | 98.9% |
| A ticket per part | 51%, and 5,822 timeouts | 186 ms, 2.8 s | 97.9% |
| The same, with at most 512 parts and a flood rule | 79% | 100 ms, 339 ms | 96.9% |
| A ticket per read | 89% | 3.1 ms, 130 ms | 100% |

| Client | Writes served a second | Time until `overloaded`: median, p99 | The same with a pause of a node |
|---|---|---|---|
| The five mechanisms | 64,352 | 95 ms, 1.11 s | 42,808; 93 ms, 1.25 s |
| The window, three runs | 72,006, 65,160 and 88,483 | 2 µs, 0.83 to 0.91 s | 50,857 and 67,005; 1 µs, 1.15 and 0.98 s |

`benchmarks/overload` on the same cores, one run each, gives these rates at half, one, two and four times the capacity:

| Operation | The five mechanisms | The window |
|---|---|---|
| Puts a second | 70,367; 140,044; 177,345; 114,693 | 73,193; 145,683; 201,983; 130,320 |
| Commits of 10,000 keys a second | 3.7; 7.3; 3.2; 0.3 | 3.7; 7.3; 3.7; 2.3 |

Both still miss 90% of their peak. The generator shares the cores, and did not reach four times the capacity with puts.

The scenario's bound on that p99 is 1 s. The first refusals of a flood still come late, because writes wait for half of their timeout before the client knows that it is one.
With nine nodes that stall at random, reads are as before: 99.42% follower hits, and a p99 of 76 ms against 69 ms with `nearest_only`.

## Independent test

An independent tester (a model) ran floods of scans, counts, writes and commits with cancellations, kills and pauses on real nodes. No ticket was lost.
Imports over round trips of 146 ms took 12 to 14 s, against 11 to 13 s with earlier clients, also into nodes of 0.6.
It found five regressions. The first four are measured in virtual time, and have a test that failed before its fix.

| Case | Before the window | With it | After the fix |
|---|---|---|---|
| One range refuses one caller: failed puts of 200 callers to another range in 10 s | 183 | about 1,000 | 0, with the reason `range` and a class of its own |
| A node refuses everything for 300 ms: failed commits of 200 callers | 0 | 3,084 | 0. The probe had been sized by the last refusal of the series |
| 1,024 strong pages wait on a node: follower pages | served | refused | served |
| A node is overdue during a flood of scans | a limit applied | all were sent | the limit applies |
| `overload-pause` on three busy cores: p99 of the time until `overloaded` | 1.25 s | 0.98 to 1.12 s | 0.33 to 0.42 s, with an eighth of the queue |

The fourth probably explains why 3 of 8 runs of `overload` on three busy cores had a p99 of 2.5 to 3.6 s for scans. None of seven did after its fix.
Growing the limit of pages by a sixteenth in a flood did not prevent those runs.

Two costs remain. At five times the capacity, scans keep 46 to 93% of it (seven runs), against 70 to 91% before the window (three runs).
And if a node refuses every 50th write regardless of the load, 200 callers reach a quarter of their former rate, because the limit grows only in a round trip without a refusal.
