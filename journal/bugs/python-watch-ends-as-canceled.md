# A Python watch ended as a canceled task

**Found by** an independent tester (a model). Case: `python-watch-ends-after-task-group-error`. A task had caught the error of a `TaskGroup`. When its watch's node was paused, the task ended as canceled, without an error.

**Cause.** Closing a channel raises `CancelledError` in its RPCs. The client took `Task.cancelling() > 0` for a cancellation by the caller, but on Python 3.11 a failed `TaskGroup` can leave that count at 1.

**Fix.** Watches and directory calls compare the count with its value before the wait. If that is not 0, they first yield to the event loop, which raises a cancellation that is counted but still pending, as after SIGINT.
The only other such check runs in tasks of the client, whose count starts at 0.

**Cost.** One further iteration of the event loop for each message, only in such tasks.

**Test.** `test_call_ignores_a_handled_cancellation_of_its_task`.
