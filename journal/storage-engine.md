# Pebble's cost per write

With reads served from the cache, Pebble is mostly a cost of writes: at 40,000 a second, memtable inserts took 14% of a node's CPU,
and flushes and compactions 24%.

`go test ./internal/mvcc -run '^$' -bench EngineWrite -cpu 2 -benchtime 3000000x` overwrites 1 M keys (Zipf 0.99, 256 random bytes)
in commits of 16, with 512 MiB for the engine. It reports the CPU of the whole process. The settings alternated on an 8-core
virtual machine whose other load fell from round to round, so compare within a column.

| CPU per write, µs | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| First settings | 7.5 | 5.4 | 4.3 |
| Table files written 256 KiB at a time, and handed to the disk every 2 MiB | 5.3 | 5.5 | 3.4 |
| **And `L0CompactionThreshold` 12 instead of 4** | 5.0 | 3.3 | 2.8 |
| And memtables of 16 MiB instead of 64 | 6.2 | 2.9 | 2.9 |

- The profile showed 3.5 s of `write` calls in 10 s of flushes and compactions: Pebble's table writer has a 4 KiB buffer.
- The higher threshold should slow reads that miss the cache. After 1.5, 2.5 and 3.5 M writes they took 31, 43 and 52 µs, against 28, 42 and 53 µs.
  Scans that miss were not measured.
- Single runs on a busy machine showed no gain from disabling compression, 16 KiB blocks or huge pages in `malloc`.
  Memtables of 4 MiB were overloaded most of the time. Value separation gained 11%, the same as the threshold, and was not adopted for so little.
- Pebble hands each table block to another goroutine over an unbuffered channel, so larger blocks were tried again, three runs each beside one another. Per write, 4 KiB took 5.8 to 6.4 µs,
  16 KiB 5.6 to 6.2 and 32 KiB 5.3 to 6.1; with 16 KiB, MinLZ took 6.1 to 6.6, and no compression in level 0 took 4.7 to 6.2. Reads that miss became 15 to 30% slower. None was adopted.
- The skiplist insert remains, at 2 to 5 µs of memory misses that each depend on the last. A batch of 32 or more is inserted on another goroutine, and the next iterator
  waits for it; that took a quarter off the store's thread ([store](store.md#cache-misses)). Avoiding it would take a write buffer in front of
  Pebble that is sorted and ingested, and that every uncached read merges.

## The comparer

`Split` separates the timestamp so that bloom filters hold user keys. Pebble's documentation says that `ImmediateSuccessor` is needed for
range keys, which we do not use. The model test crashed without it: a prefix seek over a range *tombstone* calls it too. It must also sort above
all versions of the prefix, so appending a zero byte would be wrong here. Without `ComparePointSuffixes`, the first flush of two versions crashed.

## Collection after a snapshot

Garbage is found in the background and removed later. A snapshot installed in between can bring back a version below a tombstone that
is on the list, and removing the tombstone would revive a deleted key. `Collect` therefore refuses a list if its span was cleared or imported since the search began.

## Value blocks

The overload scenario failed one run in three on memory: 1,074 to 1,114 MiB of a 1,024 MiB budget. The first guess, that nothing counted the program
itself, led to a smaller cache and changed nothing. A heap profile at the peak showed 372 MB in Pebble's value block writer. It moves a key's older versions into
separate blocks, and holds each in a pooled 32 KiB buffer until the table is finished. With value blocks off, two runs peaked at 785 and 829 MiB.
Reads step over a few versions and then seek, so they did not rely on the separation.
