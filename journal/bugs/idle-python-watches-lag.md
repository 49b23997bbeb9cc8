# Thousands of idle Python watches delayed their changes

**Found by** the script `sdk-watches-exhaust-connection-streams`, which failed in some runs with the Python process at 100% CPU. Case: `python-watches-lag`.

**Symptom.** No change was missing. With 3,500 watches, all arrived, up to 18 s late. The lag grew by 0.3 s each second, and nearly all puts of the same client got `outcome_unknown`.

**Cause.** An idle watch gets 3.4 cursors a second, and each took about 125 µs of CPU time. So 2,500 watches took a whole core. Beyond that, cursors queue in gRPC's buffers, and changes wait behind them.
Over a third of that time went to a task and an `asyncio.wait` for each read.

**Fix.** A watch reads in its own task, under `asyncio.timeout`. A cursor takes 72 to 81 µs, and with 3,500 watches no change took over 0.6 s. The gateway now cancels its watches' RPCs itself, because a closing channel finds only those that are the coroutine of a task.

**What remains.** The same happens once the cursors take a core again, at about 3,700 watches on that machine. A node cannot see the client's buffers, and fewer cursors for all would delay everyone's resolved timestamps.

**Tests.** `test_idle_watch_starts_no_task_for_each_message`. `test_unanswered_watch_ends_and_keeps_its_receive_timeout` covers what had to stay.
