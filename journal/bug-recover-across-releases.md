# `recover` of another release reverted writes

**Found by** an independent tester (a model), who ran the command of 6969da2 against nodes of 697212c.

**How it showed.** The command exited with 0, and said that no range loses anything. A strong scan then had 90 to 210 of 300 rows reverted, in 3 of 3 runs.

**Cause.** The command makes the plan, and nothing compared its release with the nodes'. Their decoder drops unknown fields, among them the one that marks an older copy as behind.
That copy then counted as current.

**Fix.** `Inspect` and `Suspend` carry the version of the protocol between nodes in both directions, and each side refuses another. The first inspection precedes every change.
A refusing node that is named as lost counts as running.

**Cost.** A command of an earlier release no longer works on these nodes. A change of the report or the plan must raise that version.

**Tests.** `TestReportOfAnotherReleaseIsRefused` and `TestNodeRefusesTheRecoverCommandOfAnotherRelease`.
