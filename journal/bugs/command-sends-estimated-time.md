# A command took a rebooted node's wall clock for the cluster time

**Found by** a model, from the code. A test with three nodes confirmed the wrong timestamp; the late write was not run on real processes.

**How it showed.** A node had rebooted with its wall clock an hour ahead, and had no cluster time yet. A write command got that estimate as its send timestamp.
Such a write can [start long after its timeout](write-starts-long-after-its-timeout.md). With a wall clock that is behind, it is refused although it is timely.

**Cause.** `Topology.clock` is an estimate until the node's first sample.

**Fix.** The `GetTopology` that precedes a write waits until the gateway has the cluster time, from its heartbeat or from a peer, and returns that.
Waiting in the command for `is_clock_estimated` to clear would stop the writes through a node that only has a peer's time.

**Cost.** None: the write itself waits for the same time.

**Test.** `TestTopologyBeforeAWriteHasNoEstimatedClock`.
