# Recovering from a minority

## The problem

With two regions lost, the third holds nearly all data and could do nothing with it: no range and no system group had a majority.
The documented way out was a new cluster and an import, which discards history, request records and settings.

## Options

| Option | Why not, or why |
|---|---|
| Force a new configuration on each live Raft group | Survivors disagree on splits and replica changes, so the groups have to be reconciled first anyway. The store would need a second way to change a descriptor, on its thread, beside timers, snapshots and messages in flight. Not built |
| An offline tool, run on each data directory | Needs a shell on 150 machines and files copied between them, and has no atomic commit. Not built |
| **Stop all survivors, compute one plan, rebuild their storage as a new cluster** | Chosen. The plan is a pure function of the disks. What starts afterwards is the state after `init`, which every test already covers; growth and repair do the rest |

The system group is always rebuilt, from the nodes' records and the ranges. A surviving member only adds lease preferences and history holds, so there is no
separate path for the case without one.

## What to keep

The first idea was to keep what each replica has applied. That loses acknowledged writes in ranges that still have a majority: a leader applies an entry
before its commit index is synced, so after a restart it may hold the write only as an unapplied entry. The opposite, applying every log to its end, revives entries
that a lost leader has replaced. The simulation finds both: the first as 2 lost writes in seed 181 of its disaster test, the second as a write below a closed timestamp in seed 144.

So the plan asks, per range, whether the survivors could elect one of their replicas. If so, it commits that log, as the new leader would. If not, it keeps only the applied state.
A voter that a split has not created yet counts as an empty log; a destroyed one does not count.

The same unsynced commit index lets the engine be ahead of the log's known commit. Left there, such a version came back in a read (seed 31).
The first fix deleted the versions of the discarded entries, which needs no scan. It was wrong: a restarted leader sends its engine's newer versions along in a snapshot,
and the receiver has them without any entry (seed 343). A rebuild now reads every key that it keeps, and deletes what is above the range's timestamp.

Splits need no special case. For each key, the copy with the highest descriptor generation and index wins, and a copy that has missed a split supplies the keys that no other has.

Only identical copies stay voters. Two lagging voters could outvote the newest, and a lagging learner would need a state with the new descriptor and old data.
The price: a range with two unequal survivors has one copy until it is repaired.

## The commit

A first sketch stored the whole plan on every node, so that any could finish the job: about 20 MB times 150 nodes. A two-phase commit needs only each node's part.
If any node has committed, all have staged. A random attempt ID fences a command that is still running, and each plan's generation exceeds every staged one,
so a plan that only a since lost node has committed can never be mistaken for the next.

Descriptor generations, lease sequences and epochs restart 2^20 above the highest known, because clients may have cached numbers that only lost nodes had reached.
That adds up to two bytes to each command's lease sequence, in a recovered cluster only. Every read reply has one more byte, the generation, which a scan's cursor carries.

## What the simulation found

| Finding | Fix |
|---|---|
| A survivor that had just joined was in no other survivor's stored records, and was left out (1 seed in 30,000) | Reports list the transport's peers too; `--other-hosts` covers the rest |
| All survivors had restarted with wall clocks an hour behind, and so could not bound the lost nodes' expirations | None is possible. Writes are above every known expiration, and above any survivor's running cluster time, and above their median clock |

## Measurements

One run on a shared machine, 32 cores at a load near 30. `tidemark demo` with 30 nodes, 16,700 ranges and 500,000 rows has the design density of 1,670 replicas per node.
Twenty nodes were killed.

| Step | Result |
|---|---|
| Complete through | 0.2 s before the kill |
| Preview | 0.2 s |
| From the confirmed command's start until it returns | 1.6 s |
| Until the first write | 3.0 s |
| Until an export of all rows has finished, identical to one from before the loss | 6.5 s |
| Until every range has three replicas again | 15.7 s |

150 survivors with 250,000 ranges ran only against fake nodes, in `TestRecoversOneRegionOfALargeCluster`: all reports and plans are encoded, decoded and computed
on one thread in under 9 s, setup included.
