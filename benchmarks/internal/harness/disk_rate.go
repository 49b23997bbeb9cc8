package harness

import (
	"crypto/rand"
	"errors"
	"os"
	"time"
)

// MeasureDiskRate returns the bytes per second at which a gibibyte is written to directory and synced.
func MeasureDiskRate(directory string) (float64, error) {
	const blockCount, blockBytes = 1024, 1 << 20
	file, err := os.CreateTemp(directory, "disk-rate")
	if err != nil {
		return 0, err
	}
	block := make([]byte, blockBytes)
	rand.Read(block)
	start := time.Now()
	for index := 0; index < blockCount && err == nil; index++ {
		_, err = file.Write(block)
	}
	err = errors.Join(err, file.Sync())
	return blockCount * blockBytes / time.Since(start).Seconds(), errors.Join(err, file.Close(), os.Remove(file.Name()))
}
