package main

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"time"

	"github.com/tidemark-db/tidemark/benchmarks/internal/timeline"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
)

// The stacks of a CPU profile that belong to system calls on sockets, and on files.
const (
	socketFunctions = `^net\.\(\*(conn|netFD|rawConn)\)|^runtime\.netpoll$`
	fileFunctions   = `^os\.\(\*(File|rawConn)\)|^syscall\.(Fdatasync|Fsync|Pread|Pwrite|Fallocate)$|unix\.(Fdatasync|Pread|Pwrite|Fallocate|SyncFileRange)|pebbleengine\.readBuffered$`
)

var sharePattern = regexp.MustCompile(`Showing nodes accounting for \S+, ([0-9.]+)% of`)

// recordCPUProfiles saves consecutive profiles of one second each until ctx ends, with the times at which they began.
func recordCPUProfiles(ctx context.Context, process *localcluster.Process, directory string, start time.Time) (paths []timeline.Sample[string]) {
	for retry.SleepFor(ctx, time.Millisecond) == nil {
		elapsed := time.Since(start)
		path := filepath.Join(directory, fmt.Sprintf("%d.pprof", time.Now().UnixNano()))
		// A node that is still starting does not answer.
		if profile, err := process.CallHTTP(ctx, http.MethodGet, "/debug/pprof/profile?seconds=1", nil); err == nil && os.WriteFile(path, profile, 0o644) == nil {
			paths = append(paths, timeline.Sample[string]{Elapsed: elapsed, Value: path})
		}
	}
	return paths
}

// getCPUShare returns the percentage of the samples whose stacks match functions, in the profiles that began before end.
func getCPUShare(ctx context.Context, profiles []timeline.Sample[string], end time.Duration, functions string) (string, error) {
	arguments := []string{"tool", "pprof", "-top", "-nodefraction=0", "-symbolize=none", "-focus=" + functions}
	for _, profile := range profiles {
		if profile.Elapsed < end {
			arguments = append(arguments, profile.Value)
		}
	}
	output, err := exec.CommandContext(ctx, "go", arguments...).CombinedOutput()
	match := sharePattern.FindSubmatch(output)
	if match == nil {
		return "", fmt.Errorf("go tool pprof printed no share: %w\n%.1000s", err, output)
	}
	return string(match[1]), nil
}
