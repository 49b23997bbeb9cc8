//go:build !linux

package raftlog

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// enableDirectIO leaves writes buffered.
func enableDirectIO(vfs.File) bool { return false }

// asyncWriter needs direct I/O, so none is ever created here.
type asyncWriter struct{}

func newAsyncWriter(string) *asyncWriter             { return nil }
func (*asyncWriter) writeSynced([]byte, int64) error { return errors.ErrUnsupported }
func (*asyncWriter) closeContext() error             { return nil }
