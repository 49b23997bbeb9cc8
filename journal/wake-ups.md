# Wake-ups at the design density

**Problem.** A node with 3,333 reads and 267 writes a second used 0.5 cores, twice its target, and little of that was work. In `perf`
on one node, `finish_task_switch` was 23%, the runtime's monitor thread 18% and the log writer 15%; the store's own code was 10%.
On these virtual machines `perf bench sched pipe` takes 95 µs a round trip, so one wake-up costs as much as ten writes' worth of Raft.
Writes alone cost 1,700 µs each over three replicas, where 40,000 writes a second cost 113 µs each.

**Roofline per node and second.** 3,333 lone reads need one wake-up, one read and one write system call each: about 0.12 cores here.
267 writes need 4 messages each, half sent and half received per node on average, and a sync on three nodes. Unbatched, that is 1,070
sends, 1,070 wake-ups and 800 syncs. Everything else is noise beside those counts, so the options below all remove wake-ups.

## Options

Nine nodes, 5,000 ranges, 2,400 writes a second and no reads, for 5 s on an 8-core VM; CPU seconds of all nodes, one run each.

| | `GOMAXPROCS=1` | `GOMAXPROCS=2` | Write p50 / p99 beyond the round trip, ms (2 threads) |
|---|---|---|---|
| Start | 19.7 | 20.6 | 3.1 / 8.2 |
| Linux AIO for the log (6d239e0) | 12.3 | 16.1 | 2.5 / 4.6 |
| 4 ms between syncs (4ac0f6f) | 16.2 | 12.7 | 7.6 / 11.9 |
| Both | 9.7 | 11.4 | 7.5 / 12.3 |

**One thread** was my first guess, and gained nothing by itself (34.0 against 34.9 CPU seconds with reads): the blocking sync takes the
only processor, and the monitor thread then has to hand it over. With AIO it is 13% cheaper than two threads, but read p99 went from 2.6 to
6.1 ms, since any flush or collection then blocks reads. Not adopted.

**AIO.** `pwrite` and `fdatasync` go through the runtime's system call hooks, which wake the monitor thread; that polls every 20 µs until all
processors are idle again. One `io_submit` with `RWF_DSYNC`, completed through an eventfd in the network poller, avoids both. Part of the gain
is only moved: the kernel flushes in a worker thread, which process CPU time does not count. The first version stopped two of three nodes
within seconds under load, because Go's preemption signal interrupts `io_getevents` even with a zero timeout. io_uring was not tried, because
container runtimes commonly block it.

**Pausing between syncs** costs write latency, so it is tied to what makes it cheap or worthwhile: a sixteenth of the round trip to the nearest
peer, or 0.2 µs per write per second, at most 4 ms. The first write after a quiet moment does not wait. With three nodes and no delay, at 100,000
reads and 8,000 writes a second:

| Pause | CPU seconds | Peer messages/s | Write p50, ms | Read p99, ms |
|---|---|---|---|---|
| 0 | 23.3 | 11,621 | 2.2 | 3.5 |
| 1 ms | 22.8 | 5,057 | 3.4 | 5.4 |
| 4 ms | 17.8 | 1,582 | 9.3 | 1.9 |

A fixed 4 ms would have made a few closed-loop writers on a local network four times slower, which is why the pause follows the rate.

**Running the loop on the caller's goroutine** (dbbe614) removes the hop from a socket's reader to the store's thread. Under the mixed load it
showed no gain (19.9 and 20.1 CPU seconds against 19.0 and 20.2): the hop rarely wakes a thread there. It stays for idle nodes, where the
hop was half the cost of a message (300 against 170 µs with one thread).

**Together**, dbf5185 against dbbe614 with 30 nodes, 16,700 ranges, 100,000 reads and 8,000 writes a second, on a fresh 32-core machine,
alternating, three runs each. The hypervisor withheld 17 to 46% of the CPU time, which inflates all of these.

| | Before | After |
|---|---|---|
| Cores per node under load | 0.33, 0.39, 0.41 | 0.30, 0.34, 0.34 |
| Read p99, ms | 9.8, 15.1, 39.8 | 5.2, 5.2, 14.0 |
| Cores per idle node | 0.022, 0.027, 0.033 | 0.016, 0.017, 0.019 |

## One processor while the load is light

Counted with `perf` on one of nine nodes at the design density, with three processors, per second:

| Source | Count | With one processor |
|---|---|---|
| Voluntary context switches of the threads that run Go code | 4,380 | 2,035 |
| The same for the runtime's monitor thread | 200 | 305 |
| `read` calls, half of which find nothing | 3,590 | 3,500 |
| `write` calls: replies, and 720 messages to peers | 1,990 | 1,920 |
| Log syncs | not counted | 220 |
| Share of CPU time in the scheduler, sleeping and waking included | 35% | 24% |

Go wakes a second thread whenever a goroutine becomes runnable or a timer fires while a processor is idle: for the store's loop, the log writer, the reply goroutine, the sync pause and the simulated delay.
Inlining could remove only the first three. One processor removes all, and the objection above, that a flush then blocks reads, is met by adding the others back. The node samples its CPU time every 50 ms (250 ms when idle),
expands above 0.7 cores or when that timer is 30 ms late, and shrinks after a second below 0.5 (1987d79).

| Nine nodes on an 8-core VM, alternating | Cores per node | Read p99, ms |
|---|---|---|
| 057199e | 0.357, 0.359, 0.342 | 3.6, 3.6, 2.6 |
| The same with `--max-procs 1` (one run) | 0.269 | 1.8 |
| Scaling, 1987d79 | 0.292, 0.287 | 2.2, 2.4 |
| Later, with 3 to 11% steal: 057199e | 0.373, 0.373, 0.358 | 6.1, 7.3, 7.4 |
| f5caed6 with a raw `io_submit` | 0.312, 0.320, 0.304 | 6.1, 5.5, 7.3 |
| f5caed6 | 0.337, 0.329, 0.332 | 6.4, 6.5, 5.9 |

The last row gives part of the gain back. `io_submit` was a raw system call, which holds its processor, and a frozen file system blocks it: with one processor the node stopped answering at once, and with more
at the next collection. It now goes through the scheduler's hooks (5a84107), which wake the monitor thread for each sync.

Four idle clusters of 30 nodes ran side by side, once. The mean node, and a follower of the system group, used 0.0195 and 0.027 cores at 057199e, 0.0185 and 0.032 at f5caed6,
0.0173 and 0.023 with the raw call, and 0.0205 and 0.036 without scaling.

The target of 0.25 cores is not reached. What is left is one wake-up for each batch of reads, message, sync and simulated delay, about 2,000 a second, with their TCP processing; the store is a fifth of the time.

## Periods, deferral, gathering and io_uring

With the new storage, sockets, futexes and the scheduler were 30% of `steady` and over half at the design density. Below, *light* is 15 nodes with 3,333 reads and 267 writes a second each,
and *busy* is three nodes with 400,000 reads and 32,000 writes a second. Each figure is one run of 10 s on an 8-core VM with a shared host, at a pacing interval of 500 µs. Adjacent runs differ by about 5%, and the host's speed drifted by up to 40% within an hour.

A light node made 2,430 reads, 1,450 writes, 670 polls and 170 log submissions a second under `strace`. Its thread that runs Go code slept 1,240 times a second, and the monitor thread 1,090 times.
A sleep with its wake-up costs 26 µs, a write to a loopback socket 16, and a log write 90. So 1,700 batches of reads cost about 0.085 cores, and the syncs and messages 0.04: the floor is near the target of 0.15.

| Change | Load | Cores per node | Read p99, ms | Write p99 beyond the round trip, ms | Messages per node and second |
|---|---|---|---|---|---|
| Start | light | 0.256, 0.264 | 6.8, 5.5 | 23, 22 | 850 |
| Periods and deferral | light | 0.237, 0.247 | 3.8, 4.4 | 17, 17 | 565 |
| And io_uring | light | 0.213 | 2.9 | 15 | 570 |
| Before gathering | busy | 1.16 | 9.2 | | 347 |
| Gathering | busy | 0.92 | 5.3 | | 341 |
| Start | 30,000 strong reads/s | 1.18 (118 µs a read) | 216 | | 10,135 |
| Periods and deferral | the same | 0.65 (65 µs) | 227 | | 486 |
| End, with all other work on reads, on a faster host | the same | 0.25 (25 µs) | 222 | | 512 |

**Periods.** Every batch of client writes woke the store's thread, which then waited for its next sync anyway. Now writes wait in the inbox until the period ends, which costs them nothing.
Strong reads wait too, and share a round, but only if the period follows from the round trip. On a local network a period that follows the rate would slow 16 callers about fivefold, by calculation.
My first version kept periods of 20 µs there. Go's timers rounded them up, and 48 callers of strong reads lost 15%. Without periods below 0.5 ms they are level with the start, at 96,000 a second.

**Deferral.** The far follower's entries and term requests wait up to twelve periods. Deferring only those would not work: each acknowledgement carries the other direction's deferred entries with it,
which are acknowledged in turn. So a message says whether anyone waits for its acknowledgements. The price is paid when the near follower becomes slow: for about 200 ms, until a report
shows it 50 ms late, writes take up to 96 ms longer than the far round trip.

**io_uring.** A raw `io_submit` gains as much (0.216), but blocks on a frozen file system. io_uring does not, and needed no worker thread on ext4. It has two faults of its own.
The submission updates the file's time, which can wait for the journal. And the completion runs on the submitting thread: a trace showed a sync that ended 18 ms late, because that thread had gone on to a long `madvise`.
So it is used only within 20 ms of the previous write's start, and a slow disk gets AIO as before. Where io_uring is blocked, the gain is lost.
`io_destroy` takes 50 ms, and used to delay the first write of every segment.

**Gathering.** A connection with 10,000 to 400,000 requests a second writes once a millisecond. That would cut callers that wait for each reply to a fifth, so the client compares its rate with and without,
and stops if it falls. Packets to distant nodes went from 2 to 4 ms apart in both rows. At the light load gathering gave 0.202 cores for 0.5 ms more at the median, and is not used.

**Flushes and merges** on the only processor made reads wait for whole time slices. In a light period with merges, read p99 was 15.7 ms, and 5.6 to 7.4 with more processors during those tasks; each now gets one of its own.
The rest was that all nodes merged at the same instant, because they had started together. Each now has a random offset. Both together, over 40 s with a retention of 20 s, one run each
(the later build also has cheaper storage, reads and replication):

| Light | Cores per node | Read p50 / p99 / p99.9, ms | Write p99 beyond the round trip, ms |
|---|---|---|---|
| Start | 0.237 | 0.82 / 15.7 / 173 | 133 |
| End | 0.169 | 0.66 / 1.75 / 7.1 | 14 |
| End, pacing interval of 100 µs, 4% steal | 0.192 | 0.43 / 4.1 / 9.5 | 19 |

The target of 0.15 cores is missed. A quarter of the time is still sleeping and waking, a quarter socket calls, 15% the store and 8% log writes. Fewer wake-ups would take read latency that the target does not have.

**Why a busy node had a read p99 of 9 to 24 ms beside idle cores.** Its threads waited 2.0 s a second in the kernel's run queues, for 1.3 s of running: this VM's kernel packs threads onto few cores.
Every wake-up risks that wait. With fewer of them it is 0.3 s, and p99 is 3.8 to 5.3 ms. Collections took 7 to 50 ms every few seconds, and were not the cause.
What remains in traces is first touches of memory, which hold the address space's lock for up to 25 ms. Write p99 is 30 to 130 ms beyond the round trip, because log writes take up to 67 ms while flushes and merges use the one disk.

**Not kept.**

| Option | Result |
|---|---|
| Two processors instead of six when busy | 0.98 against 0.92 cores, and p99 of 14 ms. One idle processor causes as many wake-ups as five |
| `GOGC=400` | No gain when light. When busy 1.78 against about 1.5 cores, probably from first touches of memory |
| A time slice of 0.1 ms for all threads | Busy p99 of 17 against 19 to 24 ms, with more switches |
| A time slice of 10 ms for flushes and merges, so that others preempt them | Busy p99 of 4.7 and 4.0 against 3.8 and 4.9 ms |
| Skipping the read that finds nothing | Not built. Go's poller forgets readiness at the start of each read, so the request loop would have to run inside its callback, for an estimated 1% |

**The simulated delay** costs a timer per period and region: 280 wake-ups a second on a busy node, an estimated 2%. On a light node, timers of all kinds are 1.6% of the profile,
and growing the stack of a new goroutine for each expiry was up to 2% more. One goroutine per region now sends.

## Who gathers, and the floor

The host's speed moved by 30% between runs, so most comparisons below ran two clusters **side by side** on one 8-core virtual machine. Two such clusters agree within about 1%.

### Gathering without its price

Gathering from 10,000 requests a second had raised the median of a lightly loaded client from 0.3 to 0.9 ms. Now a blocking get or write flushes what has been gathered,
and a node must get 50,000 requests a second, from which the median of 8f6abe5 has risen by itself. Three nodes without delay, the mix, a pacing interval of 100 µs, one run each, in turn.
Cells are read p50 in ms, and µs of CPU per request:

| Reads a second | 8f6abe5 | From 10,000 | From 50,000 |
|---|---|---|---|
| 50,000 | 0.38, 55 | 0.89, 29 | 0.33, 34 |
| 120,000 | 0.32, 20 | 0.88, 10 | 0.36, 16 |
| 200,000 | 0.72, 16 | 1.05, 9.7 | 0.74, 6.1 |
| 400,000 | 1.21, 8.7 | 1.12, 5.2 | 1.18, 5.6 |

The last two rows gather in both builds, so their differences are the host's. The price is a sixth to a half more CPU in the first two.

### The floor at the design density

An echo server in C, with `epoll_wait`, one `recv` and one `write` for each of 1,700 requests a second, takes **40 to 43 µs** per request beside two others, and 48 to 56 µs beside eleven.

| Stage | Share | Cores, at 0.19 | Floor | Basis |
|---|---|---|---|---|
| Sleeping, waking and the clients' sockets | 48% | 0.091 | 0.073 | 1,620 batches of reads at 45 µs |
| Peers' sockets and the simulated delay | 15% | 0.029 | 0.020 | 570 messages, each one write and one read with cold caches |
| The store's thread | 14% | 0.027 | 0.015 | 800 applied writes in about 900 passes with cold caches; an estimate |
| Log writer | 10% | 0.019 | 0.015 | 220 syncs, whose submission takes about 70 µs in the kernel |
| Point reads | 5% | 0.010 | 0.006 | Six dependent cache and TLB misses each; an estimate |
| Monitor thread, flushes, merges, collector | 8% | 0.014 | 0.007 | An estimate |

The floors add up to 0.136 cores, so each stage is within about twice its floor, and the target of 0.15 needs fewer events, not cheaper ones.
The profile is flat, and functions of a few instructions show in it: after each sleep, the code itself has to be fetched again.

| Option, on six nodes at that density | Cores per node, against the same build without it | Decision |
|---|---|---|
| No huge pages for the heap | 1.1% less, 0.5% less, 1.7% less, 1.1% more; read p99 0.2 to 0.5 ms lower | Kept: [only a busy node joins pages](huge-pages.md#light-load) |
| The program's text copied to huge pages | 5, 8 and 5% more | A wrong guess. Probably the nodes of one machine lose their shared copy in the processor's caches |
| `TCP_QUICKACK` off before each read from a peer | 0.3, 3, 3 and 1% less | Not kept: late acknowledgements would slow the recovery from packet loss |
| A period of 5.3 ms, a twelfth of the round trip | 5, 6, 6 and 5% less. Writes: p50 and p99 about 1.7 ms later | Not kept: on 15 nodes, with 3 to 6% steal, write p99 was 17.9 to 21 ms beyond the round trip, which leaves no margin to the bound of 20 |
| A period of 6 ms | 10, 10 and 10% less. Writes beyond the round trip: p50 9.8 instead of 7.5 ms, p99 16 to 19 instead of 12 to 15 ms | Not kept: it reaches about the target, but writes and strong reads become slower than in 8f6abe5 |
| A period of 8 ms | 13, 15 and 15% less. p50 12.7 ms, p99 22 to 24 ms | Not kept: above the bound of 20 ms |

Not built: periods whose phases are aligned, so that entries reach the near follower just before its sync. A write would wait for one period instead of two, which pays for 8 ms.
It needs a phase that suits all of a node's peers in both directions, under jitter.

**The target is still missed.** Side by side, six nodes cost what they did before these changes, within 2%. With 90 idle nodes and 50,000 ranges, the mean node used 0.016 cores,
the busiest 0.056, and the largest 61 MiB. They sent 5,407 messages a second, which is 27,000 for 450 nodes.
