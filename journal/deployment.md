# Running the deployment files

**Problem.** Tests parse the files in `deploy/` and check their flags and metric names, but nothing had run them.

## systemd

A Debian 12 guest (systemd 252, under QEMU) followed [the installation steps](../docs/deployment.md#install) from a release archive, with one node.
`systemd-analyze verify` reported nothing.

| Step | Result |
|---|---|
| Start, `init`, a put, `/metrics` with a token, a CPU profile | Work. The system call filter permits kernel AIO |
| `systemctl restart`; SIGKILL | The node comes back with its data |
| `systemctl stop` | Exit code 0 |
| An invalid setting | Exit code 2, and no restart |
| A missing key file | Restarts until the file is back |
| SIGHUP | **The node stayed down.** systemd counts that signal as a clean exit, so `Restart=on-failure` did not apply. With `Restart=always` it restarts |

## Prometheus

Prometheus 2.42 scraped `tidemark demo --tls` with `prometheus.yml`, changed only in its paths and targets. No alert was active under load without faults.

| Fault | Alerts that fired |
|---|---|
| A clock step, a stalled disk and a full disk, on three nodes | `ClockOffset`, `DiskStalled`, `DiskLow`, `NodeNotLive`, `RangesUnavailable` |
| A region is cut off | `FollowersBehind` for that region, `NodeNotLive` |
| A region is killed | `NodeDown` |
| Two of three nodes are lost | `NoSystemLeader` |

`RangesUnderReplicated` and `DiskFillingUp` became pending, and the runs ended before their 15 and 10 minutes. `Overloaded` and `CertificateExpiring` were not provoked.

Every query of the dashboard returned data, and its read and write rates matched those of `bench`. Two things were wrong:

- With a region cut off, it showed 133 leases for 100 ranges, because a node counts the leases of an epoch that has ended. It now counts live nodes only.
- It had no panel for writes or for latency.

**Not run:** Grafana itself, which is packaged in neither Debian nor conda-forge. So the dashboard's queries are checked, and its import and layout are not.

## A rolling upgrade

Three nodes of 057199e were restarted one at a time as 1a4e653, under `bench` of the older build: no request failed, with no violation in 104,000 reads and 31,200 writes.
Then the newer build reopened the directories after a SIGKILL. Python's gRPC 1.78 made 16,399 checked gets there on one connection, among large scans and canceled calls, without an error.
