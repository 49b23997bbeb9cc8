# Python and Node.js transactions mixed rows from before and after `recover`

**Found by** a developer (a model), while fixing [the Go client](transaction-spans-recovery.md).

**How it showed.** Of three real nodes, one was stopped during a transfer between two accounts of 1,000. A transaction read the first account, the other two nodes were killed, `recover` dropped the transfer, and the transaction read the second. Both clients returned a sum of 1,500.

**Cause.** gRPC replies had no cluster generation, so the clients could not compare those of a run's reads.

**Fix.** `GetResponse` and `ScanResponse` have the generation of the replicas that have answered. As in Go, a mismatch within a run or its confirmation fails the read, and the function runs again, once per generation.
In the same case, all three clients now return 2,000 from a second run.

The field is `optional`, because zero is the generation of a new cluster. Taking an earlier release's reply for zero would fail transactions during the upgrade of a recovered cluster.

**Cost.** Two bytes per reply, or up to six after a recovery. Replies of an earlier release are not compared, so the fix needs upgraded nodes and clients.

**Tests.** `TestReadOnlyTransactionRunsAgainAfterARecovery` in `clients`, and `TestReadResponsesHaveTheClusterGeneration`.
