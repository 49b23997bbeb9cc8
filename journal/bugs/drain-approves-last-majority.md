# `drain` approved a stop that ended every majority

**Found by** an independent tester (a model). With one of three nodes down, `drain` said that a second "can be stopped". No put succeeded afterwards.

**Cause.** The command considered only the node's leases.

**Fix.** The leader of the system group checks whether the group and each of the node's ranges keep a connected majority without it, from the reports that `status` uses.
Otherwise the command says so, and its JSON has `is_needed_for_majority`. The exit status stays 0: the leases have moved, and in a cluster of two every node is needed.

**Cost.** The command waits up to 3 s longer, for the reports of the new leaseholders.

Another independent tester (a model) got the approval beside a low disk, after which every put was refused. A node with space now needs a majority with space without it.

A third got it for two of three nodes in a row. Each answer was true by itself, but the first had already approved a stop, and both together end every majority. Other drained nodes now count as stopped.
`TestDrainDoesNotCountANodeThatHasJustStopped` relied on those two approvals. It now requires the warning, and cancels the first drain before its kill.

**Tests.** `TestDrainApprovesAStopOnlyWithAMajority` and `TestNodeIsNeededForAMajorityWithDiskSpace`.
