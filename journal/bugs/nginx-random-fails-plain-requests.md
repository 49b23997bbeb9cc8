# Behind nginx, a third of plain requests failed while a node was cut off

**Found by** an independent tester (a model). Case: `nginx-random-sends-a-third-of-requests-to-failed-node`. At 40 HTTP requests a second, 353 of 1,000 failed, instead of 41.

**Cause.** The [fix for streams](nginx-prefers-the-failed-node.md) replaced `least_conn` with `random` for all requests. A cut-off node holds a plain request until its timeout, so `least_conn` had avoided it.

**Fix.** `/v1/watch`, `Watch`, `Subscribe` and `Pipeline` have their own upstreams, with `random`. Other requests use `least_conn` again. In three runs, 40 or 41 failed.

**Cost.** `nginx.conf` lists each node four times instead of twice.

**Test.** `TestPlainRequestsAvoidACutOffNodeBehindNginx`.

**What remains.** nginx has no health checks, so the cut-off node gets a new request whenever it has ended one.
By reading, a node with `--wait-when-cut-off=false` holds no request, so `least_conn` does not avoid it, and under load prefers it. Use HAProxy with that option.
An independent tester (a model) showed the same for a node on an empty disk that cannot join, in the case `last4-nginx-prefers-node-without-data`: with 16 callers, 50 to 89% of the puts failed, against 34% with `random`.
No fix was tried. `TestKnownIssueNginxSendsRequestsToANodeThatHasNotJoined`.
