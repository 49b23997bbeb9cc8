# A restart of 450 nodes flooded the system group

**Found by** a developer (a model), with `go run ./benchmarks/profile wide` at 1b57a63. It was a regression of a0a2b02, which has [every restarted replica ask the directory](bug-old-disks-form-a-former-quorum.md).
70 s after a restart of all nodes the ranges did not all serve, and the system group had a new leader every two seconds.

**Cause.** An unlisted range got no answer, so each of the 750,000 replicas also published its range, at every retry. Each check also read all 450 node records.

**Fix.** The agent reports a lookup without an entry, and only then does the replica publish. The search for a further node ends at the first one.

**Cost.** The lookups remain. Every range served 26 and 31 s after the restart, with nodes of 512 and 256 MiB, against 9.7 s at 05ed0db with 256 MiB. These are single runs on one shared 32-core machine, with the data on tmpfs.

**Test.** `TestRestartedReplicaPublishesOnlyAnUnlistedRange`.
