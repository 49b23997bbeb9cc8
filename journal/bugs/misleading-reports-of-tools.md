# Misleading reports of nodes and commands

**Found by** independent testers (models), as smaller observations.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A copy that had missed the commit of a `recover` under a new cluster ID stayed suspended after its removal | It asked for the node records under the former ID | It also accepts the ID of its staged plan | `TestUncommittedCopyLearnsOfItsRemovalUnderTheNewClusterID` |
| SIGTERM on a full disk exited with 1 | Only the engine's fatal errors were excused | Every wait for space that the shutdown ends is | `TestSIGTERMEndsAStartThatWaitsForSpaceWithStatus0` |
| A full backup destination exited with 2 | A node reported each error of the destination as `invalid_argument` | It is `overloaded`, so the command tries for a minute, and exits with 4 | `TestFullDestinationIsNoInvalidArgument` |
| A canceled restore exited with 2 | The node's error was `invalid_argument` | It is `condition_failed`, like the command's own | `TestBatchOfAnEndedRestoreFailsAtOnceWithConditionFailed` |
| An HTTP commit's conflict lacked a key that is not UTF-8 | The request's encoding cannot represent it | `key_base64` has it | `TestConflictNamesAKeyThatIsNotText` |
| The console called a node with a full disk slow, and said that a read-only node gets no leases for being slow | It ignored the cause of a degradation, and the node's role | It uses both | `TestNoticesFitAFullDiskAndAReadOnlyNode` |
| A new node advised a `--join` that it already had | It did not look at its own | It refers to the first node's `/readyz`. That node rightly waits for all of its `--join`, since it may be an old copy | `TestNodeAdvisesOnlyAJoinAddressThatItLacks` |
| The refusal of `delete-range` for lack of memory named only the retention | Holds keep deleted intervals too | It names them | None |

## No bugs

- **A chain lacks some deleted intervals.** A tester's checker expected each one, but a run omits keys that are already deleted. In 90 s under faults, 114 of 381 deletions were not stored whole.
  A replay of the chain kept no earlier row after any of the 381, and reported 89 of 100 once their records were removed. Restores at the timestamps of 15 of the 114 had no row in their intervals.
- **`recover` added the ballast's size, which is 0, to the free space.** The term is gone, since whatever has filled the disk can take that space too.
- **`import` stores the key `Total` of a plain `key,value` table.** That is intended, because `total` is a natural name for a counter. The manual lacked the exception.

**A gap in the fix of `drain`,** found by another independent tester (a model). Case: `drain-ignores-drained-decommissioning-node`. A drain leaves a decommissioning node in that state, so two drains both approved a stop.
Such a node now counts as stopped too, so `drain` also warns while another node is only being decommissioned. `TestStopCheckCountsADecommissioningNodeAsStopped`.
