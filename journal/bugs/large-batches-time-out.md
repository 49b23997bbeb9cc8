# Large batches get outcome_unknown instead of overloaded

**Found by** the fault scenario `client-limits`, in which 50 Go clients send batches of 15 MB. An independent tester (a model) found that it fails when short of processor time.

**Causes.** A trace of each write's attempts showed the last three.

1. A refused write of 1 MiB was uploaded again about five times a second by each client, which took the processors from the admitted ones.
2. A batch resent writes until 1.25 s of 5 were left, but an overloaded node queues a write for up to 2 s.
3. The load made the leaseholder degraded. After its lease had moved, the queued writes went from node to node until their timeout, past the throttle.
4. The client abandoned the writes in flight to that node before their refusals arrived. Their outcome was then unknown, and the next leaseholder refused their repeats.
5. A node that suspects itself refuses with `unavailable`, which was repeated until the timeout.

**Fix.** Probes with large writes back off, up to a second. A batch leaves a large write 3 s, but at most half of its timeout. After that time, a large write that was refused in either way goes to no other node. A client awaits the answer of a degraded node that has just refused large writes.
On two cores, the first two changes alone failed 3 of 6 runs, and the first three 2 of 10.

**Cost.** Under overload, a batch of large values gets `overloaded` after half of a 5 s timeout instead of three quarters.

**Priority for repeats.** A write that was unanswered when its degraded leaseholder handed over competed with first attempts at the overloaded successor. Repeats of unknown outcome may now double that node's limit, and so its queue.
`TestRepeatedWritesHavePriorityAtAnOverloadedNode` fails without that. The three loads of large writes, on two cores, had unknown outcomes in 1 of 4 runs before, and in none of 7 after.

**What remains.** With three nodes and the load on two cores, another client's read can still fail while 200 gRPC callers upload their batches, as in 1 of those 7 runs.
In nine later runs of the whole scenario on two cores, no such read failed, but the 50 Go clients had unknown outcomes in two, which ran at the same time. That was not traced.

**Tests.** `TestRefusedLargeWritesBackOff`, `TestLargeWriteOfABatchIsNotResentTooLateForTheQueueOfItsNode`, `TestThrottledLargeWriteDoesNotGoToANewLeaseholderAfterItsDeadline`, `TestLargeWriteAwaitsTheRefusalOfAnOverloadedNodeThatHasLostItsLease`, `TestLargeWriteThatASlowLeaseholderKeepsRefusingIsOverloaded`.
