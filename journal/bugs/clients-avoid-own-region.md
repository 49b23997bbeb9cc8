# After an outage, Python and Node.js kept reading from another region

**Found by** an independent tester (a model). Case: `sdk-avoids-own-region-after-outage`.

**Cause.** The periodic refresh marked a gateway as outdated, but started no probe. Only a later random refresh cleared the mark.

**Fix.** Each outdated answer starts the probes, at a cost of five a second during an outage.

**Test.** "node is outdated at a refresh" in `TestConnections`.
