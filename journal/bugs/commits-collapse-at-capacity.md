# Commits across ranges collapsed at capacity, and while a node was down

**Found by** `benchmarks/transactions`, with its errors counted by message. Over 95% of the failed commits got `overloaded` from their client's window.

| How it showed | Cause | Fix |
|---|---|---|
| Without a fault, 2.5 times as many attempts were aborted as at 27f54bb7, and ten times as many commits failed | An overload makes a fifth of the parts late. Each late part had [its queue refused](queued-parts-of-dead-gateway.md), and the retries added load | A queued part is refused only once its connection has sent no step for 100 ms |
| After a node died, half of the commits failed, also after the failover | A vote waits 10 s for a replica that lacks the decision. Meanwhile it asked all voters of those ranges each second, which took half of the store's thread | A range that has answered "decided, but not replicated" is asked again only when those 10 s end |

**Cost.** If a gateway dies in the last 100 ms of a lock's recovery delay, one more of its parts can take the lock, so its keys wait about 0.6 s instead of 0.5 s.
After a short outage of a follower, votes stay in memory for up to 10 s longer.

**Tests.** `TestLateLockAbortsNoQueuedPartOfAnActiveSender`, `TestQueuedPartsOfASenderThatDiesLateShareOneRecoveryDelay`, `TestStepShowsTheLaterStepsOfItsConnection`, `TestVoteThatWaitsForADeadFollowerSendsNoRepeatedInquiries`.
