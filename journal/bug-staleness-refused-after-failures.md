# A staleness is refused for seconds after two overlapping events (open)

**A clock step after a failure.** An independent tester (a model) saw it once at 6969da2: the system leader's clock jumped just as another node died, and its 3 s reads failed for 2 s. No answer was wrong.
The simulation shows refusals for 3 s, against under 1.5 s while all nodes run. The tester's guess, not verified, is that the dead node's last report counts toward the majority in `updatePause`.
No fix was tried. The test is `TestKnownIssueClockStepAfterAFailureRefusesAStaleness`.

**A restart of all nodes 3 s after a rolling restart.** A model saw refusals last 4 to 5 s longer in 2 of 6 runs before 9c275fd, and in 1 of 7 with it. It was not traced, and has no test.
