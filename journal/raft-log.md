# The Raft log

Every write waits for a sync on two nodes, and at the [design density](README.md) a sync carries only a few records.
So the cost that matters is that of one small sync. An idle node also syncs twice a second for its heartbeat,
450 nodes share one disk in the `wide` profile, and the disk counter has to be durable each time.

All figures are from a 32-core AMD EPYC virtual machine with ext4 on a virtio disk. Each cell is the range of three runs.

## How to sync

A C loop of 500 writes, each followed by `fdatasync` unless `O_DSYNC` is set, on a nearly idle machine. Times in µs.

| File | 700 B: p50 | CPU | 14 KB: p50 | CPU |
|---|---|---|---|---|
| Appended | 222–254 | 99–123 | 354–414 | 150–185 |
| `fallocate` with `KEEP_SIZE` | 221–240 | 97–113 | 359–406 | 147–174 |
| Zeros written first | 150–169 | 61–77 | 155–186 | 64–83 |
| Zeros, `O_DSYNC` | 120–173 | 59–78 | 157–170 | 67–79 |
| **Zeros, `O_DIRECT`** | 106–144 | 36–57 | 148–154 | 54–60 |
| Zeros, `O_DIRECT` and `O_DSYNC` | 114–156 | 38–62 | 143–145 | 50–58 |

- `fallocate` was the first guess, and gains nothing: the first write to each block still changes metadata.
- Overwriting zeros saves 40 to 55% of the CPU, and `O_DIRECT` about a quarter of the rest. `O_DSYNC` adds nothing.
- A write that extends the file therefore carries up to 1 MiB of zeros, fewer while the segment is small.
  That writes each byte twice, so blocks above 128 KiB add none. It shows in the p99 at 40 records below.
- Recycling old segments would avoid the second write, and to the file system it is the same overwrite. It came later: see below.

## Reusing files

Once history was cheap, the zeros were a third of all bytes written: 4.0 bytes per byte of a write in `steady`, against a target of 3.
A removed segment is now renamed to `segment.spare`, and the next segment overwrites it. `steady` then wrote 2.39 bytes per byte
(one run at 48,000 writes a second; the tables had changed slightly too). Only a log's first two segments, and one that outgrows its file, still extend a file.

- The format is unchanged. Old blocks have another marker, so they are as invalid as zeros, and the first write clears the slots.
- The rename is synced before the header changes. Otherwise a crash could leave a segment whose header names another.
- The price is a second file of up to a checkpoint's size. It is reused only if it is at most four times the last segment's blocks, so a quiet log returns it at its next checkpoint.
- Records are encoded into the aligned buffer of the write, behind space for the previous block's last page. That removes two of three copies.
- Dropping a buffer that is less than an eighth full, as elsewhere, failed under load: large and small blocks alternate, and regrowing
  it took up to 5% of the store's thread. The buffer now follows a decaying peak.
- Pebble's `errorfs` does not wrap the file of `ReuseForWrite`, so the crash test saw none of its writes. The log renames and opens instead.

## Idle syncs

A 32-byte block per heartbeat is 5.5 MB a day, and an idle node never reaches a checkpoint to remove it. A sync without
records now overwrites one of two slots, and a segment without records stays at 12 KiB. A slot also records where the
blocks end, which turns damage to the last block from a "torn tail" into a detected corruption.

## Torn or corrupt

A write starts only after the previous one is synced, so any later block header proves that a bad block was synced.
The search for one must not be fooled by a value that contains a copy of a log, so headers start with a random marker per
segment. A restart never appends to an old segment: the next header records where it ends, and nothing is truncated.

## Against Pebble

The alternative keeps the same records as keys in Pebble, with its synced write-ahead log. It landed in 5ce7a26 and was
removed in 6dc9665. `go test ./internal/raftlog -run '^$' -bench Sync -cpu 4 -benchtime 3000x` at the former:
350-byte records, one sync at a time, a checkpoint every 128 MiB, the two alternating. The machine had a load average
of 18 to 26. CPU is that of the whole process, with Go's wake-ups and Pebble's flushes.

| Records per sync | Log | CPU, µs | p50, µs | p99, µs | Written, KB |
|---|---|---|---|---|---|
| 0 | segments | 107–131 | 167–202 | 857–1146 | 4.1 |
| | Pebble | 133–156 | 245–279 | 629–1536 | 4.1 |
| 1 | segments | 106–126 | 162–211 | 489–1016 | 4.9 |
| | Pebble | 149–164 | 256–285 | 734–1290 | 4.5 |
| 40 | segments | 125–138 | 165–197 | 1349–1569 | 32 |
| | Pebble | 273–295 | 442–506 | 1336–1864 | 19 |
| 400 | segments | 234–277 | 398–472 | 948–1496 | 145 |
| | Pebble | 1594–1661 | 825–928 | 3000–3722 | 300 |

Segments win on CPU and median latency at every size. The runs at 40 records or fewer end before Pebble's first full
memtable, and before it recycles a log file, so they omit both a cost and a saving. About half of a small sync's CPU is
not the system call (compare the first table); we attribute it to waking the writer goroutine and then the caller.
