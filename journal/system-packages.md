# The packages of the system group

**Problem.** `cluster/system` had 76 files. Its leader embedded the replica, which embedded the host, so every file could reach every field. The code for old disks was spread over methods of three types.

**Design.** The [README](../internal/cluster/system/README.md#packages) has the layout. A `Leader` sees its replica through 10 methods, and a `Guard` through 11. Two additions to the planned five packages avoid cycles and churn: `protocol` has the messages, which four packages need, and `system` keeps the types that the rest of the node uses.
400 simulation seeds had the same fingerprints before and after. The golden file was divided without a changed line; `golden.File.IgnoreExportOf` keeps its samples, which derive from field names.

**Not done: generated types in place of the message structs.** Each conversion does at least one thing that the generated type cannot:

| Structs | What their conversion gives |
|---|---|
| Requests, replies, commands, node records | Distinct types for node IDs, epochs, counters and timestamps, and one validation at decoding. A node ID of zero would otherwise index a slice |
| `JoinRequest`, `Absence` | Values that compare with `==`, and serve as map keys |
| `hlc.Sample`, `meta.Assignment`, merge and collection reports | Types of `base`, which the store uses without knowing the system group's messages |

**Not done: tests beside `agent`, `leader` and `olddisk`.** Nearly all tests need whole members and agents, and read the replica's fields. Moving them would have exported those.

## Gates below cluster version 8

Without the gates, a node writes the formats of version 8 whatever the cluster has finalized. The data of releases 0.4 and 0.5 must still open.

| Option | Result |
|---|---|
| Refuse a directory below version 8 | That data would need release 0.6 as an intermediate step |
| Raise `Oldest` only | A range of 8 to 9 overlaps that of an unfinalized 0.6 node, and the first message activates version 8 there. That cuts off the remaining 0.5 nodes, with no way back |
| Raise `Oldest`, and wait while a peer's active version is lower (chosen) | The path that releases before 0.4 already took. It needs a full stop, or a finalization on 0.6 |

The wait asks the seeds and the system members. A node that reaches none of them converts its directory, as before.
With real processes of 0.5 and 0.6, a new and an upgraded node waited, the latter went back, and both started after `finalize`. A full stop went from 0.5 to version 9.
