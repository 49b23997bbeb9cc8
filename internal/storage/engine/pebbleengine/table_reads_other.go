//go:build !linux || !(amd64 || arm64)

package pebbleengine

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// getFileAccess reports no file as native, so the other functions are never called.
func getFileAccess(vfs.File) fileAccess { return fileAccess{} }

func openNative(string, readMode) (int32, error)            { return 0, errors.ErrUnsupported }
func closeNative(int32)                                     {}
func tryReadCached(int32, []byte, uint64, bool) (_, _ bool) { return false, false }
func readFromDisk(int32, []byte, uint64, int) error         { return errors.ErrUnsupported }
