# `upgrade finalize` succeeded without activating the new version

**Found by** an independent tester (a model), at 4eacda4d. Case: `finalize-succeeds-without-activating`.

**How it showed.** A script restarted all nodes with the new release, and repeated `finalize` until it exited with 0. It printed that version 7 is active, in 10 of 12 runs.

**Cause.** The target was the highest version in the applied heartbeats, which were all from the previous release. Finalizing the active version succeeds, so that the command is repeatable.

**Fix.** The target is at least the highest version of the system leader's own release. The command is then refused until every node's heartbeat has applied.

**Cost.** None.

**Test.** `TestFinalizationJustAfterAFullRestartActivatesTheNewVersion`.
