# An independent review of the cluster time, restores and holds

## Method

A script ran 3 to 9 real processes on one busy machine. Four HTTP writers and four readers recorded about 150 requests a second.
It checked that each read was exact at its timestamp and within its staleness, that no refused write appeared, and that no acknowledged write was missing,
except above the timestamp that `recover` printed. A reboot was a kill and the deletion of the boot marker, in the last three crash runs also of the time anchor. Disks lost no unsynced write.

| Scenario | Result |
|---|---|
| 279 random kills, reboots, stops, disk stalls, pauses and clock steps, of any subset of the nodes | 51,000 writes and 58,000 reads without a violation. No node took itself for a copy |
| One, two or all nodes restored by `cp`, `tar` or `rsync --inplace`, from one time or several, with `seal` deleted | Complete through the printed timestamp |
| One or two of three restored with their seals | No loss |
| All three restored with their seals, without a reboot | **Old values were served**; see below |
| An engine and a log from different checkpoints, and one `tar` of a running node | Refused as corrupt |
| New addresses for all nodes; a rehearsal beside the original; a repeated `init` | No loss, and `init` is refused |
| A node killed within a `recover` that draws a new cluster ID, 7 times | No loss, and no exit |
| Commit 5fbf26e upgraded after SIGTERM, and after SIGKILL | No loss |
| A Go client's hold through 9 restarts and a recovery; through a pause of the client; after `hold release` | Kept; replaced by a partial one; not replaced |
| A retention set at run time, through a reboot and a restore, and then reset | Kept, and then collected |
| `recover --allow-partial-transactions` with one outdated survivor | Refused without the flag. A scan at the printed timestamp had only whole transactions |
| 15 ambiguous or escaped import files | Refused, or stored rightly |

## Fixed

**A rollback that the boot marker proved.** A log behind its marker only lost the exemption from verifiers, and these had been rolled back too.
So the cluster served without 131 acknowledged rows. Unlike after a reboot, the nodes can tell this from a power loss. Such a node is now a copy.

**Slow samples hid a slew.** A trusted clock stayed trusted after any sample of the same step, and moved only to that sample's bounds.
While all round trips were slow, a slew could thus take it a whole one-way delay from the cluster time. Over a second of that, in a reader or a writer, exceeds the tolerance of a staleness.
`TestSlowSamplesHideNoSlew` shows the error of the clock. One run on real processes showed no stale read: it delayed a node's requests during a forward slew, which is the harmless direction.

| Option | Verdict |
|---|---|
| Distrust every slow sample | One late heartbeat would refuse reads |
| Distrust a clock some time after its last prompt sample | A writer that leads would still hide its writes from other nodes |
| Keep bounds on the lag and the lead, and correct the clock to keep both within 500 ms | Chosen. Round trips of up to a second stay trusted |

Above a second, the clock becomes untrusted and limits only its lead. If the delay is in the answers, that sets a right clock back by all but 500 ms of it.
A leaseholder in that state can start a write that much later after its timeout. The order of writes does not depend on it.

## Open

`recover` accepted two nodes as lost that were still finishing a request after SIGTERM. They acknowledged nothing further.
A stopping node closes its port so that proxies can repeat a write elsewhere, so the runbook says to wait for the exit. It now [takes no lease after that](further-seeds.md#the-open-finds).

With one of three nodes stopped for 12 s, a crash and reboot of another stops the cluster until the first returns. Commit 5fbf26e resumed at once.
[Seals](seals.md#boot-markers) has the reason. The case is listed as a known issue again.

## Changed tests

| Change | Verdict |
|---|---|
| Address histories, restart gaps, and kept or moved old disks were deleted | They tested deleted mechanisms. Such nodes now wait for `recover`, which other tests require |
| A restore with a later copy of a non-voter was deleted | Restored: the group must stop. So no lease from a later epoch needs to end, which another deleted test required |
| Second clusters of copies, and the origin of disks | Their setup needs copies that elect a leader, which is now refused and tested |
| A repeated `init` on empty seeds, an override that reuses an ID, and clocks that are all slow | They only showed failures, which are now operating rules |
| A crash beside cut-off system voters was deleted | It still fails without a boot marker. Restored |
| A restart on a slow wall clock lost its clock offset | Restored for a node without a majority, which must refuse |
| Reads resume after 7 s instead of 1.5 or 4 | Follows the documented cost of a step. The checks for hidden writes are unchanged |
| The expiration of a write is checked less tightly | Follows the documented second of tolerance; fences now order the writes |
| The oracle drops holds and promises in a restore | Right: promises only above the reported timestamp |
| The oracle counts a stored version as applied, takes logged writes below a planned commit, and excuses a range that awaits a lost participant | Sound. The last also requires that the participant has no majority |
| The oracle ignored all dropped writes of a key with a decided part | Too wide. It now ignores one |
| Seed 1372 reported a write that commits twice | An error of the oracle. A copy had an uncommitted attempt, and the restore dropped the later one that had committed |
