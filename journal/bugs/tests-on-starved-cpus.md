# Tests that failed on starved CPUs

**Found by** earlier runs on a busy machine. Each test was pinned to one core beside busy loops, under the race detector.

| Test | Reproduction | Cause | Change |
|---|---|---|---|
| `TestConcurrentAsyncReadsGetTheirOwnRows` | 17 of 17 runs, beside 6 loops | It needs about 7 s of CPU time, and its reads have a timeout of 5 s | Virtual time, with the same assertions. It passed beside 12 loops |
| `TestCutOffRegionFindsItsReplacedReplicas` | 1 of 15, beside 25 | A part of its scan exceeded the 750 ms of a gateway without liveness | The same. Both of its mutations are still caught |
| `TestClientLimits` | 8 of 8, two at a time beside one | Its get with 16 MB of keys had the default timeout | The test's timeout. 14 of 14 runs passed |
| `TestRollingRestartFailsNoRequest` | None of over 200: beside up to 25 loops, and without the race detector eight at a time on two cores, or with pauses of the process of up to 4 s | Unknown. All its requests share one deadline of 45 s, which a still slower machine would reach | None |

## The scenario `overload-pause` (open)

With nodes and generator on three cores beside three busy loops, 2 of 7 runs failed at 6969da2, and 6 of 8 at 58c0a5a9 or just before. On six cores of a busy machine, it was 1 of 3, and none of 2 at 19891aaa.
The runs vary too much to show or exclude a difference between those commits.

- **The p99 of the time until `overloaded` exceeds 1 s.** In two traces, nearly all refusals that took over 0.8 s belonged to the flood's first 0.75 s, or to one more second after the pause.
  Without the client's [queue](bulk-writers-refused.md), the p99 was still 0.74 to 0.97 s, and two of three runs missed another bound.
- **The paused node loses its epoch, or lags by over 3 s.** The pause takes half of either limit, and the node then has only part of a core to catch up. That is an inference.

The scenario's bounds are unchanged.
Two deterministic tests each show one way to miss them, but not that it is the one that real processes take:

| Test | What it shows |
|---|---|
| `TestKnownIssueFirstRefusalsOfAFloodTakeOverASecond` | 4,000 writes meet a node that commits 500 a second. Most get `overloaded` after over a second in the client's queue |
| `TestKnownIssueBriefPauseEndsTheEpochOfAStarvedNode` | A node that is scheduled only every 800 ms keeps its epoch, but loses it in a pause of 1.5 s. Random delays of up to 600 ms did not suffice |

## Hedges during a download

`TestClientWithoutAFastReplyTriesAnotherReplica` failed once on a busy machine, and in 72 of 72 runs whose process was paused several times a second.
A client restarts its hedge delay after each pause of its own process, and the test raises that delay to 700 ms. The five tests of a throttled node now run in virtual time, with the same values.

## The scenario `overload`

At commit ab6661a6, it failed three times beside builds and other tests, with a closed timestamp lag p99 of up to 5 s. In the run whose logs were read, syncs of the shared disk took up to 1.5 s, and the system group lost its leader twice.
It passed eight other runs. Commit 58f9dc29 passed beside seven of those, and was not run beside the failures.
Commits 58f9dc29 and 6a7bd3f4 write [about as much per put](../cost-of-fixes.md#bytes-per-put), though that was not measured under an overload.
