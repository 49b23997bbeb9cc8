# Outdated voters in a range cache failed commits for good

**Found by** two independent testers (models). After two nodes had been replaced, a running gateway failed every commit across ranges with `unavailable`, in a healthy cluster.
Cases: `commits-fail-after-replacing-two-nodes`, `replaced-voters-fail-commits`.

**Cause.** A leaseholder refuses a prepare if half of another participant's voters are dead, and takes those voters from the coordinator's cache. The outdated range accepted its own part, so nothing corrected its entry.

**Fix.** A prepared vote carries the range's descriptor if the participant's ID or voters differ from it. A refusal already did. Votes had that field, so clients of earlier releases learn too.

**Cost.** One aborted attempt per outdated entry, and a comparison of the voters per prepare.

**Test.** `TestVoteCorrectsOutdatedVoters`.
