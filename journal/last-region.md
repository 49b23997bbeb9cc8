# The last region's data

## Problem

With two of three regions lost, every row was still on the survivors' disks, and no command returned them. `export` needed a history hold, which needs a majority.
A bounded scan worked until a survivor restarted. Then each replica had only its last write closed, the scan took the lowest of those timestamps,
and it returned 10,000 of 2 M rows with exit status 0: a correct snapshot of a moment when the import had barely begun.

## Saving closed timestamps

In memory, an idle replica costs nothing because its watermark points to the leaseholder's stream. The disk format copies that:
a replica's entry is a floor and the name of a stream, and each heartbeat's sync has one timestamp per stream.

| Option | Verdict |
|---|---|
| A timestamp in each replica's state | Not built: a write per idle range and heartbeat |
| Log the updates as received, and replay them | Not built: one record per peer and 200 ms, and replay would join them to a state that the engine has already advanced |
| No entries: assume that a replica follows the stream of its applied lease | Wrong. The engine can be ahead of the record, with a new lease and without that holder's first write |
| Restate all entries at each checkpoint | Not built: simplest, but it visits every idle range |
| The streams' timestamps in the log's overwritten slots | Not built: no growth when idle, but a second path through the log's format |
| **Entries of changed watermarks in the log, moved to the engine by checkpoints** | Chosen |

An entry needs no log index. It follows the records of everything that its replica has applied, and the log keeps a prefix.
The dangerous case is a replica that has *left* a stream, because it lags or the lease has moved: the stream's later timestamps must never be joined to it.
So the record that advances a stream also lists every replica that has left it, and a restart, which leaves all streams, counts as such a change.
An entry names its replica, since a range can return to a node before the new replica's first entry is logged.
A busy replica that is on the same stream at two heartbeats needs no entry, because replay restores its last write.

I first missed replicas that a snapshot creates. A move can finish before the new node's next heartbeat, and a power loss then left an idle range with only its last write closed.
A snapshot's offer now has the sender's closed timestamp, and a record follows the installation, so the sync that promotes the replica includes it.

The simulation samples what readers see, and requires it after any restart once the next heartbeat must have synced. The oracle checks, as before, that restored
timestamps are true. 30,000 seeds checked 548,535 restored replicas, without a violation.

## Collection

A node without liveness already collected nothing. That is not enough if the surviving region has three of the five system voters, as with regions of 1, 1 and 3 nodes:
its own leaseholders keep closing, and after the retention period they collect the timestamp at which the other ranges have stopped. So a replica also needs a live majority of its range.

A range that loses its majority while the rest of the cluster works is not covered: the others collect as usual, and the export then says to take that range separately.
Holding all history back for one stuck range would fill every disk.

## The export

The directory may be lost or outdated, and the survivors may disagree about splits. But a replica that has closed T serves its whole span at T, whatever has happened since.
So the export asks each node for its spans and timestamps, cuts the keyspace at all boundaries, and takes the lowest of each piece's best timestamp (`internal/coverage`).
It reads with route `local`. Feeding the client's range cache instead would keep only the newest descriptor, and drop an unsplit replica that is the only copy of one half.
Without a majority nothing records a survivor's new address, so a node that is not live reports the addresses that it dials.

## Measurements

Nine nodes, 2,000 ranges, 500,000 rows, 2,000 writes a second until the loss. One run each, on a shared machine (load average about 14 or more).

| Loss of two regions | The snapshot's age at the loss | Export |
|---|---|---|
| Killed; the survivors run on | 0.27 s | 1.7 s |
| Then a clean restart of the survivors | 0.27 s | 3.8 s |
| Silent (stopped processes); the same, before and after a restart | 0.25 s | 7.7 s and 8.7 s, of which 5 s wait for the silent nodes |
| All nine killed at once, and one region started | 0.61 s | 2.9 s |

The price, with three nodes and 20,000 ranges:

- No additional sync or message. An idle node's log grows by 142 bytes a second, until the next checkpoint.
- At 50,000 reads and 4,000 writes a second, 21 MB of log grew by 0.1 to 0.2%, and writing the records took 0.1% of the nodes' CPU profile.
- Whole-process CPU time could not resolve that. In seconds, without and with the change: 31.6/32.5, 24.9/27.9, 24.5/36.4, 35.3/40.1, 44.5/44.5 and 32.3/42.6 one after the other
  (load average 19 to 52). That looked like a cost, so I ran both at once: 27.4/25.7, 26.1/28.8, 31.2/27.1 and 20.5/27.1 (load average 60 to 76). It needs a quiet machine.
