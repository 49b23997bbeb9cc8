# Recovery on real machines

The [second run at full size](full-size.md#second-run-after-the-loop-block-files-and-the-admission-by-followers) missed every target of recovery that three local nodes had met.
This entry traces that run, and a later one on nine machines with the same load per node. The local models had two blind spots:
all their nodes were equally fast, and `--simulated-round-trips` delays messages before the socket, so TCP never ramps up.

The models here add both. One stops a node for 12 of every 20 ms, as CPU steal does. The other reflects packets through a TUN device with a delay and an MTU of 60,000.

## A restart of all nodes

| Seconds after the start | On 29 of the 30 nodes |
|---|---|
| 0 to 2 | The stores open |
| 2.9; 3.7 | The system group has a leader; the epochs begin |
| 4 to 8 | Elections. Clients retry, so a node gets four times its usual requests, and a message waits 0.4 to 0.9 s for the store's thread |
| 8 to 9 | Their leases are served |

**The other 22 s were one node**, which lost 3 to 4 of its 8 cores to steal. It started 27,000 campaigns for about 8,000 leases. Its thread was 1.5 to 3 s behind, and a campaign was repeated after about 1 s if a request waited for it.
The repetition discarded the votes that were in the node's own queue, and each vote that its peers granted postponed their own campaigns. On nine machines without such a node, requests failed for 5 s.

| Option | Result |
|---|---|
| A slow node gives up its precedence at the start | Not built. It needs peers to compare itself with, and all are slow then |
| Refuse reads at once while a range has no lease | Not built. A refused read asks all replicas again within 200 ms, which costs more than holding it |
| A longer fixed backoff | Not built. It would delay every failover |
| **Timers do not run ahead of the thread's queue** | Chosen. The event loop estimates the age of its oldest task. Timers expire that much later, and a campaign's repetition twice that |

Three smaller changes went with it, and were not measured separately. Reads that wait for a lease no longer each make the pipeline visit their replica, and share one error.
The load of the read cache, which took 16% of the CPU time in those seconds, pauses while the thread is behind.

Three nodes with 25,000 ranges and the generator shared three cores of a busy machine, under 40,000 reads and 3,200 writes a second. One node was stopped for 60% of the time. The builds alternated.

| Seconds after the start | Before | After |
|---|---|---|
| Start of the last failed read | 10, 9, 10, 13 | 7, 7, 7, 7, 9 |
| Start of the last failed write | 11, 9, 11, 11 | 3, 3, 4, 11, 9 |
| Until all are ready | 12.3, 9.9, 10.6, 15.3 | 9.2, 9.9, 11.1, 12.7, 10.9 |

In the three runs with metrics, the slow node started 12,600 campaigns before, and 8,400 after, for about 8,000 leases. The two late writes were not traced.

The simulation's threads are never behind. `simulate -queue-delays` makes them report a delay.

### 450 nodes

These are 450 processes on one machine of 32 cores, with `GOMAXPROCS=2`, after a kill and without boot markers, under 30,000 reads and 2,400 writes a second. Each row is one run, with the changes above.

| Ranges | Result |
|---|---|
| 100,000 | The last failed request started after 9 s. The first system leader came after 3.5 s, was silent for 607 ms, and was replaced |
| 250,000 | **No recovery within 22 s**, and the system group reached term 10. The machine was saturated, its host withheld a fifth of the CPU time, and stack dumps of slow passes added to that |

In the second run, passes of the leader's thread took up to 1.8 s. The dumps show no single long step: they were in `copyLeases` most often, and otherwise in lookups, lease hints and the decoding of requests.
Each new leader gets all lease hints again, and so meets the same load. Not built: a longer election timeout for the first seconds after an outage of the group, and a time limit for `copyLeases`.

#### Why the leader changes

The case with 250,000 ranges was repeated at 5764ef6f, without stack dumps, and with at most 5% steal. **The ten terms did not recur.** The nodes started 3 s after the kill.
The last column assumes that the generator's first second began at the kill. It began no earlier, so the times may be too low.

| Build | System leaders in each run | Start of the last failed request, after the restart |
|---|---|---|
| 5764ef6f | 2, 2, 2 | **15**, 7, 6 s |
| The same, without `copyLeases` for a leader's first 9 s, or while tasks are queued | 2, 2 | 6, 9 s |
| 5764ef6f, with `nice -n 12` for all nodes but the five members | 1 | 5 s |
| 9720c0a7, **without load**: its generator was still listing ranges at the kill, and exited | 3, 3, 2, 2 | Not measured |

So the change of the leader is no regression: 9720c0a7 has it even without clients. Whether requests fail for longer than with that build is not known.

**The leader's process gets too little CPU time.** The machine is 73 to 100% busy in the first 10 s, and the kernel shares it among 450 processes. The measured build logged each gap of over 350 ms between two ticks.
In the five gaps of over 600 ms (764 to 1,430 ms), the process got 145 to 200 ms of CPU time, which is 0.11 to 0.22 cores. The tick that contains `copyLeases` took at most 2 ms of three of them, and 113 and 247 ms of the others.
With a higher priority, the one leader still had a gap of 569 ms, at 0.5 cores, which is close to the election timeout of 600 ms.

**`copyLeases` was a wrong guess.** It took under 0.41 s of the 15 s in a profile of the five members, and pausing it saved no election. Loading the directory at the start took 2.5 s, and handling requests 1.6 s.

| Option | Result |
|---|---|
| Pause `copyLeases` | Not kept: see the table |
| Store each range's ID beside its lease, so that a search of a page decodes nothing | Not kept. In one run each of `BenchmarkGroup`, lookups took 0.82 s instead of 0.89, and hints 1.26 instead of 1.38, which is within the noise |
| A longer election timeout for the first seconds after an outage of the group | Not built. It is the next to try, and would delay a failover in those seconds |

`BenchmarkGroup` with 450 agents shows the same work in both builds, in one run each: 0.80 s for the lookups at 9720c0a7 and 0.88 s now, and 1.45 and 1.44 s for the hints.

## A catch-up

**The 1.75 times the missed bytes were a flaw of the report.** It counted all snapshots until the end of the run, and replicas moved for two minutes after the region's return, mostly off full disks.
Until the last node had recovered, it was 4.74 GB for 4.89 GB missed.

The time was real. Senders 64 ms away had finished after 5 s, and those 146 ms away took 10 s, while the receivers were half idle. Each far sender fell back to its initial window as soon as it had reached about 12 MB/s.

| Cause | Change |
|---|---|
| At that rate, chunks overflow into parallel connections. The first chunk of each took two round trips for the handshake, and about four for TCP's slow start | A message takes only an open connection. If all have a backlog, one more is opened |
| Acknowledgements were cumulative, so one late chunk made all later ones look late, and then the stream timed out | The receiver reports each chunk's arrival |
| The window doubled once per apply, which waits for the turns of all other streams | It counts a chunk only until it arrives. The receiver's grant bounds the chunks that are not applied |
| Streams that had ended kept their share of that grant for 16 s, and a sender read 4 MiB per sync of its log. One far sender stayed at 52 MB/s | Only active streams share the grant, and a sender reads half of its window ahead |

I first acknowledged arrivals cumulatively. That changed nothing over simulated round trips (3.4 and 2.5 s against 2.6 and 3.3), or over delayed packets (16.2 against 16.9 s), which then showed the first two causes.

One of three nodes, 146 ms from both others, missed 306 MB, under 12,000 writes a second. All shared three busy cores, which limit the new build. The builds alternated.

| | Before | After |
|---|---|---|
| Until it is ready | 15.1, 16.5, 16.0 s | 11.8, 11.8, 14.9 s |
| Bytes sent until then, over bytes missed | 1.38, 1.36, 1.19 | 1.22, 1.28, 1.28 |
| Snapshots, [since fixed](#independent-test) | 35, 42, 16 | 43, 72, 26 |

What stands in the way of 6 s: a node gets its epoch and its first chunk 1.5 s after the return, and TCP needs another 1.5 to 2 s to fill a link of 146 ms.
The receiver then writes each byte to its log and to a sorted run, so 490 MB take 3.5 s on those disks.

## A replacement

On nine machines, a replacement of 11.4 GB in 25,000 ranges had not ended after 140 s. It began at 200 MB/s, on a disk of 395 MB/s, and fell to 30 to 100.

| Observation | Cause | Change |
|---|---|---|
| Near senders stayed at 46 MB/s and far ones at 20: both are 3 MB per round trip | Only messages from 512 KiB took parallel connections, and these ranges are just below that | The limit is 128 KiB |
| Later, the snapshots per second followed the joins per second, at about 40 sorted runs | Checkpoints ran back to back to adopt snapshots, and each added two sorted runs. A node with leases and over 40 takes one snapshot per merge | Learners wait for a common checkpoint: up to 750 ms, in proportion to the sorted runs |

Three nodes of two cores held 2.1 GB in 4,500 ranges, in tmpfs, under 5,000 reads and 4,000 writes a second. The new node was 66 ms from both others. The builds alternated, two runs each.

| | Before | After |
|---|---|---|
| Rate from 30 to 90% of the bytes | 98, 104 MB/s | 321, 313 MB/s |
| From the new node's start to the last snapshot | 24.6, 25.7 s | 14.7, 14.4 s |
| Its CPU time | 39, 40 s | 16, 18 s |
| Bytes written per byte | 1.11, 1.16 | 1.03, 1.03 |
| Highest read p99 of a second, in the first 7 s | 22, 9 ms | 12, 13 ms |

That p99 was 2 to 9 ms before the replacement, on a busy machine. In a smaller run, the joins fell from 44 to 2. The two changes were measured only together.

| What stands in the way of 800 MB/s | Measurement |
|---|---|
| The ramp | The full rate takes 8 s above. With large ranges at 146 ms it takes as long, and 2 GB took 15.3 s before the change of the transport and 18.6 s after, in one run each. Snapshots still have cumulative replies |
| The throttle | With large ranges, nodes of 8 cores and simulated round trips, one run reached 1,400 MB/s after 4 s, and was cut short. Another moved 4.7 GB at 571 MB/s once steady, and 361 overall. Its far sender's p99 went from 1.2 to 2.5 ms, so it fell from 262 to 35 MiB/s. Clients' p99 went from 6 to 11 ms to at most 14 |

## Independent test

An independent tester (a model) found no loss or wrong answer, and two bugs. All runs were on one busy machine.

| Bug | Cause | Before | After |
|---|---|---|---|
| A stalled receiver got more than it had granted | Each sender ignored a grant below 4 MiB, and windows now grow while nothing is applied | 88 MB from 20 senders for a limit of 16 MiB, in a unit test. 22 MB in a cluster of 12 nodes with `--memory 128MiB` | At most 24 MiB, and 7 MB |
| Needless snapshots in each catch-up | The stream's last acknowledgement overtook the replies to its appends. A late one showed an index below the log, for a range that had left the queue | 98 snapshots, all after a finished stream; ready after 12.0 s | None; 10.7 s. One run each, over 146 ms |

A grant is still a share of the streams that are active at that moment. Senders that start one after another can therefore exceed the limit a few times over.

| Tried | Result |
|---|---|
| 2,000 seeds whose threads report delays of up to 20 s; 500 of them with more pauses, restores and transactions | All passed |
| Failover of 3,000 ranges under 60,000 reads and 40,000 writes a second, until all leases are writable | 2.7 to 3.5 s in 12 runs. With the delay forced to zero, 2.7 to 3.4 s in 6. Before this entry's changes, 2.6 to 3.1 s in 6 |
| Kills and pauses of senders and receivers during catch-ups, and kills during a replacement, some without boot markers, under checked load | No violation and no failed read |
| Returns and replacements in a cluster with 9720c0a7, in both directions | No violation and no failed request |
| Senders limited to 1.5 MB/s each | A catch-up of 24 MB took 17 s, and a replacement of 68 MB 48 s. No request failed |
| Replacement of 1.5 GB in 100 ranges at 146 ms, with the new and the old choice of a connection, alternately | 23.8, 20.3, 19.0 s against 24.5, 20.4, 23.2 s. So that choice does not explain the 18.6 s above, which is within this spread |

Not tried: real machines, the loss of unsynced writes outside the simulation, and a slow link that several senders share.
