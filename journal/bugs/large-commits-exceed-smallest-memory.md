# Large commits take a node of 128 MiB to twice --memory

**Found by** an independent tester (a model). Case: `large-commits-exceed-smallest-memory`. Six callers with commits of 7 MB reached 292 MiB.

**Cause.** Oversized writes took 36 MiB of each pool whatever the heap's headroom. Each is copied about ten times, and the copies in the log, the write buffer and the queues to followers outlast its reservation.
grpc-go's buffer pool also kept a whole decoded message for each processor.

**Fix.** Only one oversized write may exceed a pool's soft limit. While the heap is short, even that one is refused unless ten copies fit into the headroom and a quarter of `--memory`; the refusal starts a collection.
Messages are decoded from buffers that a collection frees. Six runs peaked at 162 to 180 MiB, against a limit of 192.

**Cost.** The case commits 16 to 30 times, against 27 before. A node of 128 MiB whose heap stays nearly full refuses every write above about 3 MiB.

**Failed attempts.** One oversized write at a time still reached 301 MiB. With the refusal in a shortage, one of four runs reached 203 MiB.

**Tests.** `TestOnlyOneOversizedWriteExceedsTheSoftLimit`, `TestShortageRefusesALoneOversizedWrite`.
