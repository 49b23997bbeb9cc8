// Package directory asks the cluster where its nodes and ranges are, and keeps a client's topology and range cache current.
// It bounds those requests, so that thousands of clients do not overload the system members during an outage.
package directory
