# Journal

One file per design decision: the problem, the options with their numbers, what failed, and the choice. Figures are those of the time;
[docs](../docs) has the current ones. A design that lost is in the history, at the commits that its entry names.
Language models wrote the code and these entries, so "I" and "we" mean a model.

The *design scale* is 450 nodes in three regions, with 250,000 ranges and 40 M keys, under 1.5 M reads and 120,000 writes a second.
The *design density* is one node's share of that: 1,667 replicas, 3,333 reads and 267 writes a second.
A *target* is a goal that the [benchmark profiles](../internal/tools/workload/README.md#profiles) print beside their results.

## Protocol

- [Closed timestamps](closed-timestamps.md)
- [The last region's data](last-region.md)
- [Leases and failover](leases.md)
- [Cluster time](cluster-time.md)
- [One place for steps of the cluster time](cluster-time-steps.md)
- [Clock steps that wait for an operator](confirmed-clock-steps.md)
- [Downtime](downtime.md)
- [History IDs](history-ids.md)
- [Strong reads](strong-reads.md)
- [The store's structure](store.md)
- [Direct replication](direct-replication.md)
- [Frames and cumulative acknowledgements](frames.md)
- [Rounds of writes](write-rounds.md)
- [The distance to twice Valkey](cached-roofline.md)
- [Credit between peers](peer-credits.md)
- [Failover of many ranges](mass-failover.md)
- [Flow control](overload.md)
- [A node finishes what it admits](node-admission.md)
- [One controller for the store, and goodput above the capacity](node-controller.md)

## Cluster

- [One cluster version](cluster-version.md)
- [System group](system-group.md)
- [Who leads the system group, and what a new leader waits for](system-leadership.md)
- [Liveness does not wait behind the directory](lease-hints.md)
- [Placement](placement.md)
- [Region outages](region-outages.md)
- [Standbys](standbys.md)
- [Placement by reads and bytes](load-placement.md)
- [Read-only regions, zones and preference bounds](read-only-regions.md)
- [Degraded nodes](degraded-nodes.md)
- [Where a lease may move under load](lease-targets.md)
- [One verdict on a slow node, pushed to clients](pushed-degradation.md)
- [Stalled handovers](stalled-handovers.md)
- [Late leaseholders, and what the audit can demand](late-leaseholders.md)
- [Growing to three nodes](growth.md)
- [Split records](split-records.md)
- [Range merges](range-merges.md)
- [Old disks](old-disks.md)
- [Exclusion certificates](exclusion-certificates.md)
- [Seals and boot markers](seals.md)
- [An independent review of the cluster time, restores and holds](review-of-time-and-restores.md)
- [A test of time and copies on real processes](test-of-time-and-copies.md)
- [An independent review of changed tests, and of the formats](review-of-tests-and-formats.md)
- [A year of an operator's tasks](operator-year.md)
- [Recovering from a minority](recovery.md)
- [Forming a cluster and the memory limit](node-startup.md)
- [Transport](transport.md)
- [The packages of the system group](system-packages.md)

## Storage

- [Raft log](raft-log.md)
- [Syncs](log-syncs.md)
- [Refusals that end](engine-overload.md)
- [Pebble's cost per write](storage-engine.md)
- [History by time](history-storage.md)
- [Expiry and range tombstones in storage](expiry-and-range-tombstones.md)
- [Watch](watch.md)
- [Write amplification at a terabyte](write-amplification.md)
- [Scans that skip by timestamp](scans-by-timestamp.md)
- [Short scans from the disk](scans-from-disk.md)
- [Sorted runs in block files](block-files.md)
- [Slices and pacing](background-pacing.md)
- [Uncached reads](uncached-reads.md)
- [One loop for sockets and disk](tick-loop.md)
- [The cost of a miss, and reads under a burst](cost-of-a-miss.md)
- [Asynchronous reads](asynchronous-reads.md), and their [independent test](asynchronous-reads-test.md)
- [Counts, reverse scans and absent keys](count-and-reverse-scans.md)
- [Read overload and isolation](read-isolation.md)
- [Loads on small nodes](small-node-loads.md)
- [A full disk and long keys](full-disk.md)
- [Memory under faults](memory-under-faults.md)
- [Snapshots](snapshot-transfer.md)
- [Catch-up in one stream per peer](catch-up-stream.md)
- [Replacing a node](node-replacement.md)
- [Recovery on real machines](recovery-on-real-machines.md)
- [Read path](read-path.md)
- [Row cache](row-cache.md)
- [A warm return](warm-return.md)
- [Scans and memory per row](read-costs.md)

## Clients

- [Protocol](client-protocol.md)
- [Routing](client-routing.md)
- [Python and Node.js clients](python-and-nodejs-clients.md)
- [Hedging](hedging.md)
- [Reads that stay in their region](reads-in-region.md)
- [Writes that were replicated twice](repeated-writes.md)
- [The reason of `overloaded`](overload-reasons.md)
- [The retry decision](retry-policy.md)
- [gRPC pipeline](grpc-pipeline.md)
- [HTTP gets](http-get.md)
- [HTTP as a complete interface](complete-http.md)
- [Unary gRPC](unary-grpc.md)
- [Forwarded gets over gRPC and HTTP](forwarded-gets.md)
- [Limits on clients](client-limits.md)
- [Reserving a reply's memory before it is read](reply-memory.md)
- [Request IDs and write order](request-ids.md)
- [Security](security.md)
- [Import and export](import-export.md)
- [Duplicate keys](import-duplicates.md)
- [Speed of import and export](import-speed.md)
- [Console](console.md)
- [Finding the busiest keys, ranges and clients](top.md)

## Speed

- [Baseline](baseline.md)
- [Rooflines and totals](speed.md)
- [Full scale](full-scale.md)
- [Wake-ups](wake-ups.md)
- [Threads](threads.md)
- [Write path](write-path.md)
- [The cost of a write](write-cost.md)
- [The clients that people write](real-clients.md)
- [Beside etcd](etcd.md)
- [Early benchmarks](early-benchmarks.md)
- [Benchmarks up to commit 9720c0a7](benchmarks-of-release-0.6.md)
- [Runs on separate machines](separate-machines.md)
- [Interim benchmarks](interim-benchmarks.md)
- [Huge pages](huge-pages.md)
- [A third of the CPU](main-job.md)
- [Where the time goes](time-breakdown.md)
- [Where the time goes on 30 machines: the baseline](thirty-machines.md)
- [Where the time goes on the slice](slice.md)
- [Where the time goes at full size](full-size.md)
- [Untuned inputs](wide-inputs.md)

## Correctness

- [Simulation](simulation.md)
- [The double election](double-election.md)
- [Fault tests](fault-tests.md)
- [The price of safety](safety-price.md)
- [Tests that had stopped testing](test-strictness.md)
- [Conflicting promises](conflicting-promises.md)
- [History checker](checker.md)
- [Independent check](independent-check.md)
- [The final checks](final-checks.md)
- [The checks at the new target](checks-at-the-new-target.md)
- [Further seeds, and the open finds of clocks and recovery](further-seeds.md)
- [An independent check of transactions, expiry and deletion](independent-check-of-transactions.md)

## Tools

- [Operation tables](operation-tables.md)
- [Load generator](load-generator.md)
- [Dialects and several files in `import`](import-dialects.md)
- [The HTTP status of `outcome_unknown`](unknown-outcome-status.md)
- [Local cluster](local-cluster.md)
- [Deployment files](deployment.md)
- [Kubernetes](kubernetes.md)
- [The manual's structure](manual.md), and [a newcomer's trial of it](newcomer-trial.md)
- [The transaction protocol](transactions.md)
- [Shared locks for blind puts and additions](shared-write-locks.md)
- [Inquiries that cannot sustain an overload](bounded-inquiries.md)
- [Transactions in the router and the clients](transaction-clients.md)
- [Holds as leases](hold-leases.md)
- [Cluster settings](cluster-settings.md)
- [Access control for several teams](access-control.md)
- [Fences for writes with an unknown outcome](write-fences.md)
- [Names, proxies and containers](names-proxies-containers.md)
- [Backup, restore and revert](backup.md)
- [Totals in one request](aggregate.md)
- [One window per node in the client](client-window.md)
- [Restores and sorted imports](bulk-loads.md)
- [Three tiers of tests](test-tiers.md)
- [The promises at the new target, checked from outside](promises-at-the-new-target.md)
- [Client tests in virtual time](client-tests-in-virtual-time.md)
- [Cluster tests under stalls](cluster-tests-under-stalls.md)

## Bugs

[One file for each](bugs/README.md): who found it, how it showed, its cause, its fix and its test. [What the fixes cost together](cost-of-fixes.md)
