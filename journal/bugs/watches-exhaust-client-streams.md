# A Python or Node.js client had only 1,023 watches per node

**Found by** an independent tester (a model). Case: `sdk-watches-exhaust-connection-streams`. Behind nginx the limit was 127.

**Cause.** Watches shared the one connection of a gateway.

**Fix.** They have connections of their own, with 100 streams each, which is the least that HTTP/2 recommends to servers.

**Cost.** Further connections, and a handshake before a gateway's first watch.

**Test.** "more watches than streams" in `TestConnections`.
