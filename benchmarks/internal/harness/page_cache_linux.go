package harness

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

func evictCleanPages(file *os.File) error {
	return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
}

// CountDiskReads returns the completed reads of the block device that holds DataDirectory, or zero if there is none.
func (n *Node) CountDiskReads() (float64, error) {
	var status unix.Stat_t
	if err := unix.Stat(n.DataDirectory, &status); err != nil {
		return 0, err
	}
	content, err := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(status.Dev), unix.Minor(status.Dev)))
	if errors.Is(err, os.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return parseLabeledNumber(string(content), "")
}
