# `delete_range` timed out with `timestamp_refused`

**Found by** an independent tester (a model): 795 of 3,000 Python calls with timeouts of 0.5 to 4 ms. The caller had given no timestamp.

**Cause.** Python and Node.js derive `max_timestamp` from the timeout, and passed on the node's refusal of their last attempt.

**Fix.** That refusal becomes `unavailable`, like any other timeout without an effect. It has no cost.

**Tests:** `test_deletion_that_is_refused_at_its_timeout_is_unavailable`, and its counterpart in Node.js.
