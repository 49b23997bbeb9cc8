# A dead gateway's queued commits locked a key for 2 s

**Found by** an independent tester (a model). With ten commits of the same keys in progress, a put after their gateway's death took 2 s.
Case: `dead-gateway-locks-key-for-seconds`.

**Cause.** Each queued part was prepared in its turn, and then waited 500 ms for its coordinator.

**Fix.** When that delay ends for one part, its range logs a refusal of the unprepared parts that wait behind it. A live coordinator retries at once, with its priority. The put takes 0.5 s.
Dropping the steps of a closed connection would miss a paused gateway.

**Cost.** One more attempt for the live commits in that queue, [unless their sender is busy](commits-collapse-at-capacity.md). With 10 and 30 callers on hot keys across three regions, the commit rate did not fall.

**Test.** `TestQueuedPartsOfADeadCoordinatorShareOneRecoveryDelay`.
