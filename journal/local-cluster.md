# Launching a cluster on one machine

The demo, the benchmark profiles and the process tests share one launcher, `internal/localcluster`. It has to run several
clusters at once, give a restarted node its ports back, and leave no process behind. The options below were compared by
reasoning, not built, unless a figure is given.

## Ports

| Option | Verdict |
|---|---|
| Port 0, reported back by the node | No clash at start. But the port of a killed node returns to the range that outgoing connections draw from, and 450 nodes open thousands of those. The README could not print an address |
| Probe for free ports from 7400 | Two demos race, and a later demo takes the ports of a node that is down |
| Lock files | Need a directory shared between users, and cleanup |
| **Blocks of 200 ports, reserved by binding the UDP port with the block's first number** | Chosen. The kernel arbitrates across users, the TCP port stays free, and the reservation ends with the process |

Tests start at a random block, so they rarely take 7400 from a demo. A reopened cluster whose ports are taken gets new ones;
a test moves all six nodes of a cluster at once.

With many tests in one process, creating certificates failed with "in use by another process" in two of two full runs on 32 cores, and never at low parallelism.
A child that another goroutine has forked holds a copy of every descriptor until its exec, and with it the `flock`. Locks are now released explicitly,
and the port probe shuts its socket down for the same reason.

## No orphans

A pipe that the node watches for end of file is portable, but a node paused with SIGSTOP cannot react to it. The Linux parent death
signal kills paused nodes too. It fires when the *thread* that forked ends, so each child is started and awaited on a locked thread.
macOS has no such signal, and there a demo killed with SIGKILL leaves its nodes running.

Two cases needed more:

- `go run` does not pass SIGTERM on, and deletes its binary at exit. Under `go run` the demo watches its parent process ID, and
  copies its binary into the data directory so that the `command` in `cluster.json` keeps working.
- A node restarted by hand from `command` is not the demo's child. At exit the demo looks for that exact command line in `/proc`.

`Close` sends SIGKILL. A graceful stop of all nodes at once has nobody to hand leases to, and acknowledged writes are durable anyway.

## When is the cluster ready?

`cluster.json` appears only when a three-second-old read finds the sample. The first version waited three seconds plus twice the clock offset after
the load. A test that resumes an interrupted start then missed the last shipment. The likely cause is that after a restart commit timestamps start above the old epoch's
expiration, up to the clock bound ahead of the clock. The wait now includes that bound, and the test has passed since.

The launcher polls each node directly. Asking one node for the cluster's status would leave that node with connections to all 449 others, which would distort idle measurements.

## Sharing the machine

Each node gets `--max-procs` of twice its share of the cores (at least 2), and `--memory` of its share of half the machine (128 MiB to 8 GiB).
Both are flags, not environment variables, so that `command` is complete. Neither factor was tuned.

## Measured

Single runs of `tidemark demo` on a 32-core virtual machine that ran other jobs, from the command to `cluster.json`, including the wait for the sample to age:

| Flags | Time |
|---|---|
| none | 4.6 s |
| `--ranges 25000 --keys 8000000 --value-size 64` | 17.1 s, of which about 11 s load |
| `--nodes 450 --ranges 250000 --keys 250000` | 28.8 s; `status` then took 0.23 s, and stopping 1.0 s |

An earlier run of the last row, on a slightly older commit and a busier machine, did not serve within 100 s. Its logs were not kept, so the cause is unknown.
