package datadir

import (
	"fmt"
	"os"
)

// checkMigrationSpace precedes the first change of a directory of format 1, after which its release refuses it.
func (d *Directory) checkMigrationSpace() error {
	entries, err := os.ReadDir(d.GetEnginePath())
	if err != nil {
		return err
	}
	var engineBytes uint64
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil {
			return err
		}
		engineBytes += uint64(info.Size())
	}
	space, err := d.MeasureSpace()
	if err == nil && space.AvailableBytes < engineBytes {
		return fmt.Errorf("the migration from format version 1 needs %d bytes of free space, the size of %s, and the disk has %d; "+
			"nothing has changed, so free that space or start the previous release", engineBytes, d.GetEnginePath(), space.AvailableBytes)
	}
	return err
}
