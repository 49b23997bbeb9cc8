package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
	"github.com/tidemark-db/tidemark/internal/tools/sample"
)

// smallDiskVariable names the directory on which a test's second process mounts its disk.
const smallDiskVariable = "TIDEMARK_TEST_SMALL_DISK"

// mountSmallDisk returns a tmpfs of sizeBytes that only the test's processes see. That needs a mount namespace,
// so the first process of the test runs it again in one, and gets an empty string.
func mountSmallDisk(t *testing.T, sizeBytes int) (directory string) {
	t.Helper()
	if directory = os.Getenv(smallDiskVariable); directory != "" {
		if err := syscall.Mount("tmpfs", directory, "tmpfs", 0, fmt.Sprint("size=", sizeBytes)); err != nil {
			testkit.SkipOutsideCI(t, fmt.Sprintf("cannot mount a tmpfs: %v", err))
		}
		return directory
	}
	clustertest.BuildBinary(t) // The second process then builds nothing.
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), smallDiskVariable+"="+t.TempDir())
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	output, err := command.CombinedOutput()
	if _, hasFailed := errors.AsType[*exec.ExitError](err); hasFailed {
		t.Fatalf("%v:\n%s", err, output)
	} else if err != nil || bytes.Contains(output, []byte("--- SKIP")) {
		testkit.SkipOutsideCI(t, fmt.Sprintf("the system permits no mount namespace: %v\n%s", err, output))
	}
	return ""
}

// fillDisk writes to a file in directory until the disk is full.
func fillDisk(t *testing.T, directory string) {
	t.Helper()
	file, err := os.Create(filepath.Join(directory, "filler"))
	testkit.RequireNoError(t, err)
	defer file.Close()
	for block := make([]byte, 64<<10); err == nil; {
		_, err = file.Write(block)
	}
	if !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("the filler's last write returned %v, expected ENOSPC", err)
	}
}

func TestNodeStartsOnAFullDiskAndDeletesFreeIt(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	const diskBytes, rowCount, valueBytes = 256 << 20, 6000, 16 << 10
	disk := mountSmallDisk(t, diskBytes)
	if disk == "" {
		return
	}
	// The log stays off the full disk.
	directory := t.TempDir()
	testkit.RequireNoError(t, os.Symlink(disk, filepath.Join(directory, "node-1")))
	cluster := clustertest.Start(t, localcluster.Config{
		Directory: directory, NodeCount: 1, Sample: localcluster.Sample{KeyCount: rowCount, RangeCount: 10, ValueBytes: valueBytes},
		NodeArguments: []string{"--retention=5s"},
	})
	node, ctx := cluster.ListProcesses()[0], clustertest.NewContext(t)
	connection, err := cluster.Dial(ctx, localcluster.RegionUSEast)
	testkit.RequireNoError(t, err)
	defer connection.Close()
	put := func() error {
		_, err := connection.Put(ctx, []byte("new"), make([]byte, valueBytes), client.WriteOptions{})
		return err
	}

	fillDisk(t, disk)
	clustertest.WaitUntil(t, func() error {
		if err := put(); !errors.Is(err, client.ErrOverloaded) {
			return fmt.Errorf("a put on a full disk returned %v, expected overloaded", err) //nolint:errorlint // err may be nil.
		}
		return nil
	})
	testkit.RequireNoError(t, errors.Join(node.Kill(), node.Restart(), cluster.WaitUntilServing(ctx)))

	deletes := make([]client.Write, rowCount)
	for index := range deletes {
		deletes[index] = client.Write{Key: sample.Shipments.AppendKey(nil, sample.KeyIndex(index)), IsDelete: true}
		item, err := connection.Get(ctx, deletes[index].Key, client.ReadOptions{})
		testkit.RequireNoError(t, err)
		if _, isIntact := sample.ParseValue(deletes[index].Key, item.Value); !isIntact {
			t.Fatalf("key %q has a damaged value of %d bytes", deletes[index].Key, len(item.Value))
		}
	}
	results, err := connection.WriteBatch(ctx, deletes)
	testkit.RequireNoError(t, err)
	for _, result := range results {
		testkit.RequireNoError(t, result.Err)
	}

	// No write follows the deletes until their space is free.
	clustertest.WaitUntil(t, func() error {
		var usage syscall.Statfs_t
		testkit.RequireNoError(t, syscall.Statfs(disk, &usage))
		if freeBytes := int64(usage.Bavail) * usage.Bsize; freeBytes < rowCount*valueBytes {
			return fmt.Errorf("%d bytes are free after the deletion of %d", freeBytes, rowCount*valueBytes)
		}
		return nil
	})
	clustertest.WaitUntil(t, put)
}

func TestSIGTERMEndsAStartThatWaitsForSpaceWithStatus0(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	disk := mountSmallDisk(t, 256<<20)
	if disk == "" {
		return
	}
	directory := t.TempDir()
	testkit.RequireNoError(t, os.Symlink(disk, filepath.Join(directory, "node-1")))
	node := clustertest.Start(t, localcluster.Config{Directory: directory, NodeCount: 1}).ListProcesses()[0]
	testkit.RequireNoError(t, errors.Join(node.Kill(), os.RemoveAll(filepath.Join(disk, "ballast"))))
	fillDisk(t, disk)
	testkit.RequireNoError(t, node.Restart())
	testkit.WaitUntil(t, clustertest.Timeout, "the node waits for space", func() bool { return strings.Contains(node.ReadLogTail(20), "the disk is full; waiting for space") })
	if err := node.Stop(clustertest.NewContext(t)); err != nil {
		t.Errorf("the node exited with %v; its log ends:\n%s", err, node.ReadLogTail(10))
	}
}
