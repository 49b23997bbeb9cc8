# A half-written sector stopped the node

**Found by** a [review of the log format](../review-of-tests-and-formats.md), by a model.

**How it showed.** A write that a power loss interrupts within a sector leaves new bytes at its start and old ones at its end. The next start reported `corrupt Raft log`, although that sync had never returned.
On disks without atomic sector writes, one power loss could thus stop a majority. It was shown on edited files only, never on a disk.

**Cause.** A block counted as torn only if one of its sectors was an intact unused one. A half-written sector fails its checksum.

**Fix.** The last 8 bytes of such a sector are still the old tag and checksum, and they are the evidence now. In formatted space they must equal those of an unused sector.
In a reused file, the tag must be that of an intact sector of an earlier segment, later in the file. Zeros and flipped bits match neither, and random damage matches one tag in 2^32.
A slot or a later block still proves that the block was synced. The format is unchanged, so this also opens the files of earlier releases.

**Cost.** After damage to the last block's tag, the start reads the rest of the segment once before it stops.
A disk that reports a sync and keeps only the start of its last sector now looks like one that keeps all of the old sector: it is an [old disk](../old-disks.md).

**Rejected.** Dropping every bad last block, and relying on the verifiers, would serve no wrong answer in a cluster of three. But it hides damage, and a single node would lose an acknowledged write silently.

**Tests.** `TestHalfWrittenSectorIsATornWrite` and `TestHalfWrittenPaddingKeepsTheLastWrite` fail without the fix.
`TestHalfWrittenSectorBeforeALaterBlockIsReported`, and three more kinds of damage in `TestDamageToAnySectorOfTheLastWriteIsReported`, cover the other side.

## What remains

These sectors still stop the node, unless another sector of the block shows the tear:

- One that the disk has left unreadable or with arbitrary bytes, or of which it has written only the end. Damage to a synced sector leaves the same file, so a replay that accepts one accepts the other.
  Only a second write after each sync separates them, which [cost too much availability](damaged-last-write.md). `TestKnownIssueSectorWithOnlyItsEndWrittenStopsTheReplay` shows it.
- One that was interrupted within its last 8 bytes.
- In a reused file, the very last sector of an earlier segment, whose tag no other sector confirms.
