// Package system has the types that the system group shares with the rest of a node: its Config, the View that every
// node keeps, requests, summaries and errors.
//
// The system group is one Raft group that holds the node records, liveness, the range directory, lease preferences and
// history holds. The packages below this one implement it; see README.md. They perform no I/O, and are deterministic
// given their dependencies.
package system
