// Package leader does what only the leader of the system group does: it extends and ends epochs, keeps the cluster time,
// repairs the group's membership, runs the placement and merge planners, and proposes every command.
//
// A Leader lasts for one term, runs on the system thread, and reaches its member only through Dependencies.
package leader
