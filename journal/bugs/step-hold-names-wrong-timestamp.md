# The hold of a time step named a timestamp before the last writes

Found by an independent tester (a model). Cases: `time-step-hold-precedes-last-writes` and `time-step-hold-after-recover-names-last-backup`.

**How it showed.** The documented export and import exited with 0, but lacked the last 1.75 s of writes. After `recover`, they installed the state of the last backup.

**Cause.** The hold was at the last observed time, and leaseholders write for 3 s beyond that. `recover` counted its step from any hold that only a view had, which included a backup chain's.
By reading, a third case: if the first row with a TTL was written between two steps and reported after both, only the first step's start was held.

**Fix.** Before a step, the leader observes the highest expiration. A recovery plan keeps the view's hold under a label of its own. Both use existing commands and fields, so mixed releases build the same state.
From cluster version 8 on, the start of the last pending step gets a hold too.

**Cost.** One command per step. A row with under 3 s left at the last heartbeat is not rescued; it would have expired during the step's wait.

**Tests.** `TestStepHoldIsAboveEveryEarlierWrite`, `TestStepHoldOfARecoveryIsAboveTheLastWrite`, `TestLateReportHoldsTheStartOfTheLastStepToo`.
