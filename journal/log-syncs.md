# Syncs that cannot be ignored

## The problem

The log made each write durable with one AIO request and the flag `RWF_DSYNC` ([wake-ups](wake-ups.md)). gVisor accepts the request and ignores the flag,
so acknowledged writes were not synced there. No program can observe whether a flag had its effect.

## Options

Three nodes at 800 writes a second, where syncs are a large part of the cost. Three rounds of 8 s, with all five clusters running side by side on a shared, busy machine (ext4, a virtual disk).
CPU time is that of the nodes, without the kernel's workers. The last column is `BenchmarkPacedSync`, whose differences are within its noise.

| Write and sync | Cores, all nodes | Context switches a second | p50 of a sync, µs |
|---|---|---|---|
| AIO with `RWF_DSYNC` (unsafe) | 0.63–0.65 | 5,100–5,500 | 580–650 |
| **AIO on a descriptor with `O_DSYNC`** | 0.62–0.64 | 5,200–5,500 | 490–670 |
| AIO write, then AIO `fdatasync` (5f6a0ae) | 0.79–0.82 | 10,100–11,000 | 420–540 |
| `pwrite`, then AIO `fdatasync` | 0.73–0.91 | 8,000–12,200 | 520–590 |
| **`pwrite` and `fdatasync`** | 0.94–1.02 | 14,800–16,200 | 400–550 |

I first chose two AIO requests, because the benchmark showed no difference and a request is either executed or refused. Whole nodes then showed
a quarter more CPU time. Submitting both requests in one call would avoid that, but AIO does not order them.

`O_DSYNC` is free, and POSIX requires it. gVisor's source honors it for files on the host. But it is still a flag, which a FUSE server, say, is free to ignore.
So the log uses it only on ext4 and XFS, and `pwrite` with `fdatasync` everywhere else. Other file systems pay the last row. Nothing was run under gVisor itself.

## Creations, renames and removals

| Operation | Finding |
|---|---|
| A new data or certificate directory | Its ancestors were never synced, so a power loss could remove it whole. `atomicfile.CreateDirectory` syncs them |
| `identity` and `nodes`, replaced by a rename | Synced. But a process that was killed between the rename and the sync restarted on a name that was not durable. Every start now syncs the directory |
| Setting `store` aside | Not synced, and safe: it is repeated until `identity` names a node, and writing `identity` syncs the same directory |
| A log segment's creation and removal | Each is followed by a sync of the directory, which a replay repeats |
| Pebble's directory, tables and manifest; exports, keys and tokens | Synced with their directories |
