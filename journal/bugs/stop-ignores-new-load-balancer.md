# A stop did not wait for a new load balancer

**Found by** a developer (a model), in a [rerun](../test-of-time-and-copies.md#the-scripts-of-earlier-bugs) of `rolling-restart-fails-requests-behind-haproxy`. 16 requests failed, because the first node did not wait for a proxy that was 4 s old. Case: `stop-ignores-new-load-balancer`.

**Cause.** A caller of `/readyz` counted as a load balancer only after two checks, or three at an interval of 5 s, so that a request by hand delayed no stop.

**Fix.** A caller counts from its first check, with the documented interval of 5 s until its second. The former rule remains for the user agents of general-purpose clients, such as curl and browsers.
So a load balancer whose check runs curl is still recognized only after several checks.

**Cost.** A stop within 5.75 s of a single check by another client, such as a gRPC health probe, serves until that time has passed. Its leases leave at once, as before.

**Test.** `TestStopWaitsForANewLoadBalancer`.
