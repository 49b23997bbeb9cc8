# A Go client that a rollback had stopped answered a commit with `unavailable`

**Found by** an independent tester (a model), in 71 commits of 2 runs. A program that only commits retried, and never dialed again.

**Cause.** The end of the client's lifetime ends each wait of a commit like a timeout. Once the last clock sample was old, each commit began with such a wait.

**Fix.** A stopped client replaces the `unavailable` of a commit with the cause of its stop. An unknown outcome stays unknown.

**Cost.** None. **Test:** `TestStoppedClientAnswersACommitWithItsStopError`.
