# A step of the wall clocks hid a rollback from cursors

**Found by** an independent tester (a model). Case: `clock-step-hides-rollback-from-cursors`.

**How it showed.** All nodes rebooted on sealed snapshots, and their wall clocks then stepped by 700 ms. One scan returned `new, old, old, old, old`, and a watch resumed without an error.

**Cause.** A cursor's mark was compared only with the present `MinStalenessTimestamp`. A jump of the voters' wall clocks, or a pause, raises that like a second reboot.

**Fix.** A node keeps the first sample of its process, and compares each mark with that too. Any earlier reading is valid for this, since a node may always have missed a step.
A node that follows the cluster back to an earlier time replaces the sample.

**What was rejected.** The sample could be saved with the clock. But that file can outlive the disks to which it belongs, and a sample from a lost history refuses valid cursors.

**Cost.** One atomic load per part of a scan and per batch of a watch. No format changes.

**What remains.** A node that gets its first sample after the later step notices nothing, and a Go client still uses only its present reading. That needs the gaps between floor and step in the state of the system group, and in each reading: a change of two formats.

**Tests.** `TestCursorExposesARollbackAfterAClockStep`, `TestFirstSampleOutlastsStepsButNotARollback` and `TestKnownIssueSecondRebootHidesARollbackFromCursors`.
