# Deletions of intervals stopped the store's thread

**Found by** an independent tester (a model). Case: `concurrent-delete-ranges-stop-cluster`.

**How it showed.** 60 concurrent `delete-range` calls over 1,000 empty ranges ended 16 epochs, and an unrelated key was unavailable for 85 s. A follower that had missed 60,000 deletions refused 3 s reads for over a minute.

**Cause.** Each applied deletion adds a fence to the read cache, which rebuilt the union of all pending ones. The gateway then kept a fence for each range of each unknown deletion. Every write visited all of those, and every settlement copied them.

**Fix.** Both keep their spans in one immutable interval tree, `base/spantree`. The gateway's fences of single keys are ordered too, since each part of a deletion visited all of them.
The same load now succeeds, with at most 0.7 s between two successful probes, and the follower serves after 0.9 s. So deletions need no refusal beyond the existing limit on their memory.

**Failed attempt.** A B-tree of disjoint fragments allocated 5.5 kB per fence, above the limit of an existing test.

**Cost.** A tree search per cached read, while any fence exists.

**Tests.** `TestFenceChangesDoNotCopyTheUnion`, `TestSettlingADeletionDoesNotCopyTheOtherFences`.
