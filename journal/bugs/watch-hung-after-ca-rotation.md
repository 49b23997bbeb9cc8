# Watches hung after a rotation of the CA

**Found by** an independent tester (a model). Case: `ca-rotation-stops-running-clients`. After the next restart of the nodes, the watches of all three clients had neither changes nor an error.

**Cause.** A client reads its CA once. A failed verification is `unavailable`, which a started watch retried without end.

**Fix.** The watch ends with `unauthenticated`, and the handshake's message, once a handshake has failed for a certificate and no node has answered for the client's timeout.

**Cost.** None. **Tests:** `TestWatchEndsOnceNoCertificateIsAccepted`, and one in the Python package.
