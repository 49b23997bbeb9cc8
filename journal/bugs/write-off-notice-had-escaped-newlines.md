# `decommission` printed its notice of data loss on one line

**Found by** an independent tester (a model), in 4 of 4 commands: the notice had a literal `\n` between its three lines.

**Cause.** It went through `printLine`, which escapes control characters. **Fix.** It is printed unchanged, since its only argument is a node ID.

**Cost.** None. **Test:** `TestWriteOffNoticeHasThreeLines`.
