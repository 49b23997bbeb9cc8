# Journal

One file per design decision: the problem, the options with their numbers, what failed, and the choice. Figures are those of the time;
[docs](../docs) has the current ones. A design that lost is in the history, at the commits that its entry names.
Language models wrote the code and these entries, so "I" and "we" mean a model.

The *design scale* is 450 nodes in three regions, with 250,000 ranges and 40 M keys, under 1.5 M reads and 120,000 writes a second.
The *design density* is one node's share of that: 1,667 replicas, 3,333 reads and 267 writes a second.
A *target* is a goal that the [benchmark profiles](../docs/bench.md#profiles) print beside their results.

| Area | Entries |
|---|---|
| Protocol | [Closed timestamps](closed-timestamps.md), [the last region's data](last-region.md), [leases and failover](leases.md), [cluster time](cluster-time.md), [downtime](downtime.md), [strong reads](strong-reads.md), [the store's structure](store.md), [direct replication](direct-replication.md), [flow control](overload.md) |
| Cluster | [System group](system-group.md), [placement](placement.md), [degraded nodes](degraded-nodes.md), [growing to three nodes](growth.md), [split records](split-records.md), [old disks](old-disks.md), [recovering from a minority](recovery.md), [forming a cluster and the memory limit](node-startup.md), [transport](transport.md) |
| Storage | [Raft log](raft-log.md), [syncs](log-syncs.md), [refusals that end](engine-overload.md), [Pebble's cost per write](storage-engine.md), [history by time](history-storage.md), [slices and pacing](background-pacing.md), [uncached reads](uncached-reads.md), [loads on small nodes](small-node-loads.md), [a full disk and long keys](full-disk.md), [memory under faults](memory-under-faults.md), [snapshots](snapshot-transfer.md), [read path](read-path.md), [row cache](row-cache.md), [a warm return](warm-return.md), [scans and memory per row](read-costs.md) |
| Clients | [Protocol](client-protocol.md), [routing](client-routing.md), [hedging](hedging.md), [gRPC pipeline](grpc-pipeline.md), [HTTP gets](http-get.md), [unary gRPC](unary-grpc.md), [limits on clients](client-limits.md), [request IDs and write order](request-ids.md), [security](security.md), [import and export](import-export.md), [duplicate keys](import-duplicates.md), [console](console.md) |
| Speed | [Baseline](baseline.md), [rooflines and totals](speed.md), [full scale](full-scale.md), [wake-ups](wake-ups.md), [threads](threads.md), [write path](write-path.md), [huge pages](huge-pages.md), [a third of the CPU](main-job.md), [untuned inputs](wide-inputs.md) |
| Correctness | [Simulation](simulation.md), [the double election](double-election.md), [fault tests](fault-tests.md), [the price of safety](safety-price.md), [tests that had stopped testing](test-strictness.md), [conflicting promises](conflicting-promises.md), [history checker](checker.md), [independent check](independent-check.md), [the final checks](final-checks.md) |
| Tools | [Load generator](load-generator.md), [local cluster](local-cluster.md), [deployment files](deployment.md) |
| Bugs | One file `bug-NAME.md` for each: who found it, how it showed, its cause, its fix and its test. [What the fixes cost together](cost-of-fixes.md) |
