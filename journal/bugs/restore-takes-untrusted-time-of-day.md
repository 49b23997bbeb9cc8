# `restore` and `watch --until` took a time of day that reads refuse

Found by independent testers (models). Cases: `restore-at-time-of-day-omits-writes` and `watch-until-time-of-day-ends-early`.

**How it showed.** The cluster time was an hour ahead. A restore to the time just before a mistaken deletion had the data of an hour earlier, and a watch ended after 1 of 10 puts. Both exited with 0.

**Cause.** A manifest did not record whether its timestamps tell the time of day. `watch` checked only `--timestamp`.

**Fix.** Each manifest has `min_time_of_day`, from a node's clock after the run's timestamp was chosen. `restore` refuses an RFC 3339 time below that of the covering run, and prints its nanoseconds.
`watch` checks `--until` at its start, and again at its end, since a step can pass it. It refuses one below `--timestamp`.

**Cost.** One call per run. Earlier releases ignore the field, and their runs cannot be checked. One node with a wrong clock can make a run's times refused.

**Tests.** `TestRestoreRefusesATimeOfDayOfARunWithAClockOffset`, `TestCommandsRefuseATimeOfDayWhileTheClusterTimeIsOff`.
