# A catch-up resets a slow link (open)

An independent tester (a model) found it: 35 to 96 resets, and up to 2.4 times the time that the link needs. `TestKnownIssueCatchUpResetsASlowLink` shows the reset.

Each range may have 16 MiB in flight, but the backlog's limit is per connection, and exceeding it aborts the connection.

Dropping only the excess messages did not help: 50 MB at 2 MB/s took 34 s against 33, in one run each, sampled every 5 s. A fix needs a window per peer, which all ranges share.
