// Package agent is a node's client of the system group. An Agent runs on the store's thread and implements
// store.Cluster: it sends heartbeats, keeps the node's system.View, and publishes and looks up ranges.
package agent
