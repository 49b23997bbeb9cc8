package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
)

// readMemoryKiB returns a field of the status of a process, such as VmRSS.
func readMemoryKiB(t *testing.T, pid int, field string) (sizeKiB int) {
	t.Helper()
	_, text, _ := strings.Cut(readFile(t, "/proc", fmt.Sprint(pid), "status"), field+":")
	_, err := fmt.Sscan(text, &sizeKiB)
	testkit.RequireNoError(t, err)
	return sizeKiB
}

// The limit is a mock in the test's own mount namespace, so nothing enforces it.
func TestWriteBuffersFollowALoweredMemoryLimit(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	const cgroupDirectory, limitBytes, valueBytes, batchRowCount, batchCount = "/sys/fs/cgroup", 200 << 20, 16 << 10, 64, 400
	if mountSmallDisk(t, 1<<20) == "" {
		return
	}
	testkit.RequireNoError(t, syscall.Mount("tmpfs", cgroupDirectory, "tmpfs", 0, ""))
	testkit.RequireNoError(t, os.Mkdir(filepath.Join(cgroupDirectory, "memory"), 0o700))
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1, MemoryBytes: 8 << 30})
	node, ctx := cluster.ListProcesses()[0], clustertest.NewContext(t)
	for _, name := range []string{"memory.max", "memory/memory.limit_in_bytes"} {
		testkit.RequireNoError(t, os.WriteFile(filepath.Join(cgroupDirectory, name), fmt.Append(nil, limitBytes), 0o600))
	}
	clustertest.WaitUntil(t, func() error {
		if log := node.ReadLogTail(100); !strings.Contains(log, "adapting --memory") {
			return fmt.Errorf("the node has not logged the limit:\n%s", log)
		}
		return nil
	})
	connection, err := cluster.Dial(ctx, localcluster.RegionUSEast)
	testkit.RequireNoError(t, err)
	defer connection.Close()

	writes, value := make([]client.Write, batchRowCount), make([]byte, valueBytes)
	for batch := range batchCount {
		for index := range writes {
			writes[index] = client.Write{Key: fmt.Appendf(nil, "%d/%d", index, batch), Value: value}
		}
		_, err := connection.WriteBatch(ctx, writes) // A write that is refused only adds no memory.
		testkit.RequireNoError(t, err)
		if residentBytes := readMemoryKiB(t, node.GetNode().PID, "RssAnon") << 10; residentBytes > limitBytes {
			t.Fatalf("the node uses %d bytes after %d batches, and its limit is %d", residentBytes, batch+1, limitBytes)
		}
	}
}
