# Recovered copies refused their next start

**Found by** an independent tester (a model). Cases: `recovered-copies-refuse-next-restart` and `half-recovered-copies-cannot-restart`.

**Cause.** Copies at other addresses get a new cluster ID, and only the process that had applied the plan excused the former one. The next process found it in `--cluster-id`, or in the answers of seeds that had yet to commit, and exited.

**Fix.** The commit first adds the former ID to the file `former-clusters`. A node accepts those IDs in `--cluster-id`, and from seeds at the addresses of its own peers. A new node with a former ID still cannot join, because it may be meant for the original cluster; `recover` says to update the flag.

**Test.** `TestRecoveredCopiesRestartWithTheirOriginalClusterIDFlag` and `TestCopyThatAloneHasCommittedARecoveryRestarts`.
