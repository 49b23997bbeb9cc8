package datadir

import (
	"cmp"
	"fmt"
	"os"
)

// checkMigrationSpace precedes the first change of a directory of format 1, after which its release refuses it.
// The migration copies the engine's data and frees the original. A checkpoint then copies that of the log.
func (d *Directory) checkMigrationSpace() error {
	return cmp.Or(d.checkSpaceForCopy(d.GetEnginePath()), d.checkSpaceForCopy(d.GetLogPath()))
}

func (d *Directory) checkSpaceForCopy(path string) error {
	entries, err := os.ReadDir(path)
	if err != nil {
		return err
	}
	var sizeBytes uint64
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil {
			return err
		}
		sizeBytes += uint64(info.Size())
	}
	space, err := d.MeasureSpace()
	if err == nil && space.AvailableBytes < sizeBytes {
		return fmt.Errorf("the migration from format version 1 needs %d bytes of free space, the size of %s, and the disk has %d; "+
			"nothing has changed, so free that space or start the previous release", sizeBytes, path, space.AvailableBytes)
	}
	return err
}
