# Strong reads of Python and Node.js take their whole timeout in a cut-off region (open)

**Found by** a developer (a model). Case: `sdk-strong-reads-in-cut-off-region`. The [guarantees](../../docs/guarantees.md#availability) say that such reads are refused within 3 s.

**How it showed.** Two of three regions stopped answering. With a timeout of 10 s, a strong get failed with `unavailable` after 10 s in both clients, and after 1.7 s in Go.
Over HTTP it took 3.7 s if it began at the cut, and 0.5 s later on. No answer was wrong.

**Cause.** The gateway refuses each attempt within a second, but the clients retry `unavailable` until their timeout. The Go client sees for itself that most replicas are unreachable.

**No fix was tried.** The clients could give up once all their gateways are outdated. But a client behind a load balancer sees the same while only its own node is cut off,
and [must then keep trying](clients-stay-behind-proxies.md) until a new connection reaches another node.

**Test.** `TestKnownIssueStrongReadInACutOffRegionLastsUntilItsTimeout`.
