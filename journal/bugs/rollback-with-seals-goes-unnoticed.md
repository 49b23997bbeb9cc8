# Cursors, clients and backup chains continued on a rolled-back cluster

**Found by** independent testers (models): one from the code, and one with a second `init` under the same `--cluster-id`. Case: `chain-continues-on-reinitialized-cluster`.

**How it showed.** A chain confirmed an incremental run on the new cluster, and its restore had 100 rows that the cluster never had. After a rollback to sealed snapshots, watches and scans resumed without an error.

**Cause.** All of them identified the data by cluster ID and generation. Neither changes in these cases.

**Fix.**

- A restart of the system group sets `MinStalenessTimestamp` to its highest expiration. A cursor and a Go client keep the last floor and expiration that they have seen. A new floor below that expiration proves a lost heartbeat.
- A run requires the cluster's record of the previous one: its hold, or the time of the last backup.

**What failed.** A cold snapshot gives the same floor at each start, which a step towards the wall clocks also keeps. Each start now adds under 66 µs to the floor, which also tells two new clusters apart.
Refusing every timestamp between the floor and the step was rejected on paper: reads may use those, and a later step widens the interval.
So was a generation from the present at `init`, because the surviving nodes of the former cluster would exit as lost, with the advice to empty their disks.

**Cost.** Up to 24 characters per cursor, from cluster version 8 on. One clock reading per part of a scan and per batch of a watch, and one list of the holds per backup run.
A chain whose hold was released is refused if another chain has run since.

**What remains.** A second reboot needed [another fix](clock-step-hid-rollback.md). A Go client answers calls until it has confirmed the generation. A caller without a cursor sees nothing.

**Test.** The four tests named `...ARollback` in `internal/server/rollback_test.go`, and `TestOnlyARestartBelowTheMarkIsARollback`.
