# Clients cannot write after a restore that undoes clocks ahead (open)

**Found by** an independent tester (a model). Case: `rollbackcheck4-rollback-history`, with `snapshot:1h dial put sleep:2 put restore-copies put:other`.

**How it shows.** After the copies are taken, the nodes reboot with clocks an hour ahead, and clients write. The cluster is then restored from the copies, with correct clocks.
Each put of those clients fails: with `timestamp_refused` in Python and Node.js, and with `unavailable` in Go. Their gets succeed, and so do the puts of new clients. That showed in 5 of 5 runs, and in 0 of 2 with correct clocks.

**Cause.** A client's last commit is the lower bound of its later writes, and a new cluster generation does not reset it. By reading, the writes resume once the cluster time has reached it.

**Fix.** None was attempted. A reset must not let a write pass one of the same client that the recovery has kept.

**Test.** `TestKnownIssueClientNeitherStopsNorWritesAfterARestoreThatUndoesClocksAhead`, for Go.
