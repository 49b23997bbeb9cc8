# A leaseholder's slow disk delays requests (open)

## Slow reads

**Found by** a review of the code.

**How it showed.** `strace` delayed each `pread64` of one of three nodes by a second. 20 to 30 s later, 326 of 1,027 strong reads failed, and the node was `serving` with all its leases.

**Cause.** No cause of degradation measures reads, unless an apply waits for them.

**Not tried.** A node is degraded relative to its peers, and those whose rows are cached read nothing. A cold cache or a large scan could then degrade a healthy node, and its leases would carry that load to the next.

**Test.** `TestKnownIssueSlowDiskReadsMoveNoLease`.

## Very slow syncs

**Found by** the audit: at five operations a second, some requests end up to 500 ms later than after the node's death.

**Probable cause.** Peers take over only after a sync of 1.5 s. Below that, the node must first judge itself, and each transfer then waits for its syncs.
In ten simulated runs each, writes were late in two with syncs of up to 1.3 s, and in none with syncs of up to 0.6 s or up to 2 s.

**Not tried.** A shorter stall timeout would make nodes fail sooner when all disks are slow.

**Test.** `TestKnownIssueVerySlowDiskOfALeaseholderDelaysWrites`.
