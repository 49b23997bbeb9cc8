package diskspace

import (
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

const ballastBytes = 1000

// smallDisk has freeBytes for all files. Only the ballast is ever removed.
type smallDisk struct {
	vfs.FS
	freeBytes atomic.Int64
}

type smallDiskFile struct {
	vfs.File
	disk *smallDisk
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(d.freeBytes.Load())}, nil
}

func (d *smallDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	created, err := d.FS.Create(name, category)
	return smallDiskFile{created, d}, err
}

func (d *smallDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	opened, err := d.FS.OpenReadWrite(name, category)
	return smallDiskFile{opened, d}, err
}

func (d *smallDisk) Remove(name string) error {
	err := d.FS.Remove(name)
	if err == nil {
		d.freeBytes.Add(ballastBytes)
	}
	return err
}

func (f smallDiskFile) Preallocate(_, length int64) error {
	f.disk.freeBytes.Add(-length)
	return nil
}

func (f smallDiskFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data[:min(int64(len(data)), f.disk.freeBytes.Load())])
	if f.disk.freeBytes.Add(-int64(count)); err == nil && count < len(data) {
		err = syscall.ENOSPC
	}
	return count, err
}

// createFile returns a new file on a disk that has its ballast and freeBytes more.
func createFile(t *testing.T, category vfs.DiskWriteCategory, freeBytes int64) (*FS, *smallDisk, vfs.File) {
	t.Helper()
	disk := &smallDisk{FS: vfs.NewMem()}
	disk.freeBytes.Store(restoreFactor * ballastBytes)
	fs := Wrap(disk, Config{BallastPath: "ballast", BallastBytes: ballastBytes, Logger: slog.New(slog.DiscardHandler)})
	testkit.RequireNoError(t, fs.RestoreBallast())
	created, err := fs.Create("file", category)
	testkit.RequireNoError(t, err)
	disk.freeBytes.Store(freeBytes)
	return fs, disk, created
}

func TestRequiredWriteUsesTheBallastAndThenWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs, disk, log := createFile(t, vfs.WriteCategoryUnspecified, 10)
		_, err := log.Write(make([]byte, ballastBytes))
		testkit.RequireNoError(t, err)

		time.AfterFunc(time.Minute, func() { disk.freeBytes.Add(ballastBytes) })
		_, err = log.Write(make([]byte, ballastBytes))
		testkit.RequireNoError(t, err)
		if info, _ := log.Stat(); info.Size() != 2*ballastBytes {
			t.Errorf("the file has %d bytes, expected %d", info.Size(), 2*ballastBytes)
		}

		time.AfterFunc(time.Minute, fs.StopWaiting)
		if _, err = log.Write(make([]byte, ballastBytes)); !IsNoSpace(err) {
			t.Errorf("a write after StopWaiting returned %v, expected ENOSPC", err)
		}
		disk.freeBytes.Store(restoreFactor * ballastBytes)
		if testkit.RequireNoError(t, fs.RestoreBallast()); !fs.releaseBallast() {
			t.Error("the ballast was not restored")
		}
	})
}

func TestOptionalWritesLeaveSpaceForRequiredOnes(t *testing.T) {
	for category, expectedBytes := range map[vfs.DiskWriteCategory]int64{CategoryOptional: 2750, CategoryCompaction: 1500} {
		_, _, table := createFile(t, category, 2*ballastBytes)
		var err error
		for err == nil {
			_, err = table.Write(make([]byte, 10))
		}
		if info, _ := table.Stat(); !IsNoSpace(err) || info.Size() != expectedBytes {
			t.Errorf("category %q ended with %v after %d bytes, expected ENOSPC after %d", category, err, info.Size(), expectedBytes)
		}
	}
}

func TestWriteToAReusedFileUsesTheBallast(t *testing.T) {
	fs, _, former := createFile(t, vfs.WriteCategoryUnspecified, 0)
	testkit.RequireNoError(t, former.Close())
	reused, err := fs.ReuseForWrite("file", "reused", vfs.WriteCategoryUnspecified)
	testkit.RequireNoError(t, err)
	_, err = reused.Write(make([]byte, ballastBytes))
	testkit.RequireNoError(t, err)
}
