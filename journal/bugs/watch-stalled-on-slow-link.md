# A watch never passed a large message on a slow link

**Found by** an independent tester (a model). Case: `watch-stalls-on-slow-downlink`. At 2 Mbit/s, a watch downloaded one value of 1 MiB again and again.

**Cause.** All three clients, and subscriptions between nodes, allowed 3 s for a whole message. Keepalives queue behind it.

**Fix.** Go waits while its connection receives bytes. Those can belong to another stream, so the wait has a bound of 30 s, which doubles whenever it is reached.
gRPC shows Python and Node.js no bytes. Their timeout is twice the longest recent wait, and doubles only on a stream that the node has answered, so dead nodes do not raise it.

**Cost.** In Go, a silent stream on a busy connection ends after 30 s instead of 3 s. Python and Node.js download the first slow message more than once, and leave a frozen node later for [some seconds](watch-left-paused-nodes-ever-later.md) afterwards.

**Tests:** `TestWatchReceivesALargeMessageOnASlowLink`, and one in each package.
