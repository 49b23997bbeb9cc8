//go:build !linux

package raftlog

import "github.com/cockroachdb/pebble/v2/vfs"

// enableDirectIO leaves writes buffered.
func enableDirectIO(vfs.File) {}
