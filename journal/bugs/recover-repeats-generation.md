# Two restores of the same copies had the same generation

**Found by** an independent tester (a model). Case: `repeated-recover-reuses-generation`.

**How it showed.** Copies from a cluster whose time was an hour ahead were restored twice. A backup chain of the first attempt continued on the second, and lacked all of its rows.

**Cause.** The generation was the write floor in seconds. While the saved time is ahead of the wall clocks, that floor is the saved time plus the uptime, which a script repeats.

**Fix.** The survivors' median wall clock bounds the generation. If the stored generation is itself over a minute ahead, the step is the wall clock's seconds modulo 65,536.

**Cost.** One field in the report. In the second case, two restores are unordered if that counter wraps between them, and equal only at a distance of a multiple of 65,536 s.

**Rejected on paper.** A random ID beside the generation changes every cursor, the chain and the handshake. It also leaves the attempts unordered, and clients and nodes follow the higher generation.

**Test.** `TestRepeatedRestoreRaisesTheGenerationWhileTheClusterTimeIsAhead`.
