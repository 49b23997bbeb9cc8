# Three tiers of tests

## Problem

`.ci/run` took 31 minutes, and ten tests failed under the race detector on an otherwise idle machine. All passed alone.
The README's test command ran every test, which takes far more than five minutes on two cores.

## Causes

| Finding | How it showed | Fix |
|---|---|---|
| The race detector maps the shadow memory of each allocation above 64 KiB again. On a virtual machine with slow page faults, tests with replies of 16 MiB stalled their whole process | Five such tests took 56 s, with 80 s of system time, and one failed | `GORACE=clear_shadow_mmap_threshold` makes it clear that memory in place: 29 s, with 12 s of system time. One run each |
| 32 parallel tests of the server run about 100 nodes in one process | Four still timed out on an idle machine. With 8 or 10 at once, none did in two runs on a busy one | `-parallel 8` |
| Four tests of the router measured uploads in real time | They failed beside large tests | They run in virtual time, with the same limits |
| A real data race: the write throttle read the length of a slice that a cancellation sets to nil | One report | It reads another slice of the same length |
| The scripted scenarios of the simulation ran under the race detector, although they have one thread | 852 s | `-short` skips them |

One failure looked like a wrong answer: a `MaxStaleness` read succeeded at a cut-off node after a clock step. Starving the test of CPU time only made its setup fail.
Delaying that node's network by 300 ms just before the read reproduced it. After a late pong, the client pings the other nodes, which gave it the true time, within 0.1 ms.
So the answer was right. The test now stops those nodes.

## Decision

| Tier | Leaves out |
|---|---|
| `go test -short` | Tests that call `SkipIfShort` or `SkipInQuickRun` |
| `go test -short -race` | Only those that call `SkipIfShort` |
| `go test` | Nothing |

With one kind of skip, the race detector would have lost the tests of clusters, which found the race above.
Running those on two cores with a high `-parallel` was not tried, because their nodes miss heartbeats when they share too little CPU time.

## Tests that failed now and then

Repeating each test hundreds of times, with `-cpu 2,8,32` and under the race detector, found four causes.

| Cause | Rate | Fix |
|---|---|---|
| A batch of replies hid a node's queue from a few checks, so the client took a lasting overload for a new burst | 2 of 120 runs | The client counts a queue as drained only after 100 ms. The longest wait in the third second fell from 381 ms to 228 ms (800 runs), against a bound of 250 ms |
| A read with `RWF_NOWAIT` fails while other processes fill the disk's request queue | 2 of about 20 runs of one test, on a busy machine | Tests submit without the flag, or require a failed load for each wait |
| The block queue's signal handler submitted sets while a test counted them | 1 of 156 runs | The handler waits for the test. A first attempt gave the test a new queue, and failed far more often, because a new handler runs once at its start |
| Two timers were due at the same virtual instant | 1 of 82 runs | The test's period no longer divides that of the other timer within the probe |
