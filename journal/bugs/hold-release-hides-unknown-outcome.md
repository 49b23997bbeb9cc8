# `hold release` exited with 4, and could still take effect

Found by reading.

**Cause.** A node answers `unavailable` when the system leader does not answer in time, also after the release was proposed. The command has no ticket, because it can undo nothing.

**Fix.** The command reports that answer as `outcome_unknown`, with exit code 5. **Cost.** None.

**Test.** `TestHoldReleaseWithoutTheLeadersAnswerHasAnUnknownOutcome`.
