# A restore took a node of 128 MiB beyond its memory

**Found by** an independent tester (a model), at 4eacda4d. Case: `restore-exceeds-memory`.

**How it showed.** A backup with 100 rows of 1 MiB and 500,000 small ones took a node to 194, 201 and 211 MiB, where the limit is 192.

**Cause.** A task decoded a whole buffer of 4 MiB before it checked its size. A small record takes many times its size once decoded.

**Fix.** The size is checked after each record. The highest peaks of three runs were 163, 174 and 178 MiB.

**Cost.** One function call per record; not measured.

**Not rerun.** The tester also saw 222 to 265 MiB in a restore into a cluster with deleted rows. The buffers of the reads still do not follow `--memory`.

**Test.** `TestRowSetStaysWithinItsMemoryDuringOneBufferOfSmallRecords`.
