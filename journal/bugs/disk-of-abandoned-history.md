# A disk of an abandoned history rejoined

**Found by** an independent tester (a model). Case: `disk-of-abandoned-history-diverges-silently`.

**How it showed.** All nodes were rolled back to snapshots that kept their seals, and took writes. One node then got its later disk back. It was ready at once, and served the abandoned values of 20 of 20 rows.

**Cause.** That disk had gone on syncing without a leader, so its counter was above the recorded one, and its acknowledged counter below. Both histories had used the same Raft terms and indexes.

**Fix.** A process logs its incarnation before its first heartbeat. A starting node whose disk lacks the incarnation in its record stops as an old copy, logs why, and sets its data aside before it rejoins.

**Cost.** One log record of up to 170 bytes per start and checkpoint, from cluster version 8 on. A disk that has not run since `finalize` has no such record, and is not checked.

**Test.** `TestDiskThatLacksTheLastProcessIsRefusedDespiteItsCounter`, with a mutation, and the other tests of its file.
