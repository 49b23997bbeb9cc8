# Bugs

One file per bug: how it showed, its cause, its fix and its test. The [known issues](../../docs/known-issues.md) link to those that are still open.

## Access control

- [Access control leaked a key, widened a token, and miscounted](access-control-leaks.md)
- [The documented CA rotation made HAProxy mark every node as down](ca-rotation-omits-load-balancers.md)
- [The Go client's `GetMany` of a team's own keys was denied](get-many-crosses-gap-between-prefixes.md)
- [With a rate, the Go client could not count, scan or delete an interval of many ranges](interval-charged-once-per-range.md)
- [After splits, one interval of the Go client exceeded its rate](interval-exceeded-rate-after-splits.md)
- [Any reader could release a backup's hold](reader-releases-hold-of-backup.md)

## Backup, restore and revert

- [A backup that started while the nodes booted missed a rollback](backup-during-boot-missed-rollback.md)
- [A canceled restore released the start hold of a newer one](canceled-restore-releases-newer-hold.md)
- [A damaged `head` blocked every restore and backup](damaged-head-blocks-restore.md)
- [`restore` refused the first time that its dry run had printed](dry-run-prints-rounded-time.md)
- [A range that `recover` had emptied could not be restored](empty-range-cannot-be-restored.md)
- [A failed `revert` released the only copy of its rows](failed-revert-releases-its-history.md)
- [Many overlapping deletions made a backup unrestorable, and stopped `revert`](many-deletions-break-backup-and-revert.md)
- [One node without the mount failed a backup or restore](missing-mount-fails-backup.md)
- [`backup --every` ended for good after errors that pass](periodic-backup-ends.md)
- [The rotation of a CA stopped `backup --every` for good](periodic-backup-keeps-old-authority.md)
- [A proxy's 404 made `restore` call a chain damaged](proxy-404-counts-as-missing-object.md)
- [`restore` advised a deletion before it had checked the backup](restore-advises-deletion-too-early.md)
- [A restore took a node of 128 MiB beyond its memory](restore-exceeds-memory.md)
- [A repeated `restore` undid deletions, or was refused](restore-loses-its-start.md)
- [`restore` released the operator's split keys](restore-releases-requested-splits.md)
- [A chain of many small segments could not be restored](restore-request-too-large.md)
- [`restore` took the run that followed its advised deletion](restore-takes-run-after-deletion.md)
- [`restore` and `watch --until` took a time of day that reads refuse](restore-takes-untrusted-time-of-day.md)
- [`restore`, `revert` and `backup` gave work to a slow node](restore-uses-slow-node.md)
- [`revert | head` died in the middle of its writes](revert-dies-of-sigpipe-after-writing.md)
- [`revert` never finished with large rows or on a slow link](revert-of-large-rows.md)
- [`revert` did not list a later-written key that equalled its earlier state](revert-omits-later-written-key.md)
- [One empty range of a recovery blocked every `revert`](revert-refused-after-empty-range.md)
- [Two nodes with a silent destination failed a backup or restore](stalled-destination-fails-backup.md)
- [A restore's start hold emptied a later restore, and `--cancel` did not stop one](start-hold-misleads-restore.md)

## Clients and requests

- [A caller could keep a node from exiting, or exceed its memory](caller-stops-node.md)
- [A canceled Python write could start until its timeout](canceled-python-write-starts-later.md)
- [A canceled write blocked its key](canceled-write-blocks-its-key.md)
- [A cancelled Python write overwrites the key's next write](cancelled-python-write-overwrites-next.md)
- [Calls of the Go client did not end as documented](client-call-timeouts.md)
- [The Go client trusted another cluster's answers](client-trusts-other-cluster.md)
- [After an outage, Python and Node.js kept reading from another region](clients-avoid-own-region.md)
- [Python and Node.js dropped healthy nodes on a slow link](clients-drop-nodes-on-slow-link.md)
- [Behind a load balancer, Python and Node.js stayed on a failed node](clients-stay-behind-proxies.md)
- [A committed write got no reply, or the wrong exit code](committed-write-without-reply.md)
- [A read in a cut-off region gave up on a slow directory](cut-off-read-gave-up-on-directory.md)
- [Two decoders dropped a write's condition](decoders-drop-conditions.md)
- [A failed administrative command undoes a later one](delayed-command-undoes-later-one.md)
- [`delete-range` from just after a longest key skipped its first range](delete-range-after-longest-key.md)
- [`delete-range` was not atomic within a merged range](delete-range-divided-merged-range.md)
- [`delete_range` timed out with `timestamp_refused`](deletion-timed-out-as-timestamp-refused.md)
- [A deletion of an interval was repeated until its timeout after a merge](divided-deletion-repeats-after-merge.md)
- [An empty or zero value was taken for an absent one](empty-value-taken-for-absent.md)
- [Expired and canceled writes were still sent](ended-writes-were-sent.md)
- [A write's expiration was refused as the next write's `min_timestamp`](expiration-refused-as-min-timestamp.md)
- [A fence outlasts its write's `max_timestamp`](fence-outlasts-max-timestamp.md)
- [A gRPC connection deadlocked with a Node.js client](grpc-reader-waits-for-output.md)
- [A hedge could panic in its backoff](hedge-panicked-in-backoff.md)
- [One in 64 hexadecimal request IDs was taken for a UUIDv7](hexadecimal-request-id.md)
- [HTTP's `history_collected` lacked the oldest timestamp](http-omits-oldest-timestamp.md)
- [An idle client's first call failed after a rolling restart](idle-client-after-restart.md)
- [An idle gateway's write can start after its timeout](idle-gateway-write-starts-late.md)
- [An increment with the request ID of an old put returned 0](increment-trusts-old-record.md)
- [A small gRPC get ignored the expected cluster](inline-get-ignores-cluster-id.md)
- [An interrupted `delete-range` blocks a node's writes for a minute](interrupted-deletion-blocks-gateway-writes.md)
- [Large writes were uploaded to a follower first](large-write-visits-follower.md)
- [A legal HTTP get got status 431](largest-get-exceeds-url-limit.md)
- [A legal get of 64 MiB always failed over HTTP and in `tidemark get`](largest-get-fails.md)
- [A future `min_timestamp` hid the first result of a request ID](min-timestamp-hides-request-id.md)
- [Three writes whose result misled the caller](misleading-results-of-writes.md)
- [Bounded reads failed in a cut-off region that had missed a split](missed-split-fails-bounded-reads.md)
- [A bound in a variable, or one that decoded to nothing, opened a deletion's interval](missing-bound-widens-deletion.md)
- [`nearest_only` failed late, or without its closed timestamp](nearest-only-errors.md)
- [A null or empty option passed for an omitted one](null-option-is-dropped.md)
- [Outdated ranges stayed in a client's cache](outdated-range-cache.md)
- [A Go client kept an outdated list of nodes](outdated-topology.md)
- [A client with prefixes could not commit after a failure](probe-beyond-prefixes.md)
- [A finalizer hung the blocking Python client](python-finalizer-hangs.md)
- [A read of many ranges waited for an unreachable directory once per range](read-waits-for-each-remainder.md)
- [Strong reads timed out after a cached range had split many times](reads-after-many-splits.md)
- [Reads leave their region after a node recovers](reads-leave-after-recovery.md)
- [A scan from empty ranges into large values was always overloaded](scan-after-empty-ranges.md)
- [Strong reads of Python and Node.js take their whole timeout in a cut-off region (open)](sdk-strong-reads-wait-in-cut-off-region.md)
- [Each split sent a throttled write to the end of the queue](splits-requeue-writes.md)
- [Clients that read steadily were disconnected as stalled](steady-readers-closed.md)
- [Python and Node.js reported answered or refused writes as unknown](stream-end-makes-writes-unknown.md)
- [Strong reads end late after a failover, and beside a slow node](strong-reads-end-late.md)
- [After an unknown `delete_range`, Python and Node.js cannot write its interval](unknown-deletion-blocks-client-writes.md)
- [A split that waited in the store undid a later unsplit](waiting-split-undoes-unsplit.md)
- [A write at the end of a network stall avoids its leaseholder](write-after-stall-avoids-leaseholder.md)
- [A gRPC write started long after its timeout](write-starts-after-timeout.md)
- [After a network outage, a write started long after its timeout](write-starts-long-after-its-timeout.md)

## Holds and retention

- [A bounded read chose a collected timestamp](bounded-read-of-collected-timestamp.md)
- [A complete hold renewed a partial one](complete-hold-renews-partial-hold.md)
- [A hold that had timed out undid a later call](expired-hold-undoes-later-call.md)
- [The hold of a step lags by the absence of the nodes with the first row that has a TTL (open)](first-step-hold-lags-by-absence.md)
- [History was collected under a hold](held-history-collected.md)
- [`hold release` exited with 4, and could still take effect](hold-release-hides-unknown-outcome.md)
- [A lagging leader shortens the retention](lagging-leader-shortens-retention.md)
- [A node that had missed two restarts stopped the collection of history](late-node-stops-history-collection.md)
- [One caller could take every hold (partly open)](one-caller-takes-every-hold.md)
- [A pause of the system majority expired the holds of running clients](paused-majority-expires-holds.md)
- [A refused put prolonged the holds of all later steps](refused-put-prolongs-step-hold.md)
- [A released hold was stored again](released-hold-is-stored-again.md)
- [A repeated hold counted as a renewal](repeated-hold-counts-as-renewal.md)
- [A hold keeps restored voters from learning the collection bound](restored-hold-limits-the-bound.md)
- [A node's absence turns short steps into a lasting hold (open)](short-step-hold-counts-absence.md)
- [The hold of a step missed the rows from just before a power loss](step-hold-misses-last-rows.md)
- [The hold of a step missed the last rows of paused replicas](step-hold-misses-rows-of-paused-nodes.md)

## Import, export and tools

- [`import --charset` garbled a UTF-8 file](charset-garbles-utf8.md)
- [A command at an RFC 3339 time exceeded its `--timeout`](command-exceeds-timeout.md)
- [`decommission` exited with 4, and took effect](decommission-exits-4-and-takes-effect.md)
- [`export` at a past time did not retry its first read](export-first-read-not-retried.md)
- [An export across `recover` was no snapshot](export-mixes-generations.md)
- [An export understated its age after a reboot with a slow clock](export-understates-age.md)
- [A failed `export --timestamp` released its hold](failed-export-releases-its-hold.md)
- [`upgrade finalize` succeeded without activating the new version](finalize-succeeds-without-activating.md)
- [`import` reported success across `recover`](import-across-recovery.md)
- [`import` dropped or altered rows, and exited with 0](import-drops-or-alters-rows.md)
- [`import` dropped or altered data with exit code 0, and refused ordinary files](import-guesses-wrongly.md)
- [`import` could not run in the shipped pods](import-in-pod.md)
- [`split` and `transfer-lease` took effect, and exited with 2](json-command-exits-2-after-taking-effect.md)
- [The audit allowed more than the documents](lenient-audit.md)
- [Misleading reports of nodes and commands](misleading-reports-of-tools.md)
- [The Node.js example could not connect with TLS](nodejs-tls-address.md)
- [A failed `import`, `restore` or `revert` had an exit code that denies any effect](partial-import-hides-its-writes.md)
- [A retry in `revert` gave a key the value of another](revert-retry-mixes-keys.md)
- [The systemd unit never restarted a crashed node](systemd-unit-stays-down.md)
- [Tests that failed on starved CPUs](tests-on-starved-cpus.md)
- [An environment variable conflicted with an argument](variable-conflicts-with-argument.md)
- [`decommission ID` removed the region in `TIDEMARK_REGION`](variable-selects-removed-nodes.md)
- [Two tests were weakened after they failed on a busy machine](weakened-client-tests.md)
- [The YCSB driver panicked with `batch.size=10`](ycsb-batch-size.md)
- [YCSB ran another workload with batches](ycsb-batches.md)

## Networks and relays

- [A bandwidth fault starved small messages](bandwidth-fault-starves-messages.md)
- [`export` and `import` failed on a slow link](bulk-on-slow-link.md)
- [A catch-up reset a slow link](catch-up-resets-slow-link.md)
- [A page of the directory never arrived on a slow link](directory-page-on-slow-link.md)
- [A distant Go client never connected](distant-client.md)
- [Writes failed through a distant relay](distant-relay.md)
- [Some requests did not go around a failed link](gaps-in-relays.md)
- [Writes through a gateway timed out across one failed link](gateway-across-failed-link.md)
- [Behind HAProxy, a cut-off region answered no bounded read](haproxy-refuses-bounded-reads.md)
- [Follower reads failed as unreachable on a slow link](hedges-on-slow-link.md)
- [A put of 1 MiB never succeeded at 4 Mbit/s](large-put-on-slow-link.md)
- [A node tried its last relay after its epoch had ended](last-relay-too-late.md)
- [A lone call through a delayed gateway never succeeded](lone-call-on-delayed-network.md)
- [Three replies with a long header made nginx disable every node](long-header-disables-nodes-in-nginx.md)
- [A load balancer sent every reconnect to the failed node](nginx-prefers-the-failed-node.md)
- [Behind nginx, a third of plain requests failed while a node was cut off](nginx-random-fails-plain-requests.md)
- [nginx refused legal large HTTP requests](nginx-refuses-large-requests.md)
- [A node with heavy packet loss kept its leases](packet-loss-keeps-leases.md)
- [Every rejection repeated the whole window](rejections-repeat-the-window.md)
- [A gateway did not reach a distant relay, or try one behind a firewall](relay-never-connects.md)
- [Silent HTTP watches made nginx disable every node](silent-http-watches-disabled-nodes.md)
- [A stop did not wait for a new load balancer](stop-ignores-new-load-balancer.md)
- [A sudden delay looked like a partition](sudden-delay-looks-like-a-partition.md)
- [With TLS on a slow link, healthy nodes counted as silent](tls-records-hide-progress.md)

## Old disks, copies and joining

- [Clients missed a rollback that undid a period of wall clocks ahead](clients-miss-rollback-after-clocks-ahead.md)
- [Clients missed a rollback to before a `recover`](clients-missed-rollback-to-earlier-generation.md)
- [Python and Node.js missed a rollback if the nodes booted with 27f54bb7](clients-missed-rollback-to-earlier-release.md)
- [Python and Node.js missed a rollback to a snapshot from their last 5 s](clients-missed-rollback-to-recent-snapshot.md)
- [A node removed the boot markers of nodes in other containers](container-removes-markers-of-others.md)
- [A copy of a single node runs alone under its old command line](copy-with-old-command-line.md)
- [A cut-off seed delayed a join by 10 s](cut-off-seed-delays-join.md)
- [Three nodes acknowledged writes with one copy](dead-second-node.md)
- [`decommission` did not say what the end of a wait gives up](decommission-ends-wait-silently.md)
- [A disk of an abandoned history rejoined](disk-of-abandoned-history.md)
- [A disk of another history took over a node](disk-of-another-history.md)
- [A diverged copy's report ended a wait without a check](divergence-report-ends-wait.md)
- [Two processes acted as one node](duplicate-node.md)
- [One failure after `recover` stopped ranges that lacked their third copy](failure-before-third-copies.md)
- [The first of two decommissions blocked for five minutes](first-decommission-blocks.md)
- [A copy of the first node ran alone](first-node-copy.md)
- [The first of two nodes was the only system voter](first-of-two-votes-alone.md)
- [A disk of another history answered as a witness](foreign-witness.md)
- [`init` with long split keys exceeds `--memory`](init-exceeds-memory.md)
- [A node of another release was given an ID](join-protocol-version.md)
- [A cluster with many long split keys did not form](large-join-reply.md)
- [A revoked token worked for two seconds in the Go client](late-revocation.md)
- [Losses and wrong answers that no change can prevent (open)](losses-without-a-fix.md)
- [Writing off an old disk destroyed a majority](old-disk-write-off-loses-majority.md)
- [Old disks formed a range's former quorum](old-disks-form-a-former-quorum.md)
- [A third node that waited to join suggested `init`](postponed-join-suggests-init.md)
- [The Python and Node.js clients continued on a rolled-back cluster](python-and-nodejs-clients-miss-a-rollback.md)
- [`/readyz` succeeded on a node that the cluster could not rely on](ready-without-copies.md)
- [A replaced process without seeds did not exit](replaced-process-without-seeds.md)
- [A restarted second node accepted the first one's old disk](restarted-witness-accepts-old-sole-voter.md)
- [A refused or cancelled decommission ended the wait for a witness](reversible-decommission-ends-wait.md)
- [Cursors, clients and backup chains continued on a rolled-back cluster](rollback-with-seals-goes-unnoticed.md)
- [A running majority waited for witnesses](running-majority-waits.md)
- [One old disk lost an entry that a removed leader had committed](removed-verifier.md)
- [Two old disks forgot a promotion, and lost what the new voter had kept](forgotten-promotion.md)
- [Two old disks among five voters lost a committed entry](two-old-disks-of-five.md)
- [A second init succeeded](second-init.md)
- [Set-aside data kept a node from getting its replicas back](set-aside-data-blocks-repair.md)
- [Copies of a sole system voter, and copies that voted](sole-voter-copies.md)
- [A sole voter's old disk led a term that already had a leader](sole-voter-copy-repeats-term.md)
- [Many splits multiplied a range's retry records](splits-copy-retry-records.md)
- [A restore of all nodes from copies of different times](staggered-restore.md)
- [A Go client that a rollback had stopped answered a commit with `unavailable`](stopped-client-commit-was-retryable.md)
- [The third node was ready before it had its copies](third-node-ready-early.md)
- [`decommission` printed its notice of data loss on one line](write-off-notice-had-escaped-newlines.md)
- [One start with an unreachable `--advertise` locked a node out](wrong-advertise-locks-out.md)

## Overload and memory

- [Answered writes still counted towards their connection's share](answered-writes-stay-charged.md)
- [The write buffers ignored a lowered memory limit](buffers-ignore-lowered-limit.md)
- [Bulk writers were refused instead of slowed](bulk-writers-refused.md)
- [A catch-up was applied in one pass](catch-up-in-one-pass.md)
- [Deletions of intervals stopped the store's thread](deletions-stop-store-thread.md)
- [A flood of writes got other clients refused](flood-refuses-other-clients.md)
- [A flood of connections reset other clients' requests](flood-resets-unread-requests.md)
- [A large get of several ranges refused itself](get-refuses-itself.md)
- [A follower that needed snapshots sustained an overload](lagging-follower-sustains-overload.md)
- [Large batches get outcome_unknown instead of overloaded](large-batches-time-out.md)
- [Large commits take a node of 128 MiB to twice --memory](large-commits-exceed-smallest-memory.md)
- [A strong get of 16 MiB of keys was refused on an idle node](largest-strong-get-refused.md)
- [A slow node refused part of a lone batch](lone-batch-refused.md)
- [A long ticket header took a node to four times its memory](long-http-header-exceeds-memory.md)
- [A follower that catches up on many splits exceeds its memory](missed-splits-exceed-memory.md)
- [Overload is not contained (partly open)](overload-is-not-contained.md)
- [Reads timed out instead of being refused](overloaded-reads-time-out.md)
- [A flood of multi-key gets exceeded `--memory`](refused-gets-exceed-memory.md)
- [A refused offer lifted the rate limit of snapshots](refused-offer-lifts-rate-limit.md)
- [A restart of 450 nodes flooded the system group](restart-floods-system-group.md)
- [Concurrent scans of one request raised a pool's count of scans for good](scan-count-only-rises.md)
- [One caller's scans got those of others refused](scans-refuse-other-callers.md)
- [Stalled clients get other clients' large requests refused (reduced, still open)](stalled-clients-refuse-others.md)
- [Batches that wait for a min_timestamp exceed --memory](waiting-batches-exceed-memory.md)
- [Watches exceed --memory, and paused ones get writes refused](watches-exceed-memory.md)
- [Slow watches exceeded a lowered memory limit](watches-ignore-lowered-limit.md)

## Recovery

- [One absent survivor of three stops all writes after `recover`](absent-survivor-stops-writes.md)
- [Clients cannot write after a restore that undoes clocks ahead (open)](clients-stall-after-restore-of-clocks-ahead.md)
- [A transaction committed on reads that `recover` had discarded](commit-on-reads-that-recover-discarded.md)
- [A `recover` that lost nothing reported partial transactions](lossless-recover-reports-partial-transactions.md)
- [The simulation charged a restored deletion to a later, wider one](oracle-confuses-restored-deletions.md)
- [The oracle counted a commit that the restore was about to drop](oracle-counts-dropped-commit.md)
- [The simulation blamed a second recovery for a loss that the first had reported](oracle-misses-unapplied-partial-commit.md)
- [The bounds that `recover` printed restored other keys](printed-bounds-restore-other-keys.md)
- [A range seemed to serve no read after `recover`](range-stalls-after-recover.md)
- [`recover` of another release reverted writes](recover-across-releases.md)
- [`recover` silently kept half of a commit after a split by an earlier release](recover-after-split-of-earlier-release.md)
- [`recover` took nodes at their connection limit for stopped](recover-at-connection-limit.md)
- [Writes failed for 45 s after `recover`, without a cause](recover-blocks-writes.md)
- [`recover` deleted replicas that were one entry behind](recover-deletes-older-copies.md)
- [`recover` preferred an old copy with an uncommitted split](recover-elects-replaced-log.md)
- [`recover` silently kept half of a commit](recover-keeps-commit-divided-by-split.md)
- [`recover` hid losses, and took running nodes for stopped](recover-misreports.md)
- [A repeated `recover` missed moved nodes, and accepted them as lost](recover-misses-suspended-moved-nodes.md)
- [Two restores of the same copies had the same generation](recover-repeats-generation.md)
- [An interrupted `recover` and its rerun exited with 0 while writes failed](recover-rerun-skips-wait.md)
- [`recover` shortened the retention](recover-shortens-retention.md)
- [Recovered copies refused their next start](recovered-copies-refuse-restart.md)
- [A repeated `recover` missed moved nodes that had committed, and accepted them as lost](repeated-recover-misses-committed-moved-nodes.md)
- [The rescue export fails once the retention has passed](rescue-export-fails-after-retention.md)
- [A restore from copies commits a write that was refused (narrowed)](restore-commits-refused-write.md)
- [The only survivor of a recovery waits after a plain restart](sole-survivor-waits-after-restart.md)
- [The restarted survivor of two nodes could not be exported or recovered](survivor-of-two-waits.md)
- [After `recover`, third copies filled disks that had been low for a moment](third-copies-fill-low-disks.md)

## Replication and placement

- [A system learner that was removed before its snapshot never left](abandoned-system-learner.md)
- [A follower panicked if it campaigned during a catch-up](campaign-after-compaction-of-a-split.md)
- [A follower panicked if its log was compacted during a Ready](compaction-during-ready-panics.md)
- [A node in a crash loop kept its leases](crash-loop-keeps-leases.md)
- [A dead voter kept a read-only node empty](dead-voter-blocks-non-voters.md)
- [A leaseholder that reached only one voter stopped its range](leaseholder-without-quorum-blocks-range.md)
- [A delayed first answer made a correct wall clock look slow](delayed-first-answer.md)
- [`drain` approved a stop that ended every majority](drain-approves-last-majority.md)
- [Ranges of expired rows kept a false size, and did not merge](expired-ranges-never-merge.md)
- [A failure during a restarted node's catch-up stopped split-off ranges](failure-during-catch-up.md)
- [The system group elected no leader after its leader forgot that a promotion had committed](forgotten-promotion.md)
- [A range that had held one key did not split](former-hot-key-delays-splits.md)
- [A fourth region took replicas from the other three](fourth-region.md)
- [An idle Go client's next call can take further round trips](idle-pings-cost-round-trips.md)
- [A failover takes longer than 3.5 s](late-failover.md)
- [Directory lookups starved a catch-up on a slow link](lookups-starve-catch-up.md)
- [Ranges waited for a dead witness after many missed splits](many-missed-splits.md)
- [Multi-key gets do not split a range by load (open)](multi-key-load.md)
- [A peer on probation kept a slow node's leases in place](probation-blocks-verdict.md)
- [A range grew far beyond `--split-size`](range-exceeds-split-size.md)
- [A rebooted node refused `max_staleness` although a neighbor had the time](rebooted-node-asks-no-peer.md)
- [One region could hold a majority](region-holds-majority.md)
- [Repairs and decommissions that never finished](repair-never-finishes.md)
- [Request records keep the follower of a hot key from catching up](request-records-prevent-catch-up.md)
- [A restart without a reboot counted as an unknown downtime](restart-counts-as-reboot.md)
- [After a restart of all nodes, a range waited 5 s for a holder that could not campaign](restart-waits-for-lagging-holder.md)
- [A graceful shutdown failed requests](shutdown-fails-requests.md)
- [A very slow node queued writes until they timed out](slow-node-queues-until-timeout.md)
- [One slow replica kept mergeable ranges frozen](slow-replica-freezes-ranges.md)
- [A restart took minutes after many replicas were removed](slow-restart-after-removals.md)
- [A slow first round trip let a later sample confirm a lagging clock](slow-shortest-round-trip.md)
- [A slow system leader kept leading](slow-system-leader.md)
- [A node that applied nothing kept its ranges unavailable](stalled-applies-block-ranges.md)
- [Inserts beside a large key split off ranges without end](unbounded-splits.md)

## Status and alerts

- [The console and the dashboard looked healthy during outages](console-hides-outages.md)
- [The console said false things](console-says-false-things.md)
- [Expired certificates stopped every node without a log line](expired-certificate-not-logged.md)
- [A refused lease transfer did not name its cause](lease-transfer-hides-cause.md)
- [`status` missed a stalled range whose lease has moved](lease-transfer-hides-stalled-majority.md)
- [Two misleading reports during an outage](misleading-outage-reports.md)
- [`tidemark_engine_overloaded` stayed 0 while writes waited for merges](overload-metric.md)
- [`status` missed an outage after the third node died during growth](pending-redundancy-is-unreported.md)
- [`status` counted no unavailable range while the system group stalled](status-beside-stalled-group.md)
- [`status` counted live nodes, not replicas](status-counts-liveness.md)
- [`status` counts ranges as unavailable just after they have recovered](status-counts-recovered-ranges.md)
- [A range whose majority applied nothing counted as available](status-misses-stalled-majority.md)
- [`status` counted few of the ranges that waited after `recover`](status-omits-sole-voters.md)
- [A node that waited at its start raised no alert](waiting-node-raises-no-alert.md)

## Storage and disks

- [A start on a damaged directory destroyed what was intact](damaged-directory.md)
- [Damage to the log's last write dropped it without an error](damaged-last-write.md)
- [Deleted rows kept their entries in the expiry index](deleted-rows-keep-their-index.md)
- [A full disk did not recover](full-disk-does-not-recover.md)
- [A merge without space made a node refuse all deletes](full-disk-refuses-deletes.md)
- [Deletes left a full follower without a common snapshot](full-follower-has-no-common-snapshot.md)
- [A half-written sector stopped the node](half-written-sector.md)
- [Deleted and shortened rows kept their space](hidden-rows-keep-their-space.md)
- [Light writes caused reads in proportion to the data](light-writes.md)
- [A follower with a low disk lost the right halves of missed splits](low-follower-loses-split-halves.md)
- [The migration needed more space than documented](migration-needs-more-space.md)
- [A snapshot reopened an obsolete table for each block](obsolete-table-reopened-per-block.md)
- [A promotion queued a second snapshot, which blocked others](promotion-duplicates-snapshot.md)
- [Repairs and moves filled the receiving disks](repair-fills-disks.md)
- [Rewrites canceled a compaction every second, for minutes](rewrites-cancel-compactions.md)
- [Rows vanished while the engine rewrote them](rows-vanish-during-rewrite.md)
- [A leaseholder's slow disk delays requests](slow-disk-of-a-leaseholder.md)
- [Snapshots took a node far beyond `--memory`](snapshots-exceed-memory.md)
- [A stall of all disks ended every lease](stall-of-all-disks.md)

## Time

- [Python and Node.js accepted answers from before a pause that no clock shows](clients-accept-answers-from-before-a-pause.md)
- [A clock step that reached the system leader last counted twice](clock-step-counts-twice.md)
- [A step of the wall clocks hid a rollback from cursors](clock-step-hid-rollback.md)
- [A clock step stopped the bounded reads of a cut-off node](clock-step-stops-bounded-reads.md)
- [A command took a rebooted node's wall clock for the cluster time](command-sends-estimated-time.md)
- [A delayed report confirmed the lagging time of a resumed leader](delayed-report-breaks-notice.md)
- [An inherited uncertainty ended the bounded reads of new clients without a system majority](failover-ends-bounded-reads-of-new-clients.md)
- [A read with an RFC 3339 bound ignored a correction that its node learned of meanwhile](floor-rises-during-a-read.md)
- [An export, and a clock that was ahead, let a hidden pause through](hidden-pause-fools-export-and-new-commands.md)
- [The system leader's failure just after a clock step ends all epochs](leader-failure-after-clock-step.md)
- [A backward step of the wall clock masked a later pause](masked-pause.md)
- [`max_staleness` got `timestamp_refused` after a quick reboot](max-staleness-refused-after-reboot.md)
- [Three wrong clocks of nine stepped the time at a reboot](minority-of-clocks-steps-time.md)
- [Most clocks far ahead expire rows early](most-clocks-ahead-expire-rows.md)
- [A system leader that was elected after a pause stepped the time within its own notice](new-leader-breaks-notice.md)
- [The lag of a new system leader adds to the error of a staleness](new-leader-lag-adds-to-staleness.md)
- [One wrong clock and a crash set a staleness floor for all nodes](one-clock-sets-staleness-floor.md)
- [The oracle credited a new leader with a sample that it had not used](oracle-credits-late-sample-to-leader.md)
- [The simulation forgot a sample of the time that was still in the network](oracle-forgets-overtaken-sample.md)
- [An overtaken report confirmed the lagging time of a resumed leader](overtaken-report-breaks-notice.md)
- [A read at a past time of day ignored that the cluster time had been wrong](past-time-of-day.md)
- [A pause of all machines hid the last writes before it](pause-of-all-machines.md)
- [Repeated stalls of all nodes step the cluster time](repeated-stalls-step-time.md)
- [A restarted node misses the step of a resumed leader](restarted-node-misses-step.md)
- [A resumed node measured staleness on a clock that had stood still](resumed-clock.md)
- [A resumed system leader stepped the time within its own notice](resumed-leader-breaks-notice.md)
- [A resumed system leader relied on its notice from before the pause](resumed-leader-keeps-notice.md)
- [A resumed leader sets the cluster time back](resumed-leader-sets-time-back.md)
- [A resumed leaseholder refused a valid timestamp](resumed-leaseholder-refuses-valid-timestamp.md)
- [A sample's uncertainty omitted the drift during its round trip](sample-omits-drift.md)
- [A slew between two pings let a write start after its timeout](slew-delays-write-expiration.md)
- [One slow wall clock refuses bounded reads if the majority is lost soon after a reboot](slow-wall-clock-refuses-bounded-reads-after-two-minutes.md)
- [A staleness could exceed its documented error](staleness-exceeds-its-error.md)
- [A clock step after a failure refuses a staleness for 3 s](staleness-refused-after-failures.md)
- [The hold missed rows after a step toward the wall clocks, and unapplied rows](step-hold-misses-step-to-wall-clocks.md)
- [The hold of a time step named a timestamp before the last writes](step-hold-names-wrong-timestamp.md)
- [Gateways took a stopped cluster time for a partition](stopped-time-looks-like-a-cut.md)
- [A restarted node answered its first read at an RFC 3339 time with later data](time-of-day-after-restart.md)
- [Unequal clock bounds refuse a valid commit](unequal-clock-bounds-refuse-valid-commit.md)
- [A reboot on slow clocks hid the downtime](unmeasured-downtime.md)
- [Writes took a time of day that reads refuse](write-takes-untrusted-time-of-day.md)
- [A write was acknowledged ahead of the cluster time](writes-ahead-of-time.md)
- [One wrong clock at a time moved the cluster time, and a read at the time of day then omitted writes](wrong-clock-at-restart.md)
- [Clocks that were far ahead for over a day make ranges reject new UUIDv7s (open)](wrong-clocks-reject-new-uuids.md)

## Transactions

- [An abandoned commit delays the strong reads of other teams (open)](abandoned-commit-delays-other-teams.md)
- [A commit grew when it was divided among its ranges](commit-grows-by-partition.md)
- [Commits with many reads cost nodes their epochs](commit-reads-stop-store-thread.md)
- [A commit starts after its caller has disconnected](commit-starts-after-cancellation.md)
- [A commit across ranges never succeeded over a slow link](commit-with-slow-upload-never-succeeds.md)
- [Commits across ranges collapsed at capacity, and while a node was down](commits-collapse-at-capacity.md)
- [The repeat of a committed commit is refused](committed-repeat-is-refused.md)
- [A renewal outside its range was logged for one key of the rate](divided-renewal-is-logged.md)
- [Commits with equal priorities deadlocked](equal-priorities-deadlock.md)
- [A transaction over expiring rows stopped their writers](expiring-rows-keep-reservation.md)
- [A canceled commit started seconds later](gateways-commit-starts-after-disconnection.md)
- [Python and Node.js transactions mixed rows from before and after `recover`](grpc-transaction-spans-recovery.md)
- [Commits of a hot key delayed puts of their other keys for seconds](hot-key-commits-delay-puts.md)
- [One failed link left transactions undecided, and votes undeleted](inquiries-lack-a-relay.md)
- [A large commit on a slow network degraded each of its leaseholders](large-commit-degrades-its-leaseholders.md)
- [A transaction whose run took over 1.5 s starved](long-transaction-starves.md)
- [Ranges that had merged counted toward a commit's limit](merged-ranges-count-toward-commit-limit.md)
- [Outdated voters in a range cache failed commits for good](outdated-voters-fail-commits.md)
- [A dead gateway's queued commits locked a key for 2 s](queued-parts-of-dead-gateway.md)
- [A read-only `Transact` ran again until its timeout](read-only-transact-never-finished.md)
- [The repeat of a conflict in a read interval lacked its key](repeated-conflict-lacks-key.md)
- [A reservation does not protect the next run in two cases (open)](reservation-misses-next-run.md)
- [A dead client's reservation blocked its keys for over a second](reservation-outlasts-its-client.md)
- [A `Transact` that committed nothing missed acknowledged writes](transact-missed-acknowledged-writes.md)
- [A transaction's concurrent read outlasted its deadline](transaction-read-ignores-its-deadline.md)
- [A read-only transaction mixed rows from before and after `recover`](transaction-spans-recovery.md)
- [An undecided commit stops the recent reads of all keys of its ranges (open)](undecided-commit-stops-other-keys.md)
- [A commit's validation compared rows, and not their changes](validation-compares-rows.md)
- [A commit passed a validation from before a split and a merge](validation-outlives-split-and-merge.md)
- [A commit's validation passed every deleted key of its intervals](validation-walks-deleted-keys.md)
- [Each lease transfer postponed the deletion of a vote](vote-outlives-lease-transfers.md)

## Watches

- [An HTTP watch that was catching up became slow again after each probe](catching-up-watch-becomes-slow-again.md)
- [Two legal requests broke HTTP watches](http-watch-head-and-binary-bound.md)
- [Thousands of idle Python watches delayed their changes](idle-python-watches-lag.md)
- [A lowered memory limit could block the large batches of new watches](negative-stream-charge.md)
- [A Python watch ended as a canceled task](python-watch-ends-as-canceled.md)
- [The simulation expected a watch to pass the cluster time](simulation-expects-watch-ahead-of-time.md)
- [A few slow snapshot consumers stopped every busy watch of the node](slow-snapshots-stalled-other-watches.md)
- [An interrupted `watch` left output that looked complete](watch-command-after-interruption.md)
- [One stalled disk held a watch back by minutes](watch-crawled-behind-lagging-ranges.md)
- [A watch resumed late, ended, or retried without end](watch-did-not-resume.md)
- [Watches hung after a rotation of the CA](watch-hung-after-ca-rotation.md)
- [A Python or Node.js watch left each paused node twice as late as the last](watch-left-paused-nodes-ever-later.md)
- [Idle watches made another one stall on expirations](watch-stalled-on-expiries.md)
- [A watch never passed a large message on a slow link](watch-stalled-on-slow-link.md)
- [The start of a watch could lose changes](watch-start-lost-changes.md)
- [A watch waited on each cut-off node of its region](watch-stayed-on-cut-off-nodes.md)
- [`watch --until` took a time of day for cluster time](watch-until-ignored-clock-offset.md)
- [`watch --until` missed a clock offset that began during the watch](watch-until-ignored-later-clock-offset.md)
- [A Python or Node.js client had only 1,023 watches per node](watches-exhaust-client-streams.md)
- [After one node died, the watches of its region never advanced](watches-stalled-on-distant-replica.md)
