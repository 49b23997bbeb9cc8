# A transaction's concurrent read outlasted its deadline

**Found by** an independent tester (a model), as a lead from the code.

**Cause.** In the Go client, a second read waited on a mutex until the first had chosen the timestamp.

**Fix.** It waits on a semaphore, with its own context.

**Cost.** One allocation per run. **Test.** `TestReadBehindATransactionsFirstReadEndsAtItsOwnDeadline`.
