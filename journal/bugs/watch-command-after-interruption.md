# An interrupted `watch` left output that looked complete

**Found by** an independent tester (a model). Case: `interrupted-watch-until-exits-zero`.
After SIGTERM, `watch --snapshot --until` exited 0 with a tenth of its rows. After SIGKILL and a second run, 8 of 20 feeds had a line that was not JSON.

**Cause.** The command took every cancellation for its normal end. A kill can end a large write early, and the next run appended to the partial line.

**Fix.** With `--until`, an interruption saves the cursor and exits with 130. A run that resumes from a cursor first truncates its output file after the last whole line,
if the rest begins like one of its own lines. That needs a regular file that the command can also open for reading.

**Cost.** None. **Test:** `TestWatchCommandAfterInterruption`.
