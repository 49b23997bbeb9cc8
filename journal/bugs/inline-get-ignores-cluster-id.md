# A small gRPC get ignored the expected cluster

**Found by** an independent tester (a model), as a lead from the code. A unary get with the header `tidemark-cluster-id` of another cluster returned this cluster's rows.

**Cause.** The inline path bypasses the interceptor that checks the header. It starts only after the connection's first window update, so a test with one call passes.

**Fix.** A call with that header takes the way through grpc-go.

**Cost.** Such a get is not served inline. The shipped clients send their gets on other paths.

**Test.** `TestUnaryGetRefusesAnotherClusterID`.
