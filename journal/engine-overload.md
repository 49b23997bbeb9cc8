# Refusals that end

## The problem

The engine reported overload at 30 sublevels in Pebble's level 0, and assumed that Pebble was compacting them. Pebble schedules by the number of files over any one key.
With ascending keys each flush overlaps only the previous one, which adds a sublevel and leaves that depth at 2. No compaction started, no write was admitted that could start one, and a restart changed nothing.

Three nodes with `--memory 256MiB` stopped after 16 s of 3,000 appends of 4 KiB a second. An import of 3 M sorted rows of 1 KiB had stalled a default node too, but
five attempts with varied flags and values on a busy machine all finished. Its concurrent batches probably overlap too irregularly there.

## Options

| Rule | Result |
|---|---|
| Start a manual compaction | Not built. Pebble would rewrite the span in every level |
| Start compactions at 30 files | Not built. Ordinary writes fill about twice as many before a compaction is worthwhile |
| Refuse only while a compaction runs, and compact at 128 files instead of 500 | No stall, but 3,542 of 210,000 appends were refused during the first compaction |
| **The same, and only if twice a compaction's threshold is still waiting** | None of 210,000 refused; the longest write took 0.7 s |

The file limit bounds the sublevels that a read visits. During an overload the engine also checks its state every 50 ms, so that the end depends on no event.
A cluster that the former rule had stalled took 2,962 of 3,000 appends a second from its first start on the new one, and refused none.

## The other refusals

| Refusal | What ends it |
|---|---|
| Full memtables | A flush, which now has to be in progress |
| Requests in progress, per node and per connection | Their answers or timeouts. The lowest limit admits the largest write |
| The write rate under memory pressure | An allowance every second, and a forced collection every 10 s |
| A range above 512 MiB | Each refusal requests a measurement and a split; a timer collects expired versions |
| The system group's unapplied commands, and its sync queue | An apply, a sync, or the leader's step-down after 1 s |
| Raft messages between two syncs | The next heartbeat's sync |
| Low disk space | **Only the operator.** Deletes are admitted, but Pebble frees their space only in a compaction, which needs further writes |
