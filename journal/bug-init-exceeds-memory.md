# `init` with long split keys exceeds `--memory` (open)

**Found by** a run with 250,000 ranges.

**How it showed.** All nodes had `--memory 256MiB`, which permits 384 MiB. The peak is the `VmHWM` of the node that ran `init`.

| Nodes | Ranges | Key bytes | Peak, MiB |
|---|---|---|---|
| 90 | 250,000 | 19 | 204 |
| 90 | 250,000 | 100 | 471, and at most 293 on the other nodes |
| 90 | 250,000 | 200 | The request is refused as `overloaded` |
| 3 | 5,000 | 4,000 | 383 |
| 3 | 8,001 | 4,000 | 480 to 536 in five runs |

**Cause.** In the second row, a heap profile had 150 MB of join replies, 73 MB of initial ranges, 52 MB of directory and 36 MB of request.
All nodes join at once, and their replies together hold each key six times.

**Not fixed.** A limit on concurrent joins would change how 450 nodes start, and leave the other copies. A lower limit on the request would refuse calls that succeed on machines with spare memory.
Neither was tried. The manual now gives the size that this node needs.

**Test.** `TestKnownIssueInitWithLongSplitKeysExceedsTheMemory`.
