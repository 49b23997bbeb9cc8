# The final checks

The last change of the product is ab73608, which keeps history 500 ms longer. The one before it is 0d5a0bc. All runs shared one machine of 32 cores.

| Check | Commit | Result |
|---|---|---|
| 200,000 new seeds | 44ef5fe | Three failed: two in the clock code, and one [repeated a term](bugs/sole-voter-copy-repeats-term.md). All are fixed |
| 200,000 new seeds | 0d5a0bc | One failed, which ab73608 fixes. Its trace also showed [an open bug](bugs/resumed-leader-sets-time-back.md) |
| 100,000 new seeds | b014729 | [One failed](bugs/restarted-node-misses-step.md), and is open |
| The independent testers' 99 first scripts | Three times at 44ef5fe, once at 0d5a0bc | 94 passed each time. Five cannot set up their case, because of fixes; adapted copies passed once at 0d5a0bc |
| 670 mutations | 44ef5fe | 667 were caught. Two have stricter tests now, which catch them. A property test missed the third, and caught it in three further runs. The seven later ones were caught |
| An independent tester's (a model's) recorder, with partitions and power losses | 0d5a0bc | No violation in 104,019 writes and 207,158 reads |
| The audit | 0d5a0bc | **Failed**: 38 writes and strong reads were late after a fault. After the loss of a node, the worst took until 5.2 s instead of 3.5. No answer was wrong |
| The fault suite, for 4 minutes | b014729 | No violation in 101,583 writes and 484,416 reads, with 57 faults |
| Upgrades from 8f6abe5, 697212c and 0114cf0, after SIGTERM and SIGKILL | 0d5a0bc | All six opened whole |
| [450 nodes](early-benchmarks.md#450-idle-nodes-on-one-machine) through the loss of a node, the system leader and a region | ab73608 | No failed request and no wrong answer. One node of 256 MiB logged that it exceeded `--memory` |
| The README's test command, in a fresh clone on 2 cores without root | 449f7ae | Passed in 21 minutes |
| The README's demo, in a fresh clone | b014729 | It started, and served a put and a get |

Three results remain unexplained or weak:

- Each large run of seeds found new bugs, so more are likely, above all after suspensions and restores.
- Four tests of `internal/server` timed out under the race detector at a load average of about 70, and passed on a quieter machine: `TestWritesSucceedThroughAVeryDistantRelay`, `TestRolesOverTLS`, `TestWriteTimeoutCoversTheWaitBehindUnreadReplies` and `TestNodeJoinsWithoutWaitingForACutOffSeed`.
- A fifth run of the script for snapshots during a rewrite stopped in its setup, because a replacement node had no replica of a range. It was not traced.

## After the fixes since 27f54bb7

The last change of the product is 9ca0301e, which [keeps the log entries of a Ready](bugs/compaction-during-ready-panics.md). Before it, 0d025749 changed the clients' transactions and undid a change of step holds.
All runs shared one machine of 32 cores, mostly at a load average of 40 to 90.

| Check | Commit | Result |
|---|---|---|
| 100,000 new seeds, 20,000 of them with a restore from copies, and half of those with transactions | 9ca0301e | One failed, [in the oracle](bugs/oracle-counts-dropped-commit.md) |
| 45,000 new seeds | 0d025749 | One failed, which 9ca0301e fixes |
| The independent testers' 239 scripts | 0d025749 | All passed, once |
| 624 mutations | 6a7bd3f4 | 621 were caught. The other three have other tests now |
| Those three, and the mutations of the files changed since | c4b81527 | All 51 were caught |
| An independent tester's (a model's) record against 146 promises | be8b30f5 | 134 held, many only in spot checks. Four were broken by known issues, and eight not checked. No acknowledged write was lost |
| Nine nodes with imported shipments, under kills, pauses, partitions and power losses | be8b30f5 | Two runs, with no violation in 3.7 million reads and 308,000 writes |
| The [audit](../audit/README.md) | 0d025749 | **Failed** |
| 40 fault scenarios, once each | 0d025749 | 38 passed. **`overload-pause` failed** on its closed timestamp lag, and **`large-replies`** on a timeout and its memory. Both are known issues |
| Data and exports of 8f6abe5, 697212c, 5fbf26e, 2d09ae0a, 27f54bb7 and 58f9dc29, and the backups of the last three, after SIGTERM and SIGKILL | 9ca0301e | All twelve opened whole |
| A loaded upgrade from 27f54bb7, back, forward and `finalize`, on three and on six nodes | be8b30f5 | No failed request. The same on three nodes at 9ca0301e, with the Go clients of be8b30f5 or earlier |
| [450 nodes](early-benchmarks.md#450-idle-nodes-on-one-machine) through the loss of a node, the system leader and a region | 9ca0301e | No failed request, and no wrong answer in 390,390 reads. One node of 256 MiB logged that it exceeded `--memory` |
| 450 nodes after SIGKILL of all | 9ca0301e | Every range served after 10.8 s. The 5.8 million checked reads of that run preceded the restart |
| The scenario `restart-all` with `--nodes 450 --keys 100000` and 256 MiB, twice with 20,000 ranges and once with 2,000 | 9ca0301e | No wrong answer in 265,000 checked reads; 9,700 others failed. **All three failed** the check that each node serves its replicas within 30 s, at a timeout of the directory. That check lists all ranges for all nodes at once, which may be the cause; it was not traced |
| The README's two commands, in a fresh clone on 2 cores without root | 4ad7f82e | The demo served a put and a get, and the tests passed in 6 minutes |

Every group of new testers still found bugs, and most fixes of holds and reservations caused one. So more are likely there.
