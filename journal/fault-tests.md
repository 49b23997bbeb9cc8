# Fault tests on real processes

The simulation runs the protocol, but not the client, the Go scheduler, Pebble or sockets. `go run ./benchmarks/faults` covers those.
All figures are from 8-core AMD EPYC virtual machines with 32 GB, with all nodes and the generator on one machine, often beside a second run.
Unless stated: 9 nodes, 100 ranges, round trips of 66, 64 and 146 ms, clock offsets within 100 ms, 2,000 reads/s and 300 writes/s of every kind.

No run found a wrong answer. Everything below is about availability.

## Design

- **Progress is checked per replica, reads first.** Each healthy node must serve a 3 s read of every replica with route `local`, and only then
  is each range written. In the other order, the write would wake a follower that had stalled.
- **The probe write is a put with a false condition.** Conditions are evaluated at apply, so `condition_failed` proves a commit. A real put
  would show up in the workload's scans, and a delete would pass on a full disk.
- **Faults are drawn without replacement,** so a five-minute run has each of the 18 kinds about three times. A third of the steps add a second fault.
- **One history per five minutes.** It is checked and replaced, which keeps a run at about 260 MB. The cost: a round trusts the state that it starts from.
- **The bounds (30 s, and 3 minutes where replicas move) tell stuck from slow,** and hold on two cores. The measured times are printed.

## Results

| Random faults | Faults | Transfers, splits | Reads and writes checked | Slowest return of all reads, of all writes |
|---|---|---|---|---|
| 12 minutes, seed 2 | 153 | 1,245, 174 | 1.40 M, 297,000 | 5.6 s, 6.1 s |
| 12 minutes, seed 4 | 156 | 1,224, 167 | 1.42 M, 300,000 | 8.1 s, 8.6 s |
| 10 minutes, three nodes | 131 | 939, 138 | 1.18 M, 247,000 | 7.5 s, 7.9 s |
| 10 minutes, seed 21, b25d767 | 139 | 1,034, 141 | 1.19 M, 251,000 | 6.1 s, 6.4 s |
| 7 minutes, seed 23, 09c0029 | 95 | 730, 95 | 842,000, 176,000 | 3.9 s, 4.5 s |
| An hour, 28f0eea | 765 | 6,213, 848 | 7.12 M, 1.49 M | 8.5 s, 8.7 s |
| An hour, 28f0eea | 750 | 5,966, 826 | 7.08 M, 1.49 M | 9.1 s, 9.4 s |
| An hour, e289b9f | 784 | 6,029, 851 | 7.11 M, 1.49 M | 10.7 s, 11.2 s |
| 38 minutes twice, 6cb58bb | 993 | 7,809, 1,050 | 9.03 M, 1.89 M | 9.8 s, 10.1 s |
| 15 minutes twice, e09e803 | 399 | 3,045, 416 | 3.59 M, 749,000 | 7.7 s, 8.0 s |
| 45 minutes, 9f4925a | 593 | 4,667, 632 | not summed | 8.0 s, 8.2 s |
| An hour, seed 2002, 8bdba98 | 787 | 6,049, 834 | 7.09 M, 1.49 M | 9.7 s, 9.9 s |
| An hour, seed 2701, 8bdba98 | 762 | 5,985, 839 | 7.14 M, 1.49 M | 9.6 s, 10.2 s |
| An hour, seed 3101, a27515c | 777 | 6,019, 833 | 7.06 M, 1.48 M | 8.7 s, 9.1 s |
| An hour, seed 3301, 1130726 | 785 | 6,217, 863 | 7.07 M, 1.49 M | 9.3 s, 9.6 s |
| An hour, seed 3401, 29656e1 | 775 | 5,876, 850 | 7.09 M, 1.49 M | 10.1 s, 10.4 s |
| 50 minutes, seed 3601, c5f1206, at a load average of up to 68 | 655 | 5,057, 694 | 5.95 M, 1.24 M | 13.8 s, 14.3 s |
| An hour, seed 3801, 0b9e1ac | 760 | 6,121, 839 | 7.07 M, 1.49 M | 10.0 s, 10.3 s |
| 3 minutes, race detector, two cores, a tenth of the reads | 41 | 235, 39 | 36,000, 12,000 | 3.7 s, 4.2 s |

The runs from 9f4925a on shared a 32-core machine with the simulation and the audit. Of five more runs that passed, only the totals were kept: an hour on b9e89fe (774 faults, 7.16 M reads, 1.49 M writes), 40 minutes twice on ccee5d2
(1,032 faults, 9.52 M, 1.99 M), and 10 minutes on 3c2e244 with 7 on 6e3a3ee (234 faults, 2.04 M, 425,000).

The 14.3 s of seed 3601 followed an erased disk during a region's partition; that run's other erased disks took at most 1.9 s. It fits one `Join` call that was lost in the partition and ran into its timeout of 15 s,
since the old ID is replaced only after the join. The nodes' logs were not kept, so this is an inference. The timeout stays, because the reply can carry all of a node's initial ranges.

Six other runs failed a progress check: five [where the suite was wrong](#where-the-suite-was-wrong), and one on the replica swap below.
A run meant to last an hour, on 17794e6, failed after ten minutes with the same pattern, before the swap was fixed: a region was cut off just after a node had joined it.

| Scenario | Result |
|---|---|
| Idle messages per second, 1,000 against 100,000 ranges | 411/434, 411/416, 412/433 and 415/443 |
| A write held for 10 s | Every replica of the other 99 ranges served every read. The held range refused 93 of 93 |
| Leaseholder killed, paused, restarted with an old clock, or stalled | 3.5 s later the other replicas served, and all ranges had committed a write by 3.9 s |
| Leaseholder that reaches only the system leader | No failed request, and the longest write took 2.8 s. It was 8.4 s [without a relay](leases.md#a-predecessor-that-only-the-system-group-reaches) |
| 782 transfers in 20 s; 50 dropped connections in 10 s; a follower with delayed apply | No failed request. Follower hits: 99.2%, 99.6%, 95.9% |
| All nodes killed, under load and idle | All replicas served 1.6 and 1.3 s after the restart, before any write to the idle ranges |
| System leader killed, paused, stalled | No other epoch ended, and no read failed. Longest write of three runs: 3.4, 3.6, 3.2 s |
| System quorum killed, or partitioned, for 10 s | Everything served 1.5 and 1.2 s after its return |
| Cut-off region | Bounded reads and scans within 13 ms; refusals within 765 ms |
| 9 to 18 nodes and back, 1,000 ranges | Within 5% of even after 8.9 s; removed after 5.3 s, within 3%. No failed request |
| Rolling restart, 1,000 ranges, 10,000 reads/s | No failed request. Running followers served 100.000% of their reads |
| The same with 30 nodes, 16,700 ranges, 2.7 M keys | No failed request, 99.984%. At 25,000 reads/s and 2,000 writes/s: a quarter of the `slice` load, for 8 cores |
| The whole `slice` load, on 32 cores | No failed request, 100.000% of 3.5 M reads. Longest read 186 ms, longest write 748 ms. Clients saw 97.3% |
| A node destroyed, `--dead-node-timeout 10s` | Three replicas, one per region, after 10.9 s, serving without a write |
| Empty or old disk; system leader or not; 9 or 3 nodes | New ID, all ranges writable within 3.8 s, fully replicated 2.4 s later at most |
| The same with a second replica down, and writes that the third lacks | Nothing lost. Writable 3.7 to 9.0 s after the second replica's restart |
| One node, or one region, joined by two more regions | A replica in each region after 1.5 and 1.6 s. No failed request |
| Lease preference | In effect after 1.7 s, and 7.9 s after the region's outage ended |
| Appends at a split size of 1 MiB; a hot range | 10 ranges became 43, the largest 0.64 MiB; split after 4.7 s |
| A paged scan with a 5 s retention | Nine complete pages, then `history_collected` |
| One inverted byte in a table, the log or the system log | The node stopped within 2 s and named the file. Nothing wrong was served |

The rolling restart counts the reads that reach a follower between its being ready and being told to stop. Clients saw 93.6% and 96.5%, which includes the replica that was down.

**Retention.** Three nodes took 2,000 overwrites and deletes a second for 30 minutes, with a 1-minute retention and `--memory 256MiB`. No request failed.
The figures are MiB for all three. The log is a sawtooth with a period of four minutes.

| Minutes | 0 to 7.5 | to 15 | to 22.5 | to 30 |
|---|---|---|---|---|
| Peak disk | 516 | 515 | 542 | 494 |
| Peak resident | 884 | 914 | 921 | 929 |

At that commit each node was a fifth above its `--memory` at that setting, and the last 15 minutes added 2%.

**Overload.** Three nodes with one thread and 1 GiB each; three runs. No epoch ended, and no request failed afterwards.

| Per second | Capacity | Offered | Served | Time to `overloaded`, p99 | Peak memory | Closed timestamp lag, p99 |
|---|---|---|---|---|---|---|
| Scans of 1,000 rows | 6,200 to 6,600 | 31,000 to 33,000 | 6,100 to 6,400 | 30 to 85 ms | 93 MiB | 1 s |
| Writes of 1 KiB | 30,000 to 31,000 | 149,000 to 155,000 | 19,000 to 21,000 | 268 to 285 ms | 951 MiB | 2 to 3 s |
| 400 stuck clients per node | | | | | 463 MiB | 350 ms |

Most refusals of scans come from the Go client's own limit. The write row is close to its bounds of 1 GiB and 3 s, and a fourth run, on a later commit, **failed** with 1,106 MiB.

**The first seconds of a write flood** are the weak point. One of four runs on f22cdf4 **failed**: a node lost its epoch, and the lag's p99 was in the bucket up to 5 s. The other three had 2 to 3 s,
as did 057199e. On 9d07657 a run that overlapped with another **failed** on the lag alone, at up to 10 s. Its log of slow passes showed the cause: each node admits its whole 32 MiB before any
acknowledgement can show a queue, and needs 3.5 s to work that off in passes of 400 ms, during which one heartbeat waited 1.5 s for its sync.
Lowering the limit as soon as the 32 MiB are full was tried on 9d07657, alternately and without the flood of scans:

| | Lag p99 bucket | Longest write | Served per second |
|---|---|---|---|
| Unchanged, four runs | 1.5 s | 1.5 to 2.0 s | 39,000 to 47,000 |
| Earlier limit, four runs | 1 to 1.5 s | 1.7 to 1.8 s | 36,000 to 42,000 |

Beside six busy threads the two did not differ either, so it was not kept. The burst is admitted in both; only a lower limit for an idle node would prevent it, and that would refuse large batches.
The whole scenario passed twice on 28f0eea, with 1.5 and 2 s, and three more times on 03dc179.

On 8bdba98, on 32 cores, one of seven runs **failed** on the lag, in the bucket up to 30 s; four runs of ff5f731 passed, which is too few to tell the two apart. One node exceeded its heap budget,
and 4 s later logged a sync of 1.5 s, so its peers took it for failed. No epoch ended and no answer was wrong, but 4,254 flood writes had an unknown outcome, and every replica served again only 9.3 s after the flood.
My inference, since no metrics were kept: the other two went on at full speed, so that node fell behind the retained log and needed a snapshot of most ranges, at 32 MiB/s.
A pause of that length reproduced it, and [flow control](overload.md) is the fix.

## What the suite found

| Found by | Problem | Change | Effect |
|---|---|---|---|
| `cut-off-region` | A gateway had to find each remote replica silent by itself | Calls end after 750 ms while its node has no liveness | 2.29 s to 0.77 s |
| `restart-all` | A strong read of several ranges failed with `timestamp_refused`: just after a restart, one leaseholder's timestamp is beyond another's clock bound. So did reads at a leaseholder whose clock had stepped back | The client retries a timestamp that it knows to be valid | 71 failed reads to none |
| `lost-disks` | A replica without a quorum waited out a backoff of up to 6 s after the quorum had returned | It campaigns at once | 6.2 to 8.0 s became 3.2 to 3.8 s in three of four cases with nine nodes |
| `idle-messages` | 487 against 580. The range count was not the cause. Nodes that start together heartbeat in the same ticks, and each entry of the system group cost 24 messages | Followers get no appends without entries, so an entry costs 8 | 160 fewer messages a second; the difference is 1 to 7% |
| `overload` | Scans: see below | | |
| `overload` | The write limit assumed intervals of 200 ms, and was lifted after one without a refusal. The queue refilled every second | It uses the elapsed time, and holds for 2 s | 4,000 to 17,000 unknown outcomes to none |
| `stuck-clients` | HTTP scans starved the store's thread: see below | `budget.Gate` | Lag 10 s to 0.35 s; 5,000 failed requests to none |
| `random` | A region was cut off 1.3 s after a node had joined it, and a range stopped. The cause, inferred from the code: a leaseholder that was itself being replaced promoted its replacement first, which left two of four voters in one region | It passes the lease on first, and the next holder swaps in a joint configuration | The window remains if no other voter can take the lease |
| Token revocation, once in CI | The node dropped the revoked connections, so the client marked it as down, and refused probes did not clear that. With every replica marked, calls returned `unavailable` at their deadline | A refusal of the credentials ends the outage | `unauthenticated`. A new client test failed before the fix |
| Restarts | A killed node's port was taken by an outgoing connection, where the kernel's ephemeral ports start at 16384 | Local clusters stay below them | |

**Scans under overload** took three steps. The first guess was that the node queued too much, since a memory budget admits seconds of work.

| Step | Served of capacity | Time to `overloaded`, p50 and p99 |
|---|---|---|
| At first | 62% | 169 ms, 1.9 s |
| The node refuses large reads by their expected wait | 32 to 43% | 1.0 s, 3.5 to 4.6 s |
| The client lowers its number of concurrent scans after a refusal | 67% | 10 ms, 3.3 s |
| That number also has a fixed maximum | 92 to 99% | 0.2 to 0.6 ms, 25 to 85 ms |

Refusing earlier made it worse by itself. A scan fails if any of its ten ranges does, so the nodes read the other nine in vain, and the client held 5 GB of such rows and garbage.
It is still needed as the client's signal. The fixed maximum covers the third of a second before the first refusal comes back.
The rows are single runs on different machines and commits, and capacity varied from 2,600 to 6,600 among them.

**Starvation.** With 200 HTTP clients scanning on one thread, `/metrics` did not answer within 5 s. A semaphore around large reads and their encoding was not enough:
the node still went 3 s without a heartbeat. Our explanation: each release puts the next waiter on the processor's local run queue, which therefore never empties,
and Go then takes from the global queue, where goroutines woken by the network wait, once in 61 time slices. A `runtime.Gosched` after each wait ended the stalls.

**An outdated directory.** A second hour-long run on e289b9f (seed 2002) **failed** a progress check after 56 minutes, with no wrong answer in 6.6 M reads. During a decommission one link was blocked,
and for 30 s the node that had lost its leaseholder did not answer a get by redirect. Its log showed nothing, and I had kept only the start of the error, so the cause stayed unknown at first.

Reading the client gave a hypothesis: that node was a system member, and its blocked link was the one to the system leader. Its replica and its directory then both stand still, and both still answer.
When the third replica moves, the gateway knows three nodes: itself, one that it cannot reach, and one without a replica. The new scenario `outdated-directory` sets that up, and failed at its first run with the same error.
That the hour-long run had these roles is an inference; its files are gone.

| Option | Outcome |
|---|---|
| The member refuses to answer | Not built. A cut-off region needs its copy |
| A client asks other members whenever a refresh brings nothing new | Not built. That holds in every failover, so every client would connect to all members during the loss of a region |
| The member marks its answer as outdated after 2 s without an entry, and only a background refresh goes on to the others | Built (bfbc8ab). The scenario passes, 2.2 s into its check |

## Where the suite was wrong

- Three random runs failed when a leaseholder reached only the system leader. If that leader is also one of the range's followers, the two are a majority, and rightly keep the lease.
  The third replica has then lost one link, and serves nothing newer until it returns. The suite now exempts that replica for those ranges only, and still demands that they commit writes.
- One run failed in the same way during a decommission, because the partition left out the node that was leaving. It now includes that node.
- One run failed because the probe read the directory from a partitioned system member, which clients can still reach. It now asks a healthy member.
- A separately instructed model read the first change, the only one that loosens a check. It exempts only the ranges that the two linked nodes share, and the promise of follower reads is for healthy nodes.
- A second such reading found that exemption too wide: it applied whoever held the lease, nothing replaced the dropped check, and a blocked link exempted both its ends entirely.
  Now only a replica whose link to the current leaseholder is blocked may refuse, and an HTTP read through its node must succeed if that node reaches a replica that has such a link.
  The product passed the stricter check unchanged.
- These three causes are inferred from the schedules, the regions and the logs. The clusters were not inspected while they failed.
- `stuck-clients` first opened its connections over 100 s, so few were stuck at once, and it passed. Opening all of them first exposed the starvation.

## Not fixed

- A follower that has lost only its link to the leaseholder stops serving, although moving the lease to the third replica would help. Its reads go to another region instead:
  in three runs no request failed, and the longest read took 642 ms. The third replica could ask for the lease when it ignores that follower's pre-vote. That was not built,
  because the planner knows nothing of links and would move the lease back, so the range would change hands for as long as the fault lasts.
- With one replica gone for good and a second restarting, a range or two can wait 5 s more, because both survivors give the former holder a head start.
- The generator runs on the nodes' machine, `disk_full` fails no file write, and a kill keeps the page cache. Power loss needs separate machines.
