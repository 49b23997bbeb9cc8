# A read-only transaction mixed rows from before and after `recover`

**Found by** a developer (a model), by reading, after commits had begun to refuse reads that precede a recovery.

**Symptom.** A run that wrote nothing could return a row that the recovery then dropped, beside one that it had already rolled back.

**Cause.** Each get and scan compared the cluster generations of its own parts, but nothing compared those of a run's reads.

**Fix.** The Go client compares the generations of all reads of a run, and of their confirmation. A mismatch fails the read, and `Transact` runs the function again, once per generation. It costs one comparison per read.

**Test.** `TestReadOnlyTransactionRunsAgainAfterARecovery`.

The Python and Node.js clients have [their own fix](grpc-transaction-spans-recovery.md).
