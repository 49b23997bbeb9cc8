# Request IDs and write order

## Problem

Every write carried a 16-byte ID, and each replica kept its result in a hash table for a minute of commit timestamps. Three runs on real processes, with correct clocks, broke that:

- Two of three nodes paused for 65 s. A put that was repeated as the docs say took effect twice, and a conditional put that had committed reported `condition_failed`.
- A gateway paused for 65 s with requests in its sockets, whose callers had timed out and repeated them elsewhere. It then reverted 19 of 20 keys.
- One session wrote to two ranges whose leaseholders' clocks differed by 200 ms. A snapshot had the second write without the first.

The first two have one cause: a record was dropped while an attempt with its ID could still be accepted.
The same table also served two needs. The client's own retries are on every write and last seconds. A caller's repeats are optional and can come hours later.

## The client's own retries

| Option | Verdict |
|---|---|
| An issue time in the ID, and a floor that trails by a fixed window | Safe, but the window must cover the longest outage, so the memory stays |
| The client reports the results that it has received | Not built. A range takes about 5 writes a second from hundreds of clients, so a report seldom returns to the same range. It needs a table of clients per node that survives restarts and snapshots. Raising a range's floor on one client's report would also reject other clients' pending retries |
| The leaseholder alone looks for repeats | Not built. Followers still need the records for a failover, and the leaseholder would have to search its unapplied entries |
| **The ID carries the call's deadline** | Chosen |

A client sends no attempt after its deadline, so the deadline is a report that is known in advance. A write has a 64-bit nonce and an expiration: the deadline on the leaseholder's clock, plus a second.
No attempt is proposed above it. Timestamps follow the log, so the range's last write is the replicated floor, and costs no state or log entry.
A wrong estimate of the clock costs a refusal and a new expiration, or `outcome_unknown` if an attempt is in doubt. The expiration also stops a paused leaseholder from starting a write whose caller has gone.
It is capped at a minute, since a context's deadline can be far away. A longer outage ends such a call with `outcome_unknown`.

A first attempt can repeat only a retry that overtook it. So attempts say whether they are retries, and a range builds a hash table only while it has an unexpired retry.
Two variants were rejected on paper. A scan instead of the table is quadratic in a hot range's failover.
Skipping the lookup for an ID that is newer than all others fails on hot ranges, where clients in three regions arrive out of order.
One trap: replicas differ in whether they have the table, so a first attempt matches only a retry's record. Otherwise a faulty client could make them diverge.

A record has no key, and a split copies all records to both halves. Unexpired records are still saved at a checkpoint, because a retry must get its result after all replicas restart.

| Per write and replica | Before | After |
|---|---|---|
| Record, with a key of 19 bytes | 47 bytes and a table slot | 25 bytes |
| Lifetime, at the default timeout | 60 s | 6 s |
| Lookup, append and release, in 8,000 ranges at 96,000 writes a second | 934 to 1,074 ns | 139 to 189 ns |

The last row is `BenchmarkRetryRecords` and its equivalent on the old code, three alternating runs without prefetching, on a shared machine. It keeps 5 s of records, and the old code its minute.

## Callers' IDs

All of them are stored in the engine, sorted by the write's key, so a split moves nothing. UUIDv7s get no cheaper path: a caller who stores an ID and first sends it an hour later must succeed.

My first design let each replica delete expired records by itself, behind a floor in the log. That has two races. An opaque ID that is reused overwrites a record which a background scan has already chosen to delete.
And a replay from before the overwrite no longer finds the old record, and applies a repeat.
In the chosen design the leaseholder scans, and proposes the keys to delete. All replicas then hold the same records, lookups need no expiry rule, and a record is never overwritten.
The state is saved with each deletion, so a replay never crosses one. A replay recognizes its own record by the timestamp.

The floor is the newest issue time among the *deleted* UUIDv7s, not the scan's threshold, so an old ID is rejected only if its record can have existed.
An ID from a fast clock is kept until its own time is 24 hours old, or it would raise the floor above other callers' new IDs. An ID from a slow clock is kept 24 hours from its commit, and is found before the floor is checked.

Records count toward the range's size. Otherwise a range with few versions and many IDs would never split, and its snapshot could exceed the limit.

Node CPU time per write, in µs, on three nodes at 10,000 writes a second for 20 s, just before and after this change. The machine was shared and overloaded, with a load average of 30 to 46 on 32 cores.

| | Before | After |
|---|---|---|
| No `request_id` | 137, 103, 149 | 138, 178, 157 |
| With one | 138, 178, 188 | 190, 242, 251 |

The old code does the same work in both rows, so its spread shows the noise, which hides the first row's gain of about 2 µs. An ID costs about 20 µs per replica: a commit of the open batch, a lookup and a write in Pebble, on the store's thread.

## Callers that have gone

A gateway cannot tell how long a request has waited in its socket. But the caller's close or cancellation is behind the request in that socket, and the servers see it only a moment after the handler has started.
In a test with a paused node, up to 50 of 50 abandoned HTTP puts took effect, and nearly all of 1,000 gRPC puts.

An HTTP write now polls its socket for a closed peer. That would miss a canceled gRPC call on an open connection. Three versions for gRPC, in the same test under the race detector on two cores:

| A write waits until | Abandoned puts that took effect |
|---|---|
| The reader finds the socket empty, for at most 200 ms | 313 in 4 runs |
| The reader has consumed what the socket held | 366 in 8 runs |
| The reader finds the socket empty; after 16 KiB of uninterrupted input, until the client has answered a ping | None in 18 runs |

I first blamed the timer. But the paused node's receive window of 128 KiB was full, so the cancellations were still in the client's buffer, and only a round trip can fetch them.
On a connection without a backlog the check costs nothing. A write of over 16 KiB, or the first after such a burst, pays one round trip to its client.
A cancellation that is still in the network cannot be seen; the caller's outcome is unknown then, and a `request_id` covers it.

## Write order

A client keeps its highest commit timestamp, and sends it with each write. Sending it as `min_timestamp` would make writes fail, because that is refused beyond the clock bound.
Waiting for the clock instead can outlast a short timeout. So the leaseholder advances to it, up to its liveness expiration: the timestamp has already been committed elsewhere, so no write gets further ahead than one has been.
Read timestamps do not raise the floor, since callers choose them.
At first a `max_timestamp` at or below the floor won over it, because a gateway shares its floor among unrelated callers. That broke the order without an error,
and a leaseholder's clock is shared in the same way, so such a write is now refused.

The floor is in memory. A restarted gateway begins with the cluster time of its start plus the clock bound, which no earlier commit can exceed; saving the floor would cost a sync per write.
Only writes in the first 500 ms of the process are moved by that.
