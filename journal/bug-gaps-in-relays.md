# Some requests did not go around a failed link

**Found by** an independent tester (a model), in the [fix for a failed link](bug-gateway-across-failed-link.md). The slow relay was found by reading.

| Effect | Cause | Fix | Test |
|---|---|---|---|
| Beside a stopped node, puts across a rejecting firewall failed for 3 to 9 s | All peers shared one relay probe per second, which the stopped node kept taking | Each peer has its own | `TestStoppedNodeDoesNotDelayTheRelayProbeOfAnother` |
| `split`, `transfer-lease`, `lease-preference` and `drain` failed | Forwarded calls dialed only directly, and kept a silent connection | They use relays. A call that is late starts a health check, and a connection that receives nothing for 2 s is closed | `TestAdminCallsContinueAcrossAFailedLink` |
| A gateway kept a relay that had become slow | It probed only the direct link | It also dials through its relay, and moves if another is faster by 500 ms | `TestTunnelLeavesARelayThatIsSlowerThanAnother` |

**Cost.** One relayed dial per second for each relayed connection, and one per region and second for each stopped node that a gateway needs.
