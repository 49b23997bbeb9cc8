//go:build !linux

package harness

import (
	"errors"
	"os"
)

func evictCleanPages(*os.File) error { return errors.ErrUnsupported }

// CountDiskReads needs Linux.
func (*Node) CountDiskReads() (float64, error) { return 0, errors.ErrUnsupported }
