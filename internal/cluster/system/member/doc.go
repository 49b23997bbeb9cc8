// Package member runs a node's replica of the system group on the system thread: its Raft group, elections, log and
// snapshots. A Member is inactive unless the node holds a replica. It applies entries to a state.State, asks an
// olddisk.Guard whether it may take part, and passes requests to a leader.Leader while it leads.
//
// This package's tests run agents and members together in simulated time, and so also cover the packages agent, leader
// and olddisk.
package member
