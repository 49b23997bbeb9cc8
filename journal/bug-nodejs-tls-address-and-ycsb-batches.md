# The Node.js example's address, and YCSB's batches

An independent tester (a model) found both.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| On Node.js 26, the example could not connect with TLS to its default address | grpc-js sends the host as the TLS server name, which must not be an IP address | The default and the README use `localhost` | `e2e/clients_test.go` already used that name with TLS, which hid the bug |
| With `batch.size=100`, `load` inserted 1,600 records instead of 1,000, `d` inserted records of one field, and short runs overstated their rate | go-ycsb rounds each thread's count up to whole batches, needs `writeallfields` for batched inserts, and starts its clock after the first operation | Phase `d` sets `writeallfields`. The driver refuses a count that would be rounded. The rate is still open: go-ycsb exports no way to set that clock | `TestBatchedInsertsHaveAllFields`, `TestCountsMustConsistOfWholeBatches`, `TestKnownIssueYCSBOverstatesTheRateOfAShortRun` |
