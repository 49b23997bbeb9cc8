# Behind HAProxy, a cut-off region answered no bounded read

**Found by** an independent tester (a model). Case: `haproxy-refuses-bounded-reads-in-cut-off-region`, also with `--lost-majority`. HAProxy closed every new connection, although each node served such reads.

**Cause.** All nodes of the region fail `/readyz` together, so no server remained.

**Fix.** Each node is also a backup server, whose check is `/healthz`. The advice for other load balancers says the same.

**Cost.** One more check of each node a second. While no node is ready, callers get a node's error instead of a closed connection.

**Test.** `TestHAProxyForwardsBoundedReadsWhileNoNodeIsReady`.

## What remains

A node on an empty disk passes `/healthz`, although it has joined no cluster. An independent tester (a model) found that with `haproxy-backup-includes-node-without-data --blank`: 7 of 21 bounded reads got `unavailable`.
No fix was tried. It needs a check between `/healthz` and `/readyz`, and without the backup servers all such reads fail. `TestKnownIssueHAProxySendsBoundedReadsToANodeWithoutData` shows it.

The Kubernetes service `kv` has the same fault, and a service has no backup endpoints. `TestKnownIssueClientServiceHasNoEndpointWithoutAMajority` shows it with the manifest's probe on real processes, without a kubelet.
With `publishNotReadyAddresses`, it would send requests to starting and cut-off pods beside healthy ones. A weaker readiness probe would let a rollout stop the next pod too early.
The node certificate now also names the service `nodes`, which has all pods, so that clients can use it as a second address. That has not been run on Kubernetes.
