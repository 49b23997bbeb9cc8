# A lowered memory limit could block the large batches of new watches

**Found by** an independent tester (a model), in a unit test. It was not seen on real processes.

**Cause.** The charge of an unverified stream is at most the difference of two limits, which `SetLimit` changes one after the other. In between, it was negative. Such a charge was not acquired, but was released, so the semaphore lost that much until a restart.

**Fix.** The charge is at least zero.

**Test.** `TestBatchDuringSetLimitLeaksNoMemory`.
