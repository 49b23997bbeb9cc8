# An export, and a clock that was ahead, let a hidden pause through

**Found by** a model, from the documented limits of [an earlier fix](clients-accept-answers-from-before-a-pause.md). Case: `hidden-pause-fools-export-and-new-commands`.

**How it showed.** A node was suspended for 12 s with both its clocks, and resumed cut off. `export --max-staleness 5s` wrote the value from before the pause.
So did `get --max-staleness 5s`, if the node's wall clock or the cluster time had been 12 s ahead.

**Cause.** The export measured the age only on the nodes' clocks. A new client compared its wall clock with the nearer of the node's two clocks, and one that is ahead is nearer after a pause.

**Fix.** The export checks each node's clock as the other commands do. It adds a possible pause to the age, or waits for a heartbeat. A node without one still supplies its replicas, but no time.
All three clients take the lead over the cluster time, which no single wall clock moves. They take the larger of the two leads if the cluster time is ahead of their own clock, or has been corrected within two minutes.
Always taking the larger lead would bring back `one-slow-wall-clock-stops-reads-of-new-clients`.

**Cost.** The first reads with a staleness of a new client also wait 1 to 2 s, or fail in a cut-off region, in two more cases: the cluster time is behind most wall clocks, or the node's wall clock is slow within two minutes of a correction or a reboot of all voters.
Those two minutes [do not elapse without a majority](slow-wall-clock-refuses-bounded-reads-after-two-minutes.md).
An export whose own clock is ahead needs a `--max-staleness` that covers the difference, if no majority runs.
The audit met that once: all wall clocks had been set back by a minute, and the cluster time was 2.7 s ahead of the export's clock. A pause of a minute, with correct wall clocks and a cluster time that is 63 s ahead, gives the same messages.

**What remains.** In the first minute after most wall clocks are set back, no node marks the cluster time as ahead. A pause then looks shorter by that lead, unless the lead exceeds it.

**Tests.** `TestExportCountsAPossiblePauseInTheAgeOfItsSnapshot`, `TestClockThatIsAheadShortensNoPossiblePause`, `test_cluster_clock.py` and `cluster_clock.test.ts`.
