# Late leaseholders, and what the audit can demand

## The violations

Five partial runs of the [audit](../audit/README.md) at 2d09ae0a, with `--rate 300`, had 2,631 violations. Three of them repeated only degradations. The load average was 30 or more on 32 cores.

| Violations | Fault | Cause |
|---|---|---|
| 1,876 | Delay, packet loss, low bandwidth | The request went through the slow node's own gateway |
| 330 | 50 kB/s on a leaseholder | Its verdict took 4 s, or never came |
| 208 | A suspension of both clocks, and then isolation | The node could not know |
| 148 | Five clocks stepped forward, and the system leader failed | The cluster time stopped for a TTL |
| 31 | A delay of 1 s | At least one range was unavailable for over 5 s. Not traced |
| 22 | A paused node | Requests ended up to 280 ms after the 3.5 s |
| 8 | 30% packet loss | Probably a stalled connection |
| 8 | The end of a delay; a restart behind one | Reads left their region, or were too recent |

## Options

| Option | Outcome |
|---|---|
| A shorter TTL | Not built. It [costs epochs](leases.md#failover) whenever nodes are short of CPU time |
| An epoch that a successor awaits ends 400 ms sooner | Built. The commit of that end, its announcement and the settling entry overlap with the time until the expiration. Writes are still acknowledged only after it. `trust_lease`, redundancy waivers and holds rely on a heartbeat for 400 ms less |
| The successor asks at once that the epoch end | Not built. A node that a relay reaches would lose all its leases |
| Only a late heartbeat or a late answer ends an awaited epoch | Built. Refusing single heartbeats failed for a delay toward the node, because its answers then caught up. The difference of two expirations was a wrong measure of that delay: it counted the search for a relay |
| The request for the predecessor's floor also uses the connection of the updates | Built. It ends the stalled handover on three nodes, which have no relay |
| Requests wait at the successor for 2 s instead of 1 | Built. Otherwise they can be at another replica when the lease settles |
| Followers judge a peer by its delay, and take its leases | Built in "Let followers take the leases of a late peer", and removed in the next commit |

The last option had 357 late requests through other gateways in seven faults of 50 kB/s, against 335 without it, in one run each, side by side.
In the simulation it ended the late writes beside a saturated or lossy leaseholder, but caused some beside a saturated system leader.
Its election discards a transfer that is about to arrive, and the successor then needs a whole round trip through the queue. The gains of the other changes were not measured singly.

## Writes that were stamped seconds ahead

A full run then had 37 reads that missed a version which a strong read had returned over 4 s earlier. In the 13 that I examined, the write had been acknowledged less than 3 s before.
All nodes had restarted with slow wall clocks, so the cluster time omitted the downtime, but a client's clock did not. The fence of its unknown write moved a leaseholder's clock 2.7 s ahead.
A previous commit that is over a second ahead is now refused until the clock is near it.

## What no system can do

The audit counts two kinds of requests as *unavoidable* if they stay within a bound, and as violations otherwise. The Go client has no such allowance.
These were the first bounds. [A review](test-strictness.md#the-changes-after-2d09ae0a) has narrowed them, and the [audit's manual](../audit/README.md) has the current ones.

**Requests through a slow node's own gateway.** A write needs a second disk, and a strong read needs the word of another node. So the gateway must send a message, and afterwards its reply.
With a delay d on all that it sends, that takes over 2d, which exceeds the audit's 2 s from d = 1 s on. The bound adds d for the reply, d for each documented round, and d for one redirect, because the audit moves leases all the time.
A call may fail only at its timeout, and only if that bound reaches it.

Packet loss and a low bandwidth have no bound below the timeout. Eight losses of one packet hold a connection for 25 s, and requests and replies can exceed the bandwidth.
What a correct node can do is to send its callers elsewhere. So it now fails `/readyz`, and no request counts as unavoidable unless a probe has failed, or taken over a second, at most 3.5 s after the request's start.

**Reads after a suspension that no clock shows.** Until a message arrives, [the node cannot tell](cluster-time-steps.md) that execution from one without a pause, in which it must answer.
Such a read may be older by the length of the pause, until a second after the node can reach a peer. The node now notices from the first current update of any peer, whose round trip is negative.
A client's timestamp is not used as evidence, because one wrong client could then stop the reads of a cut-off region.

## Full runs

Each had 68 faults, with `--rate 300 --duration 1s --seed 2`. The order and the parameters of the faults differed nonetheless, so the rows compare only roughly.
The last two ran at a load average of 45 or more on 32 cores, and drew neither 50 kB/s nor 30% packet loss.

| Build | Violations | Unavoidable | Causes of the violations |
|---|---|---|---|
| [Before](checks-at-the-new-target.md#the-audit) | 596 | Not separated | |
| With awaited epochs and the bounds | 86 | 377 | 37 from writes stamped ahead, 39 from delays, 10 from a low bandwidth |
| With all changes of this page | 271 | 449 | 269 from one forward step of five clocks while the system leader failed, 1 slow disk, 1 low bandwidth |

In neither of the last two was a request late after a node was only killed, paused or isolated.

## What remains

- **A saturated leaseholder.** The queue often builds seconds after the fault begins, so the audit allows only 2 s. The heartbeats pass until then, and the epoch can end only a TTL later. The last late requests ended 4 to 11 s after the start of the fault.
  A saturated system leader's handover once stayed in its queue, and the group had no leader until 4 s after the fault. Limiting the node's own traffic to clients was not tried.
- **A forward step of all voters' wall clocks.** It looks like a pause, so 3 s reads cannot be answered for about 2 s. They are refused for 6 s, and they could wait instead. The check is unchanged.
- **A sudden delay of 2 s.** It [no longer looks like a partition](bugs/sudden-delay-looks-like-a-partition.md). One late call on a gRPC pipeline also makes the audit cancel all others on it.

The phase of a delay starts when the reply to the injection arrives, which is delayed too. So the audit allows such a failover 3.5 s plus the delay.
