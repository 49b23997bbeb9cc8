# Clients miss a rollback that undoes a period of wall clocks ahead (open)

**Found by** an independent tester (a model). Case: `clients-miss-rollback-after-clocks-ahead`.

**How it shows.** After sealed snapshots, all nodes reboot with wall clocks an hour ahead, and then reboot again or run `recover`. Clients put rows. All nodes then boot on the snapshots, with correct clocks.
The Go, Python and Node.js clients find no row for their own puts, instead of stopping with `history_collected`. After `recover`, the Go client gets `unavailable`. A backup chain does stop.
That showed in 3 of 3 runs, in 2 of 2 with `recover`, and in 0 of 2 without the second reboot.

**Cause.** Each check takes a restart whose step is below the floor of the client's mark for the report of a node that has missed a restart. The second reboot has raised that floor by an hour, so the restart on the snapshots is below it too.
The checks are `Reading.IsRolledBackFrom`, `isLiveAfterRestart`, and `RollbackDetector` in Python and Node.js. Cursors use the first. A scan cursor got `timestamp_refused`, because its timestamp was an hour ahead; by reading, it continues once that hour has passed. A watch cursor was not tried.

**Fix left to try.** None was attempted. Timestamps alone cannot tell the two cases apart, but the list of restarts can: that of a node that lags ends with a restart that the client's own list has, and that after a rollback ends with one that it lacks.
A client would keep the list of its mark, and stop at a restart that is missing from it, and is after its first entry and below the mark's floor. The risk is a false stop, as from the gaps in a list from before `finalize`. A cursor has no list, and `recover` starts a new one.

**Test.** `TestKnownIssueClientMissesARollbackAfterClocksAhead`, for the Go client and two reboots. With a clock offset of 0, its client stops.
