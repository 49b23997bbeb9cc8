// Package system implements the system group: one Raft group that holds the node records, liveness,
// the range directory, lease preferences and history holds.
//
// Every node runs an Agent on the store's thread, which heartbeats and implements store.Cluster,
// and a Member on the system thread, which is inactive unless the node holds a replica of the group.
// The leader ends epochs, repairs the group's own membership and runs the placement controller.
//
// The package performs no I/O, and is deterministic given its dependencies.
package system
