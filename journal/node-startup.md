# Forming a cluster, and the memory limit

## Init on one disk

Writing the first state to five members needs a commit protocol: if the coordinator dies after one of them, `init` is refused and
there is no quorum. I did not build that. `init` creates the system group with one voter, on the node that was called, and the group
grows by its ordinary repair. Every other node joins by the same call as a later node, and gets its initial ranges in the reply.
The price is a second or two with one voter, so `init` and the first node's readiness wait for the group's full size.

Concurrent calls reserve the lowest address first, so one wins instead of all failing.

Rejected without building: letting an empty node learn its cluster from the peers that dial its address. It would let a node without
`--join` rejoin, but a new cluster that reuses a dead node's port would join the wrong one.

## The memory limit caused a collector spiral

The first version set Go's soft limit to a fixed share of `--memory`. In a demo of 450 nodes and 250,000 ranges each node got 143 MiB,
so 107 MiB of heap, and the system leader, which holds the directory, needs more. It spent about 60% of its CPU time in the collector, answered joins after
their timeout, and the cluster had not formed after 100 s. The logs blamed clocks, because late heartbeats were refused; the profile showed the cause.

Replicas and the directory cannot be evicted, so a limit below them only burns CPU time. The limit is now adjusted after every collection
to at least 1.75 times the live heap, and the node warns once when the live heap alone exceeds the budget.

With that, the same demo was serving and loaded after 24 s (one run, on a busy machine). Idle, the median node used 0.010 cores and 49 MiB, and
the busiest 0.105 cores and 214 MiB, so a node that holds the directory is far above the 100 MiB that an idle node should stay within.
`GET /v1/status` for all 450 nodes took 177 ms the first time and about 40 ms afterwards, and raised the answering node to 85 MiB.

## Bugs that the first end-to-end tests found

- Wiping one node's disk twice in a row left every range with four voters of which two were gone for good: the replacement had been promoted
  before the dead voter was removed. A dead voter now leaves first. The system group had the same window, which showed only later,
  on a loaded machine (4 of 15 runs; none of 24 after the same fix).
- With only its manifest missing, Pebble created a new database in the directory, and deleted the old tables as obsolete. A node that has joined now refuses to create one.
