# Clock steps that wait for an operator

**Problem.** [Rows expired early when most clocks were ahead](bugs/most-clocks-ahead-expire-rows.md). A day's outage and a reboot with clocks a day ahead give the nodes the same inputs, so any answer is a guess. A refusal is not.

## Options

| Design | Cost |
|---|---|
| Step, and refuse the rows that the step has expired | A rejection must rewrite every such row, or shift expiries in every replica, index, export and backup. Collection stops meanwhile. The cluster time stays wrong for 50 times the error. Only argued |
| A second time line for expiries | Every comparison in storage changes. Only argued |
| **Do not step until the operator confirms** | Timestamps lag the time of day meanwhile |

The third changes no row under either decision, and no answer at a timestamp is ever contradicted. Its failures make a row expire late, never early. Collection need not stop: a row that has expired by the lagging time has expired by both.

## The design

- **One decision**, `StepState.planStep`. Only the part of a step that no monotonic clock has measured counts. It is taken within a budget, or if no row has a TTL. Otherwise the system log records it before the next heartbeat.
- **The budget** is the retention, and at most 10 minutes, so a reboot needs no operator, and the rows that it expires stay readable in the past. It refills at the slew rate. A plain sum would stop a cluster with long TTLs after a few reboots, however far apart.
- **"No row has a TTL"** needs reports from a majority of every range, sent while those nodes could not write. The step holds trusted earlier reports, which caused four bugs.
- **One predicate**, `ClusterClock.GetUndecidedThrough`. The cached read evaluates it only for a row with a TTL. Other reads pay one atomic load, and read their keys again while a step is pending, which covers counts and aggregates without a change of storage. Conditions and increments borrow the validation of transactions, so apply is unchanged.
- **A replica that has missed the step.** A field in the closed timestamp update would not do, because entries raise the closed timestamp too. Instead a node serves no row with a TTL over 2 s above its own last expiration, and a restart with a pending step skips those 2 s.
- **Times of day** are converted by the pending lead, in the HTTP API and the command line. UUIDv7 request IDs needed nothing, against an earlier guess: their issue time is never compared with the cluster time, except to keep a record longer.
- **Incremental backups continue.** They hold puts with their expiries, and no expirations.
- **`recover`** must step above the timestamps of the lost nodes, so it cannot lag. It asks for the confirmation before it starts.

## What failed on the way

- Storage forgot its highest expiry when a merge moved the rows to the base. The step holds had hidden that, because the system group kept a maximum. A directed test found it, and 400 random seeds had not: their TTLs ended within 15 s. Some now outlast the run.
- Reusing `unavailable` made routers retry until the timeout, after which the command line had lost the advice, and watches and backups retried in silence. They now fail at once. A new code would have ended old clients' watches for good.

## The step holds stay in the code

Version 9 adds none, except in `recover`. Deleting them was the aim, and is not possible while a binary supports version 8. A member must apply an old leader's `ObserveTime` exactly as the old members do, because a hold changes the view version,
and must replay stored logs. Only the 70 lines that propose could go, which would leave a cluster unprotected until `finalize`. So this fix adds code.

## What remains

- Within the budget, rows still expire early. `TestKnownIssueClocksSlightlyAheadExpireRowsEarly`.
- After a pause of all machines, or while most nodes are down, the step is pending only about 5 s later, or once they are back. Until then rows expire late, and the step shortens the TTLs that are set.
- A node that reboots while a step is pending serves its saved closed timestamps without the refusal, until its first heartbeat.
- The Python and Node.js clients repeat a refused call until its timeout.

## Two weaker promises that this does not restore

A transaction [starves while its rows expire](bugs/expiring-rows-keep-reservation.md) under a correct clock too. A new client's [fast clock](../docs/known-issues.md) looks like a hidden pause of its node, whatever the cluster knows of steps or histories.

An independent tester (a model) built one prototype for each, and discarded both:

| Prototype | Gain | Failure |
|---|---|---|
| The validation of an interval ignores expirations | `TestKnownIssueTransactionStarvesWhileItsRowsExpire` commits | 5 of 300 seeds violate serializability: a row that was read is absent at the commit timestamp |
| A new client trusts a node whose wall clock agrees with its cluster time | `TestKnownIssueClientWithAFastClockGetsNoBoundedReadWithoutAMajority` reads | `TestNewClientNeedsAConfirmedTimeFromANodeThatIsBehindIt` fails. Both tests give the client the same inputs, so no rule passes both |

Only argued: a run could choose its commit timestamp in advance, and omit the rows that expire by then. Its reservation would have to hold the closed timestamps of its ranges below that, which stops their recent reads during a long run.

## Independent test

An independent tester (a model) used real processes with simulated clock offsets.

**Found and fixed**, each with a test that failed before:

- After a jump of all wall clocks, as after a laptop's sleep, the step became pending only after 62 s. Meanwhile expired rows were served, and the confirmation expired rows that had been put with a TTL of 30 minutes half a minute before. Release 0.6 has the same delay. A refusal changes no row, so it no longer waits, and the interval is about 5 s. The rest was missing from the known issues.
- After a one-way partition or a disk stall of 10 s, a node refused bounded reads of rows with a TTL, and its rescue export did not end within 40 s. Release 0.6 answered both. A closed timestamp that agrees with the wall clock on its arrival now excludes a step. That trusts one wall clock, which errs only if it lacks the same outage as the cluster time.
- A watch missed the rows from between two pending steps, if the second was smaller.

**Still refused, unlike in release 0.6:** a node that returns to a cluster without a majority refuses recent rows with a TTL, because old closed timestamps look like a pending step. Other replicas answer, and so did the export.

**Held:** gets, scans, counts and aggregates in five read modes through four nodes; conditions, increments, batches, commits in one range and in two, watches, exports, imports and full backups; RFC 3339 times in `watch`, `revert` and `delete-range`; Node.js;
a split, new standbys and four retentions during a step; restarts, reboots and lost leaders around both decisions; `recover`; upgrades from 0.6 with and without `finalize`; and the demo after 60 hours, which needs no confirmation without a TTL.

**Not tried:** a real suspension of a machine, a completed merge of ranges, `restore`, and scheduled backups during a step.
