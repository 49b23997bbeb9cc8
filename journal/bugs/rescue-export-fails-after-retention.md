# The rescue export failed once the retention had passed

**Found by** an independent tester (a model). Case: `operator-rescue-export-fails-after-retention`.
One range of nine nodes lost its majority, and the system group kept its own. After the retention, `export --max-staleness` got `history_collected`.

**Cause.** That range closes no later timestamp. Only replicas without a majority stopped collecting, so the other ranges collected the last timestamp that all could serve.

**Fix.** The system leader does not raise the collection bound while the directory lists a range without a live majority. No format changes, and a leader of an earlier release behaves as before.

**Cost.** During such an outage all disks keep every overwritten version, as under a hold. Collection resumes while any live node's disk is low, because one lost range must not stop the writes of all others. The snapshot is then lost as before.
While a voter is down, the leader scans the directory's distinct voter sets every 3 s. After `recover`, the retention applies again, also to the timestamp that it prints: the case's export succeeded in three of three runs, and its later read at that timestamp in two.

**Test.** `TestBoundStaysWhileARangeHasNoMajority`.
