// Package olddisk protects the system group from a member whose disk is an old copy, or has lost its last writes.
//
// A Guard keeps a restarted replica out of Raft until its verifiers have answered (disk_check.go). It ends that wait
// early for a voter that was down before (exclusion.go) or that an operator has written off (override.go), and detects
// copies of a cluster of one or two nodes (sole_node.go). The checks of a node's disk counter and incarnation are in
// disk_admission.go of the packages leader and agent.
package olddisk
