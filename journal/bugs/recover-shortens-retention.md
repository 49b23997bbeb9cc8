# `recover` shortened the retention

**Found by** independent testers (models). Cases: `recover-resets-retention-setting` and `recover-forgets-longest-retention`.

**How it showed.** With a retention of 1 h, versions under a minute old were collected after a recovery. Either no system member had survived, or the node with the longest `--retention` started last.

**Cause.** The new system state took only the explicit settings, and only from a member. It learned each flag from that node's first heartbeat.

**Fix.** The plan carries each survivor's flags, and the settings of the newest view. A value that would otherwise fall becomes explicit. Nodes store the view when a setting changes.
A read-only region without a node, which was dropped in the same place, is kept too.

**Cost.** A shorter `--retention` that is first given during a recovery needs `setting reset` to take effect. While a survivor runs an earlier release, the plan omits the flags, because all voters must build the same state.

**Test.** `TestRebuildShortensNoRetention`, `TestRebuildKeepsAReadOnlyRegionWithoutNodes` and `TestRestartedSurvivorOutsideTheSystemGroupKeepsTheRetention`.
