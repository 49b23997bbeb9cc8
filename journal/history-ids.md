# History IDs

**Problem.** Nodes that all boot on sealed snapshots cannot tell that from a power loss, so clients, cursors and backups [expose it](bugs/rollback-with-seals-goes-unnoticed.md).
That detection had grown through six bug reports, separately in Go, Python and Node.js, and still [missed rollbacks](bugs/clients-miss-rollback-after-clocks-ahead.md) to a snapshot with the cluster time ahead.

**Design.** Each restart of the cluster time has an ID, and a *history* is the lineage of those IDs, up to one heartbeat. `hlc.History.HasLost` alone decides whether one history has lost another:

1. One has a restart in a period for which the other has all restarts, and the other lacks it.
2. A live node is behind a client, in a restart that the client's lineage lacks. No node is live during a restart, so that node does not merely lag.
3. A node lacks the first recorded restart, which only a full list drops.

Python and Node.js keep the latest history that a node has sent, present it with each request for a topology, and stop if the node says so. They compare two integers.
The Go client runs the function itself, on a node's topology, because it also continues cursors without a gateway. So it needs no new release on the nodes.

**The ID is the restart's floor.** The plan was a random 64-bit ID in a new command, behind cluster version 9. But `MinStalenessTimestamp` already has 16 pseudorandom bits, travels in every sample, pong, cursor and manifest, and is recorded from cluster version 8 on.
Its other bits are the last expiration that the restart has kept, which a lineage of random IDs would have to store too.
A new ID would reach a node one heartbeat after the sample that it belongs to, and would need the rule for floors beside it, for existing cursors and backups and until `finalize`. That was only argued.
The price: two restarts on the same disks get the same ID once in 65,535 times, or more often with a coarse monotonic clock, and that rollback is missed, as before.

**Also rejected, on paper.**

- A client presents only its last ID. A node that lacks it is then either rolled back or lagging, and must wait for a heartbeat to tell. With the lineage it answers at once.
- Liveness alone as proof that a node does not lag. A frozen machine believes that it is live, so rule 2 also needs the lineage, and does not apply to cursors.

**Versions.** No stored format changes, and the topology keeps the fields that the clients of release 0.6 check.

| Client | Nodes | Protection |
|---|---|---|
| Of 0.6, or a cursor or backup of 0.6 | Any | As before |
| Go | Any | The function |
| Python, Node.js | This release, also before `finalize` | The function |
| Python, Node.js | 0.6, after a rollback that undoes `finalize` | A node at cluster version 9 has said that every live node answers the check, so the client stops |
| Python, Node.js | 0.6, before `finalize` | At first none. Now a port of the function; see below |

**Cost.** Up to 540 more bytes in each topology, and in each request for one from Python and Node.js.
A client stops if it reaches a lost majority that is still live, and has its history from a node that joined after the `recover`.

**What remains.** A snapshot that has the last heartbeat that the client has seen, a cursor or backup from before the last 32 restarts, and a cursor from before cluster version 8.

**Tests.** `TestHasLostIsExactInRandomHistories` compares the function with the set of committed heartbeats, in random trees of reboots and rollbacks. Its first run found two equal IDs, because its times had no jitter.
`TestGoClientStopsAfterARollbackToASnapshotWithTheTimeAhead` and `TestClientStopsAfterARollbackBetweenUnrecordedRestarts` fail on release 0.6.
The Python clients of both releases also ran against one real node, in nine sequences of both binaries, `finalize` and a rollback. All did what the table says, and every HTTP cursor exposed its rollback.

## Independent test

An independent tester (a model) ran the Go, Python and Node.js clients of both releases against one real node, in nine sequences of both binaries, `finalize`, reboots, pauses and a rollback.

**Found.** The new Python client continued after four of the seven rollbacks, all with a node of 0.6 before or after the rollback. Node.js had the same rules. The clients of 0.6 stopped after all seven.

**Fix.** If an answer lacks the check, both clients compute it from the topology, with a port of rules 1 and 2 in one file each. It ends with the support of 0.6.
All six clients then stopped after each rollback, and continued in the two sequences without one. `runRollbackCases` runs each scripted case with every combination of releases; 35 of its Python cases failed before.
Refusing nodes of 0.6 was rejected, because a downgrade before `finalize` would stop every updated client.

In four more sequences, a backup chain refused its next run after each of three rollbacks, and continued through an upgrade.

**Not tried.** `recover`, and rollbacks of several real nodes.
