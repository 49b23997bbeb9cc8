# A sudden delay looked like a partition

**Found by** the [audit](../late-leaseholders.md#what-remains). When a node's network was suddenly delayed by 2 s, its gateway failed a few requests after 750 ms, before their timeout.

**Cause.** A node counted as connected while its epoch was valid, which is 2.9 s from the sending of a heartbeat. That passed before the first delayed answer arrived.

**Fix.** It counts as connected for 3 s from the arrival of an answer, as it already did after a refusal. Leases still depend on the epoch alone.
A sudden delay of over 2.5 s leaves the node without an answer for 3 s, which no node can tell from a partition.

**Cost.** A gateway that is really cut off starts to fail its requests early one heartbeat round trip and 100 ms later.

**Test.** `TestSuddenDelayDoesNotLookLikeAPartition`.
