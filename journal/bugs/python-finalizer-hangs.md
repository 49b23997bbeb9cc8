# A finalizer hung the blocking Python client

**Found by** an independent tester (a model). Case: `python-client-hangs-in-finalizer`. An abandoned generator closed its client. The process then never exited, or all its blocking clients hung.

**Cause.** Each call waited for the loop thread. At interpreter exit that thread has stopped, and the cycle collector can run a finalizer on it.

**Fix.** In both states `close` does not wait, and other calls raise `RuntimeError`.

**Test.** `test_finalizer_does_not_hang`.

A test with 300 watches showed another hang at exit. gRPC's thread writes a byte for each ended operation, and blocks if the loop has stopped with a few hundred unread. `close` now runs the loop 400 times per connection of watches.
