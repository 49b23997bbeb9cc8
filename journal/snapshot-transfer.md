# Snapshots of any size, on links of any speed

## The problem

A snapshot was assembled in memory, written whole into the Raft log, and copied into the write buffer. Moving a range of 512 MiB took 2.2 GiB on a node of 256 MiB.
To bound that, a range that could not split refused puts above 512 MiB, which one key with 200 writes of 64 KiB a second reaches in 41 s. Its neighbours were refused with it.

Each transfer also sent four pieces of 1 MiB at once, and gave up after 5 s without a reply. Behind a link of 4 Mbit/s, a new node got no replica in 80 s, of 55 MiB that were sent to it.

## Where a large snapshot goes

It is written to the tables of a generation as it arrives. The difficulty is the order of layers: the generation must be newer than what the write buffer holds of the range, and older than the writes that follow. These were considered; only the last was built.

| Option | Why not |
|---|---|
| A fence in the write buffer that points to the generation | Every read, flush and merge would have to know a second kind of fence |
| The flush ingests the snapshot's tables with its own | Both hold request records, and the tables of one ingestion must not overlap |
| The ingestion stores the replica's new state, with no log record | A replay would append the replica's former, conflicting entries to that state |
| **A checkpoint empties the buffer, and an ingestion follows it** | Chosen |

The log gets the snapshot without its data, and the ingestion a key that says that this record counts. So a replay installs it at its position in the log, or not at all.
The price is one checkpoint per batch of large snapshots, during which the replica takes no input. A snapshot of up to a 128th of `--memory` still goes through the log.

## Catching up

Without the size limit, a transfer can take minutes, and its leader keeps only seconds of a busy log. Each snapshot would be followed by another as large.
Timestamps follow the log, so a replica with an applied state lacks exactly the versions above its last write, unless the sender has collected a deletion above it.
Such a replica gets only those, and each round is shorter than the last while the range is written more slowly than snapshots are sent (32 MiB/s). **A range that is written faster cannot be moved until that ends.**
Making the range's writes wait instead would have stopped the busy key for the whole transfer.

## Slow links

A longer timeout only moves the limit. The sender now has one window per target, which starts at 64 KiB, doubles while replies meet no queue, and halves above 200 ms of it.
Pieces are a quarter of the window, transfers take turns, and a new one starts only when the others are nearly sent. So every message is answered long before the timeout, down to about 13 kB/s per sender.

## Results

One run each, on a shared machine of 8 cores.

| Case | Before | After |
|---|---|---|
| 100 puts beside the busy key, after 45 s | Refused (as reported; not rerun) | None refused, at most 30 ms |
| Moving that range under its load, `--memory 256MiB` | 2.2 GiB (as reported) | 62 s and 2.0 GiB sent. Peak resident size: 88 MiB on the receiver, 241 and 191 MiB on the two other replicas |
| New node behind 4 Mbit/s | 0 replicas, 55 MiB sent | Its first 3 replicas of 4 MiB, with 12 MiB sent |

The simulation draws a staging threshold as low as 200 bytes, fails stages for lack of space, and crashes nodes after ingestions.
