// Package router sends reads and writes to the replicas of their ranges, and retries them when a node fails or a
// range moves. It implements the public package client, which documents its calls, and each node's gateway for
// gRPC and HTTP.
package router
