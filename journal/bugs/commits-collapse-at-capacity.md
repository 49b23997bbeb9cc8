# Commits across ranges collapsed at capacity, and while a node was down

**Found by** `benchmarks/transactions`, with its errors counted by message. Over 95% of the failed commits got `overloaded` from their client's window.

| How it showed | Cause | Fix |
|---|---|---|
| Without a fault, 2.5 times as many attempts were aborted as at 27f54bb7, and ten times as many commits failed | An overload makes a fifth of the parts late. Each late part had [its queue refused](queued-parts-of-dead-gateway.md), and the retries added load | A queued part is refused only once its connection has sent no step for 100 ms |
| With that alone, more commits still failed than at 27f54bb7 | Each late part started a recovery, about 20,000 a second, although its coordinator was about to decide it | A node with 256 undecided parts or more waits up to 1 s for a sender that is not idle |
| After a node died, half of the commits failed, also after the failover | A vote waits 10 s for a replica that lacks the decision. Meanwhile it asked all voters of those ranges each second, which took half of the store's thread | A range that has answered "decided, but not replicated" is asked again only when those 10 s end |

**Result.** `benchmarks/transactions --keys 500000` with only its phases of commits, 30,000 a second, on a 32-core AMD EPYC virtual machine. The first table has only the phases without CPU steal.
The last column was measured without the condition of 256 parts; a node of that load has thousands.

| Failed commits in ten seconds | 27f54bb7 | Without the second fix | With all three |
|---|---|---|---|
| Without a fault | 138; 289 | 21,681; 15,334 | 551; 1,552 |
| Recoveries meanwhile | 114,568; 161,083 | 207,619; 169,797 | 23,780; 18,241 |
| After a node's death | 155,836 | 155,478; 112,229; 110,747; 163,271 | 106,358; 87,843 |

Three further alternating pairs compared 27f54bb7 with the final code, d71d4529, under CPU steal that differs by run:

| Failed commits, and CPU steal | 27f54bb7 | d71d4529 |
|---|---|---|
| Without a fault | 95,308 at 8%; 289 at 0%; 89,742 at 16% | 16,793 at 4%; 24,186 at 6%; 41,393 at 11% |
| After a node's death | 199,550 at 12%; 157,660 at 2%; 195,488 at 13% | 155,082 at 12%; 115,145 at 4%; 108,374 at 10% |

So a third of the commits or more still get `overloaded` after the death. The load is then above the capacity of the remaining nodes, and the commits that wait for the failover add to it.
Without a fault or steal, somewhat more fail than at 27f54bb7, where [other runs](../cost-of-fixes.md#from-27f54bb7-to-333d9d5c) had 265 to 56,125. The higher CPU cost of a commit was not traced.

**Cost.** On a busy node, a part whose coordinator is alive but stuck holds its keys and its range's reads for 1 s instead of 0.5 s. If a gateway dies in the last 100 ms of a lock's recovery delay, one more of its parts can take the lock, so its keys wait about 0.6 s instead of 0.5 s.
After a short outage of a follower, votes stay in memory for up to 10 s longer.

**Tests.** `TestLateLockAbortsNoQueuedPartOfAnActiveSender`, `TestQueuedPartsOfASenderThatDiesLateShareOneRecoveryDelay`, `TestBusyNodeRecoversNoLatePartOfAnActiveSender`, `TestBusyNodeRecoversOnceTheSenderIsIdleOrAfterASecond`, `TestStepShowsTheLaterStepsOfItsConnection`, `TestVoteThatWaitsForADeadFollowerSendsNoRepeatedInquiries`.
