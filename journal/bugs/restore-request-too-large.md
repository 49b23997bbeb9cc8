# A chain of many small segments could not be restored

**Found by** an independent tester (a model). Case: `verified-chain-cannot-be-restored`. With 10,000 ranges and 66 runs, a request had 74 MB.

**Cause.** A task was sized by its records, and its request listed all its segments.

**Fix.** A segment's description counts toward its task, and requests omit the spans. If over 16,384 segments still overlap one task, as after that many runs,
the command reads them itself, and divides the task so that each part names only the segments with the last change of one of its keys.

**Cost.** Such a task's segments are read once more, and the command keeps its keys in memory.

**Tests.** `TestTasksOfManySmallSegmentsHaveSmallRequests`, `TestDividedTaskRestoresTheSameRows`.
