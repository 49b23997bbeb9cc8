# Many splits multiplied a range's retry records

An independent tester (a model) found it on real processes, without a fault. Commit 697212c has it too.

## Expired records

**How it showed.** 400,000 small puts, 35 s without load, 600 splits on request, and a restart. The node had run in 250 MiB. Its start took 19 s and 7,810 MiB at `--memory 2GiB`, and so did the next.

**Cause.** A split on request or by load copies all of the range's retry records to both halves. A running node had released the expired ones by its closed timestamp.
A replay of the log has no closed timestamp, and released records only after a write. So each replayed split copied them.

**Fix.** A split first releases the records that have expired at its own timestamp, which every later write of both halves exceeds. The same start now takes 0.9 s and 185 MiB.

**Cost.** None. No format changes, because lookups already ignore expired records.

**Test.** `TestSplitCopiesNoExpiredRecord`, with a mutation.
