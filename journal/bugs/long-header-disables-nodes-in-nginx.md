# Three replies with a long header made nginx disable every node

**Found by** independent testers (models), at 27f54bb7. Cases: `long-key-conflict-disables-nodes-in-nginx`, `redirected-gets-disable-nodes-in-nginx`.
A conflict on a key of 4 KiB, or the redirect of a get with a doubled slash and 300 keys, got 502. nginx then left that node out for 2 s, so three such requests stopped all clients.

**Cause.** nginx reads a reply's headers into 4 KiB. A gRPC error has its key there, a denial had all prefixes, and `http.ServeMux` repeats the whole query in a redirect.

**Fix.** The shipped configuration accepts 64 KiB of gRPC headers, and waits for the longest `timeout`, whose expiry also disabled a node. A denial lists four prefixes.
A node serves an unclean path as its clean form, and outside the API it refuses a query above 1 KiB.

`max_fails=0` was rejected: nginx would keep sending requests to a machine that drops packets, and each would wait 2 s.

**Cost.** One `path.Clean` per HTTP request that is not served inline, which allocates nothing for a clean path.

**Tests.** The request `grpc-conflict` of `TestRollingRestartBehindNginx`, and `TestLongQueryIsNeverRedirected`. `TestHTTPPolicy` now expects the clean path's denial instead of a redirect.
