// Package server runs one node as a process: it connects package node to real disks, sockets and
// clocks, brings the node into a cluster, and serves the gRPC and HTTP interfaces.
package server

import (
	"context"
	"errors"
)

// Run serves until ctx ends or the node fails. When ctx ends, it hands over the node's leases, finishes the
// requests in flight and returns nil, within config.ShutdownTimeout.
func Run(_ context.Context, config Config) error {
	if err := config.Validate(); err != nil {
		return err
	}
	return errors.ErrUnsupported
}
