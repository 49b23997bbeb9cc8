package main

import (
	"context"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"time"

	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
)

var writtenBytesPattern = regexp.MustCompile(`(?m)^write_bytes: (\d+)$`)

// diskUsage covers all nodes during one period.
type diskUsage struct {
	writtenBytesPerSecond     float64
	lowestBytes, highestBytes int64
}

// measureDisks samples the size of the data directories once a second, for duration. It needs Linux.
func measureDisks(ctx context.Context, nodes []localcluster.Node, duration time.Duration) (diskUsage, error) {
	usage, start := diskUsage{lowestBytes: math.MaxInt64}, time.Now()
	before, err := sumWrittenBytes(nodes)
	if err != nil {
		return usage, err
	}
	for time.Since(start) < duration && ctx.Err() == nil {
		sizeBytes := sumFileSizes(nodes)
		usage.lowestBytes, usage.highestBytes = min(usage.lowestBytes, sizeBytes), max(usage.highestBytes, sizeBytes)
		time.Sleep(time.Second)
	}
	after, err := sumWrittenBytes(nodes)
	usage.writtenBytesPerSecond = float64(after-before) / time.Since(start).Seconds()
	return usage, err
}

// sumWrittenBytes returns what the nodes have caused the kernel to write to storage.
func sumWrittenBytes(nodes []localcluster.Node) (total int64, err error) {
	for _, node := range nodes {
		content, err := os.ReadFile(fmt.Sprintf("/proc/%d/io", node.PID))
		if err != nil {
			return 0, err
		}
		match := writtenBytesPattern.FindSubmatch(content)
		if match == nil {
			return 0, fmt.Errorf("/proc/%d/io has no write_bytes", node.PID)
		}
		writtenBytes, _ := strconv.ParseInt(string(match[1]), 10, 64) // The pattern admits only digits.
		total += writtenBytes
	}
	return total, nil
}

// sumFileSizes skips the files that are removed while it runs.
func sumFileSizes(nodes []localcluster.Node) (total int64) {
	for _, node := range nodes {
		_ = filepath.Walk(node.DataDirectory, func(_ string, info fs.FileInfo, err error) error {
			if err == nil {
				total += info.Size()
			}
			return nil
		})
	}
	return total
}
