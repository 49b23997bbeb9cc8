# Downtime, and clocks that return

## The problem

After most clocks have been a year ahead and return, they are behind the [cluster time](cluster-time.md) for good. Two things then went wrong, and the first also after any backward step.

- **A downtime counted as nothing.** After all nodes had been down for 15 s, reads with a staleness of 14 s missed writes from before, on every node. A node without a majority did the same to `max_staleness`.
- **A UUIDv7 from the time ahead** was deleted after a day, which raised its range's floor by a year. Every UUIDv7 of a correct clock then got `outcome_unknown`. I found this by reading, and the simulation confirms it.

## The design

A node saves the cluster time with the kernel's boot ID and boot clock, whenever it has moved by 100 ms against the monotonic clock. Until the next process is synchronized,
that time plus the downtime is the floor of its wall clock. So neither the timekeeper nor the estimate needs a new input, and a minority of wrong estimates is outvoted like wrong clocks.

| Option | Verdict |
|---|---|
| Refuse `max_staleness` while the wall clock is behind the saved time | Not built: it misses a clock that is behind by less than the downtime, and stops the last region's export |
| The difference between the saved and the present wall clock | Only after a reboot, and only if both are behind the saved time. Otherwise a machine that boots with a clock in 1970, and is corrected, would add 57 years |
| **The boot clock** | Chosen. It is exact for any restart of the process |
| Also use it to ignore clocks that are ahead at a restart | Not built: the time would step a minute later anyway |

The leaseholder adds its wall clock's lag to the issue time of a UUIDv7 before it deletes the record. I first only skipped such records. Their range then scanned and proposed for ever, which the default seeds showed.

## Checks

Three real processes on a shared machine, with a put, a 3 s read on each node, a read of old history and a repeated UUIDv7 every 300 ms. One, two or three clocks stepped a year ahead or behind for 70 s and returned for 66 s,
or all nodes restarted with such clocks and again with right ones. Each run ended with 15 s of downtime.

No request failed, no history or request record was lost, and the downtime hid no write in any of the eight runs. Before, it did in both runs with restarts; the others were not measured.
The first write after a restart of all nodes within a second is visible to 3 s reads about 0.45 s late. That also happens with right clocks.

The price is one small synced file at each start and step, one every 5 s while the time slews, and a wake-up each second.

## What remains

No clock but the wall clock runs through a reboot. And a majority that is a year ahead still moves the time for good, because it looks like a year of downtime.
