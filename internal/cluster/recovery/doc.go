// Package recovery continues a cluster from a minority of its replicas, in a new generation.
//
// No Raft group is changed while it runs. All survivors stop, and report what their disks hold. A pure function
// turns the reports into one plan, which makes the survivors look like a new cluster that already has data:
// each range has fresh Raft state, with its newest copies as voters and the older ones as learners,
// and the system group has one voter. Ordinary repair does the rest.
//
// The plan takes effect through a two-phase commit, whose coordinator keeps no state:
//
//  1. Suspend: each survivor stops its node, reports, and from then on obeys only this attempt.
//  2. Stage: each stores its part of the plan. With it, the node stays suspended across restarts.
//  3. Commit: each records the plan's generation as its own, rebuilds its storage, and starts.
//
// If any survivor has committed a plan, all have staged it, and the next attempt commits it on the others.
// Otherwise nothing has changed, and the next attempt makes a plan of a higher generation.
//
// The package performs no I/O of its own.
package recovery
