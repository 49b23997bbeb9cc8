# A test of time and copies on real processes

A tester (a model) that had not written the code ran these checks, from commit 846f2e48 to 6b3a76da.
The machine was overloaded throughout: its load average was about 250 on 32 cores, and about half of its CPU time was stolen. So the runs say little about durations.

## An hour of operator actions

A script ran 18 clusters of 3, 5 or 9 processes within one hour, for 169 minutes in all. It recorded puts, commits across ranges, increments and reads in every mode, over HTTP and in 14 clusters also through two long-lived Go clients.
It checked exactness, staleness, lost and refused writes, the order after `outcome_unknown`, repeated request IDs, `curl --retry`, and held history.
A reboot was a kill and the deletion of the boot marker and the time anchor. A pause was SIGSTOP, so no monotonic clock stood still. Disks lost no unsynced write.

| Action | Count |
|---|---|
| Wall clock steps of 0.7 s to 25 h in either direction, on one, most or all nodes. More happened during restarts and restores | 45 |
| Pauses; restarts and reboots; partitions, delays and disk stalls | 56; 45; 46 |
| One node on a copy, a sealed snapshot or an empty directory. The last got a repeated `init` | 29 |
| Swapped directories; `decommission --region` | 20; 12 |
| `recover` after a restore or the loss of two regions, with an even chance of being interrupted by a kill | 113 |
| Holds of timestamps near the end of the retention | 105 |

The record had 140,000 acknowledged writes, 34,000 with an unknown outcome, 20,000 increments and 217,000 reads.
The checker reported three losses, all its own error: it expected rows that the restored copies' cluster had given up in an earlier recovery.
As a control, all nodes were rolled back with their seals and rebooted, which breaks an operating rule. It reported 21 lost rows and 168 inexact answers.

## Fixed: repeated cluster generations

A recovery's generation was its survivors' plus one. But restored copies know of no later recovery, and neither does a node that was once named as lost.

| Scenario | Before | After |
|---|---|---|
| The same copies are restored twice | **A scan cursor continued, with 72 of 254 rows.** A backup chain continued too | Both are refused |
| The only survivor is lost after `recover`, and a formerly lost node is recovered | The same, with 51 of 147 rows | Both are refused |
| Copies from before two recoveries are restored, and a node named as lost returns | **A restored node exited with status 7**, and the cluster stopped | The lost node exits |

| Option | Verdict |
|---|---|
| A new cluster ID for each restore | Running clients and `--cluster-id` would refuse the restored cluster |
| A random ID beside the generation | Changes cursors, handshakes and stored formats, and does not say which of two clusters must exit |
| The time in Unix seconds, for restores only | Built first. It left the second scenario open |
| **The time in Unix seconds, for every recovery** | Chosen. No format changes. Each read reply of a recovered cluster is four bytes longer |

The generation still exceeds the survivors' whatever the clocks say. It exceeds one that they have missed only if the cluster time was not ahead then, and most wall clocks are not behind now.
The tests that expected generation 1 or 2 now expect the one that `recover` reports.

## Import

179 generated variants of four files were read rightly or refused with the cause. Of 486 random tables in 13 dialects, 329 were stored rightly and 149 refused. SQLite wrote three of the dialects, and a script the others.
The other 8 came from `sqlite3 -list` or `-tabs`, and lost a line break, CR or tab at the end of a value. `--format unquoted` now refuses mixed line ends, which shows the CR.
It also refuses a blank line after a row and an extra empty cell, which such exporters write only for a value. Without `--format`, a pipe-delimited file that shows no quoting gets the same checks.
Other delimiters do not, because blank rows and empty cells are ordinary in a spreadsheet's files.

## The main job under faults

`go run ./benchmarks/faults --nodes 9 --duration 10m` passed twice, with kills, pauses, partitions and clock steps in each run.

| Commit | `--seed` | Faults | Checked reads | Checked writes | Violations |
|---|---|---|---|---|---|
| 846f2e48 | 20270109771 | 55 | 533,609 | 113,509 | 0 |
| 6b3a76da | 20270109772 | 83 | 560,195 | 121,038 | 0 |

## The scripts of earlier bugs

101 of 111 scripts passed at once, in 28 minutes. The 15 on recovery, import and retries passed again after the fixes. The other ten:

| Scripts | Cause | Passed |
|---|---|---|
| A full XFS disk; nginx | A tool was missing | With the tool |
| Growth beside a dead node; an election beside a slow disk | A request of the setup failed, probably from the load | In a second run |
| Memory of JSON escapes | The demo gave up on a batch that was refused for a minute | Once the loader repeated it while others progress |
| A client after a restore | A restore now needs `recover` | With `recover` |
| A cancelled and a refused decommission | A file copy no longer votes | With a sealed snapshot and a reboot |
| A truncated log | The setup expected an older slot | With a cut before the last row |
| A rolling restart behind HAProxy | Under load, no request failed, but two took up to 1.1 s. On quiet cores, 16 failed, because the first node did not wait for a proxy that was 4 s old | On quiet cores, with a proxy that was 20 s old |

## Open

The new proxy [is now waited for](bugs/stop-ignores-new-load-balancer.md). Two more finds [were fixed later](further-seeds.md#the-open-finds). Neither gave a wrong answer.

- After copies from before another recovery were restored, running Go clients failed for over 30 s, four times in 27 restores. Their caches probably held higher sequence numbers than the restored cluster's.
- During a restart of all nodes, a write got an expiration that matched one gateway's wall clock, 43 minutes ahead of the cluster time.
  `dispatchAttempt` skips `needsClockSample` on a connection that is still opening, because the handshake normally supplies the time.
  If that peer has no cluster time either, the expiration comes from the gateway's wall clock. A test in virtual time reproduces that.

Other expirations were up to about 12 s ahead of the leaseholder's clock. A next write with such a `min_timestamp` got `timestamp_refused` until then, instead of waiting.
