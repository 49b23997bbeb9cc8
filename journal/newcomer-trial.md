# A newcomer's trial of the manual

An independent tester (a model) that had not seen the project did four tasks with only the README, `docs/` and `--help`.
For the third it also read CONTRIBUTING.md and the packages' READMEs.

The three nodes ran on one machine, on three loopback addresses, with TLS and three rows. The flags followed `deploy/tidemark.env`.
The release archive, the systemd unit, host names, S3 and reboots were not tried.

## 1. Set up, read, write and back up

Completed. Every command of Tidemark worked at the first attempt, including a read 3 s in the past, totals by group, a backup to a directory and its dry-run restore.

| Difficulty | Fix |
|---|---|
| Deployment asks for "the cluster ID", but no step creates one | Its commands include `tidemark cluster-id` |
| The tester guessed that a certificate must name the advertised address | Deployment says so |
| Just after `init`, `status` showed one node as `not ready`. No page said what a healthy cluster shows, or what to do next | Deployment says both |
| The command line's example of `aggregate` only counts | It names `--values` |
| "One file system" for a backup does not say at once that the machines share it | It says "shared" |

## 2. Replace a disk, then stop two nodes

Completed. The replacement was ready at the check after 13 s, and served all rows itself. With two nodes stopped, `status` named the cause and the remedy.
Bounded reads and an export worked. After both nodes had restarted, all rows were there, and the put that had been refused was not.

| Difficulty | Fix |
|---|---|
| `curl NODE:7500/readyz` fails with TLS | Operations and Troubleshooting give the HTTPS command |
| The replacement's `/readyz` gave a reason that Troubleshooting did not list | It is listed |
| No page said whether the old ID needs a `decommission`. It left `status` by itself | Operations says so |
| Troubleshooting lacked the words "No majority" of `status`. It said to wait, while only Disaster recovery said to export first | Its introduction has both, and the reads that still work |

## 3. Name the package

| Change | Answer from the documents | In the source |
|---|---|---|
| An option of HTTP scans | `server/httpapi` | Correct. The scan itself is in `kv/router` |
| When a slow node gives up its leases | `kv/peerhealth` | Correct. `kv/store` transfers them |
| How a returning node receives missed writes | `kv/catchup` | Correct |
| The rule that keeps a node on an old disk from voting | `kv/restartcheck` or `cluster/system/olddisk`, a guess | The first has the rule, and the second applies it to the system group |
| When sorted runs are merged | `storage/history`, a guess | Correct, but the code calls that merge an *expiry*, so a search for "merge" led to the wrong file |

CONTRIBUTING.md now has these answers, and the storage README names the package and the term.

## 4. Read the README's known issues as a manager

These were unclear, and are rewritten:

| Words | Question |
|---|---|
| "their `seal` files", "decommission a node that they wait for", "a refused write" | What is a seal, who waits, and who refused? The case of the decommission is now only in the full list |
| "Running `init` again after the `--join` nodes" | What are those? |
| "a read at a time of day", "until you finalize the upgrade" | Is not every read at a time of day? Which upgrade? |
| "a lower timestamp", "That read's rows stay right" | What is the harm? |
| "the data waits", "the cluster waits" | Is that an outage, and what ends it? |
| "recent reads near its other keys" | Near in which sense, and how much data is that? |
