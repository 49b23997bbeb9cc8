# Commits with many reads cost nodes their epochs

**Found by** independent testers (models). Cases: `commits-with-many-intervals-stop-nodes`, `commits-with-shared-read-keys-stop-nodes`.

**How it showed.** 32 commits of 2,000 read intervals, or 400 callers that had read the same 5,000 rows, stalled the store's thread for seconds. Requests to other ranges failed.

| Cause | Fix |
|---|---|
| A reader of a key visited all its other readers | Shared and exclusive holders have separate indexes |
| Every span was compared with every other | Spans are sorted and joined, and are searched only for exclusive keys |
| One pass locked every waiting commit | A pass has 10 ms for new writes and 10 ms for resumed ones. Ranges take turns |
| Each finished validation admitted all running ones again | They stay blocked until their own has finished |
| A lock's memory counted toward no limit | Each key or span counts 128 bytes toward the requests in progress and the undecided parts |
| Reservations had no limit | A range keeps the oldest 16 MiB |

**Failed attempts.** With a budget of zero, the simulation found two ways in which writes that only waited for the clock or a split caused passes without end.

**Cost.** Two readings of the clock per step. Commits of many small keys are refused as `overloaded` sooner.

**Tests.** `lock_table_test.go`, `TestCommitsBeyondTheLockBudgetWaitForLaterPasses`, `TestReadKeysCountTowardTheRequestsInProgress`, `TestOnlyTheOldestReservationsStayBeyondTheLimit`. Half of the random seeds run with a budget of zero.
