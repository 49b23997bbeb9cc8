# Clients missed a rollback to before a `recover`

**Found by** an independent tester (a model). Case: `clients-miss-rollback-to-earlier-generation-or-release`.

**How it showed.** Clients connected after a `recover`, and all nodes then rebooted on sealed snapshots from before it. Python and Node.js found no row for their own put, and Go got `unavailable` for good.

**Cause.** A mark was compared only with its own cluster generation, and any other generation counted as a recovery.

**Fix.** A client stops if a live node of a lower generation has a later heartbeat than the mark, and a step after the mark's floor.
The lower generation alone was rejected as proof: a lost node reports it too, and so does a survivor during `recover`.

**Cost.** A lost majority that runs again as a second cluster, against the runbook, can stop the clients that reach it.

**Tests.** `TestGoClientStopsAfterARollbackToAnEarlierGeneration`, and `TestClientStopsAfterARollback` in `clients`.
