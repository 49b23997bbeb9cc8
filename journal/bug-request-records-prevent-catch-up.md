# Request records keep the follower of a hot key from catching up (open)

**Found by** an independent tester (a model), at 0114cf07 and 697212c. With `--memory 256MiB`, one key of 200 bytes got about a million writes with request IDs.
A follower was then stopped for 5 s, while the key got 7 MB/s. Behind a link of 25 MB/s, it received 1.5 GB of snapshots in 60 s, and served none of 60 local 3 s reads, although `/readyz` succeeded. No write failed.
Without request IDs, one snapshot of 41 MB sufficed.

**Cause.** An incremental snapshot omits old versions, but repeats all request records (`snapshot/sender.go`). One key cannot split, so the range size does not bound them.
During a transfer the leader retains a 16th of `--memory` of log, plus at most the split size and the retry records (`store/log_compaction.go`). Once the writes during a transfer exceed that, each snapshot needs a larger one.

**Test.** `TestKnownIssueRequestRecordsOfAHotKeyPreventACatchUp`. Its control is `TestFollowerOfAHotKeyCatchesUpWithoutRequestIDs`.
