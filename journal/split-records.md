# Split records

## The problem

A split commits on two of three replicas. One may be the leader, cut off before it learns of the commit. Its copy of the right half is then the
unsplit data and an unapplied entry. If the third replica skips the split by snapshot, the right half has one real copy.
A snapshot of the left half erases the leader's copy, unless it says that the entry is committed. It named the last 32 splits ([simulation](simulation.md#bugs), 13 and 21).
On three real nodes, 8 further splits and one lost disk kept an acknowledged write, and 33 lost it. The simulation had at most 16 keys, so it could never reach the cap.

## Options

All but the last were rejected by reasoning, and not built.

| Option | Why not |
|---|---|
| No records: the receiver asks whether the right half exists | After the lost disk nobody can answer, and until then the left half's replica would be stuck |
| No split until the previous right half has a majority | One replica that is low on disk space would stop a range's splits, and then its writes |
| One record per term | Enough to decide, by log matching, but it grows with every lease move |
| Drop a record once every replica has applied it | A removed replica is not counted, and a dead one lets the list grow |
| **Drop a record once its right half has committed an entry** | Chosen |

An entry of the right half proves that a majority of its voters has the replica, so no log's copy matters any more. The evidence is the local replica of the right half,
or, on a node without one, a directory entry with a later generation or lease. Each replica prunes for itself, at a split and before it sends a snapshot, so no log entry is added.

## What it costs

The list has the last split and the right halves that have no majority yet. It has no constant bound: each record stands for a range that cannot serve.
A replica that moves to a new node with an unconfirmed record keeps it until that right half changes its lease or replicas.
A record has about 10 bytes. Nothing changes on the path of a write. Records of format 1 name no right half and stay, at most 32 per range.

## What went wrong

Two scenarios failed when the pruning landed. They had both followers apply the split, and demanded that the leader keep a copy that nothing needed.
They now make the third replica skip the split, and their mutations are still caught.

Independent random faults do not form the sequence, which has seven steps. So 1% of the seeds script it, with 60 keys, among their other faults.
