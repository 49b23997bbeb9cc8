# Memory under disk and network faults

## The problem

In one run with three nodes of `--memory 9GiB`, 13 M keys and 40,000 writes a second, the shared disk went low, and the kernel later killed a node at 12.1 GB of anonymous memory.
No heap profile survived. **The runs below did not reproduce that, so its cause is unknown.**

## What was run

Three nodes with simulated round trips and 20,000 reads a second, on an 8-core virtual machine that up to three clusters shared. One run each. The peak is the highest `VmHWM` of any node.

| `--memory`, MiB | Keys | Ranges | Writes/s | Faults | Peak, MiB |
|---|---|---|---|---|---|
| 1,024 | 1.5 M | 3,000 | 20,000 | The real disk is low, then full | 845 |
| 1,024 | 1.5 M | 3,000 | 20,000 | One node's disk is full, stalled and slow; then the node is cut off | 871 |
| 1,024 | 1.5 M | 3,000 | 20,000 | All disks are full, then slow; then two stall | 830 |
| 2,048 | 6 M, more than the cache holds | 20,000 | 30,000 | As in the second row | 1,904 |
| 2,048 | 1 M | 83,000 | 30,000 | The real disk is full; then all disks stall | 1,694 |
| 4,096 | 3.5 M | 83,000 | 40,000 | The real disk is low, then full | 3,424 |
| 4,096 | 0.85 M of 4 KiB, more than the cache holds | 20,000 | 9,000 | One node stalls, receives nothing, and stalls again; the real disk goes low | 3,961 |
| 8,192 | 13 M | 83,000 | 40,000 | One disk is full, then all; one node stalls, and is cut off | 7,452 |

A later attempt used three small nodes on a busy 32-core machine, and took a heap profile at each new peak. One run each; none came near the documented limit.

| `--memory`, MiB | Load | Faults | Peak, MiB |
|---|---|---|---|
| 512 | 3,000 ranges, 15,000 writes/s | The shared disk is low, then full; one node's is full, then stalled; it returns to a low disk; all disks stall | 456 |
| 512 | 100 ranges, 12,000 writes/s of 1 KiB | One node stalls, and takes its snapshots over a link of 2 MB/s, then on a disk of 4 MiB/s | 492 |
| 512 | 20,000 ranges, 12,000 writes/s | One disk is full; all disks stall | 485 |
| 256 | 90 HTTP clients, in 12 bursts | They read no replies of 0.5 to 8 MiB or of escaped text, or never finish a header of 30,000 fields | 260 |

The first of these was repeated after 5fd846e, and peaked at 440 MiB.
The read cache borrows from the heap only on larger nodes, so that was not exercised.

## The backlog's allocations

In the last run, both other nodes grew by 1.3 GB within 5 s when the stalled one returned. The heap profiles were from before the burst, so they do not show its source.
A returning follower is sent its missing entries at once, and a connection's backlog, which may reach a 64th of `--memory`, was one growing slice.
In a test, a backlog of 63 MB allocated 330 MB. It is now a list of pooled chunks of 128 KiB, and the test requires at most twice its size.

The run of 8 GiB was not repeated. The one before it was, and peaked at 3,943 MiB before its disk ran out during the third fault. That difference is within the noise.

## What remains

After the disks of all three nodes had stalled, the runs with 83,000 ranges took over 30 s to accept their write rate again. The machine was overloaded, and short CPU profiles showed no dominant function.

## Commits of 7 MB at the smallest memory

An independent tester's script requires peaks of at most 192 MiB at `--memory 128MiB`. It failed in 4 of 12 runs after release 0.6 (161 to 210 MiB), and in 3 of 12 on that release (166 to 217).
In the heap profiles, up to 36 MB of cursors for merges and splits, with one block of 1 MB per sorted run and no budget, coincide with 31 MB of proposed entries, 24 MB of write buffers and 16 MB of log buffers.
Refusing commits below 25% of headroom kept 151 MiB, but let only 2 to 4 of about 25 through. Freeing large log buffers gave 188 MiB. Neither was kept; the cursors' blocks need a budget.
