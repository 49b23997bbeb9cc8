package dataservice

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidemark-db/tidemark/internal/base/blockio"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

const storedBlockCount, storedBlockBytes = 64, 4096

// fileStore caches nothing. A key is the number of a block of its file, whose first bytes are the value.
// The read of a key beyond the file fails, unless it may wait.
type fileStore struct {
	constantStore
	content    []byte
	descriptor int
	// waitingCount counts the attempts that may wait, and submittedCount the blocks that the kernel was asked for.
	waitingCount, submittedCount atomic.Int64
	// laterErr, unless nil, refuses each attempt after the first, as after a split or a collection.
	laterErr *meta.Error
}

func newFileStore(t *testing.T) *fileStore {
	t.Helper()
	s, path := &fileStore{content: make([]byte, 2*storedBlockCount*storedBlockBytes)}, filepath.Join(t.TempDir(), "table")
	_, _ = rand.NewChaCha8([32]byte{}).Read(s.content)
	testkit.RequireNoError(t, os.WriteFile(path, s.content[:storedBlockCount*storedBlockBytes], 0o600))
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_DIOALIGN, &status) != nil || status.Mask&unix.STATX_DIOALIGN == 0 {
		t.Skip("the temporary directory has no direct I/O")
	}
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECT, 0)
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	testkit.RequireNoError(t, file.Sync())
	s.descriptor = int(file.Fd())
	return s
}

func (s *fileStore) TryLockDescriptor() (int, bool) {
	s.submittedCount.Add(1)
	return s.descriptor, true
}

// expectOnlyFailedLoadsWait follows the last reply. The kernel fails a load while other processes fill the disk's request queue.
func (s *fileStore) expectOnlyFailedLoadsWait(t *testing.T, service *Service) {
	t.Helper()
	loadedCount, submittedCount := int64(service.diskQueue.GetLoadedCount()), s.submittedCount.Load()
	if waitingCount := s.waitingCount.Load(); loadedCount == 0 || waitingCount > submittedCount-loadedCount {
		t.Errorf("%d attempts have waited, and %d of %d blocks were loaded; expected a wait only after a failed load", waitingCount, loadedCount, submittedCount)
	}
}

func (s *fileStore) UnlockDescriptor()                             {}
func (s *fileStore) ReadPoints([]meta.PointRead, meta.PointWriter) {}

func (s *fileStore) getValue(key []byte) (value []byte, offset uint64) {
	index, _ := strconv.Atoi(string(key))
	return s.content[index*storedBlockBytes:][:100], uint64(index * storedBlockBytes)
}

func (s *fileStore) Read(read *meta.Read, rows meta.RowWriter) (result meta.ReadResult, requestErr *meta.Error) {
	if read.IsCacheOnly && read.Blocks == nil {
		return result, meta.ErrNotCached
	}
	if read.IsCacheOnly == read.Blocks.MayWait() {
		return result, meta.NewError(meta.CodeInvalidArgument, "IsCacheOnly contradicts Blocks")
	}
	if s.laterErr != nil && (!read.IsCacheOnly || !read.Blocks.IsFirstAttempt()) {
		return result, s.laterErr
	}
	keys := read.Keys
	if read.IsScan {
		keys = [][]byte{read.Span.Start}
	}
	if !read.IsCacheOnly {
		s.waitingCount.Add(1)
	}
	for _, key := range keys {
		value, offset := s.getValue(key)
		if loaded, location, _ := read.Blocks.FindBytes(s, offset, offset+uint64(len(value))); location == blockio.LocationSet {
			value = loaded
		} else if read.IsCacheOnly {
			read.Blocks.RequestBytes(s, offset, offset+uint64(len(value)), storedBlockBytes)
			requestErr = meta.ErrNotCached
		}
		rows.WriteRow(key, value, 1, 0)
	}
	return meta.ReadResult{Timestamp: 1}, requestErr
}

// sendRandomReads sends count gets and scans of the first blockCount blocks, and returns the expected reply by call.
func (s *fileStore) sendRandomReads(c *testClient, random *rand.Rand, count, blockCount int) map[dataprotocol.CallID][]byte {
	var frames []byte
	expected := map[dataprotocol.CallID][]byte{}
	for callID := dataprotocol.CallID(1); len(expected) < count; callID++ {
		request, reply := dataprotocol.ReadRequest{Read: meta.Read{RangeID: 1, Mode: meta.ReadExact}}, dataprotocol.BeginRows(nil, callID)
		for range 1 + random.IntN(2)*random.IntN(4) {
			key := fmt.Append(nil, random.IntN(blockCount))
			value, _ := s.getValue(key)
			request.Keys, reply = append(request.Keys, key), dataprotocol.AppendRow(reply, key, value, 1, 0)
		}
		if len(request.Keys) == 1 && random.IntN(4) == 0 {
			request.Read = meta.Read{RangeID: 1, Mode: meta.ReadExact, IsScan: true, RowLimit: 1, Span: meta.Span{Start: request.Keys[0]}}
		}
		frames = request.AppendTo(frames, callID)
		expected[callID] = dataprotocol.EndRows(reply, 0, meta.ReadResult{Timestamp: 1}, nil)[dataprotocol.HeaderBytes:]
	}
	c.sendFrames(frames)
	return expected
}

// steppingClock moves only when the test moves it.
type steppingClock struct {
	hlc.ClusterSource
	now atomic.Int64
}

func (c *steppingClock) ReadMonotonic() hlc.Instant { return hlc.Instant(c.now.Load()) }

// connectPolled returns a client whose connection a loop serves, if isPolled is true.
func connectPolled(t *testing.T, store Store, isPolled bool) (*Service, *testClient) {
	t.Helper()
	service := newTestService(store, 0)
	service.config.Time, service.loops.IsForced = &steppingClock{ClusterSource: service.config.Time}, isPolled
	t.Cleanup(func() {
		service.Close()
		testkit.WaitUntil(t, testTimeout, "all memory is released", func() bool { return service.memory.GetUsedBytes() == 0 })
	})
	c := connectClient(t, dialTCP(t, service, authorizeWriter))
	if isPolled {
		waitUntilPolled(t, service, c)
	}
	return service, c
}

// waitUntilPolled pings until loops serve exactly clients. A loop also ends when a busy machine has stalled it.
func waitUntilPolled(t *testing.T, service *Service, clients ...*testClient) {
	t.Helper()
	testkit.WaitUntil(t, testTimeout, "the connections are polled", func() bool {
		for _, c := range clients {
			c.sendFrames(dataprotocol.AppendSignal(nil, dataprotocol.KindPing))
			c.expectFrame(dataprotocol.KindPong)
		}
		return service.loops.GetMemberCount() == len(clients)
	})
}

func (c *testClient) expectReplies(expected map[dataprotocol.CallID][]byte) {
	c.tb.Helper()
	for len(expected) > 0 {
		frame := c.expectFrame(dataprotocol.KindRows)
		if !bytes.Equal(frame.Body, expected[frame.CallID]) {
			c.tb.Fatalf("call %d has the reply %x, expected %x", frame.CallID, frame.Body, expected[frame.CallID])
		}
		delete(expected, frame.CallID)
	}
}

func TestMissesAreAnsweredWithAndWithoutPolling(t *testing.T) {
	for name, test := range map[string]struct {
		batchLength, blockCount int
		isPolled, expectsWaits  bool
	}{
		"lone caller":         {1, storedBlockCount, false, false},
		"batches":             {20, storedBlockCount, false, false},
		"polled batches":      {20, storedBlockCount, true, false},
		"failed reads":        {20, 2 * storedBlockCount, false, true},
		"failed polled reads": {20, 2 * storedBlockCount, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			store, random := newFileStore(t), rand.New(rand.NewPCG(1, 1))
			service, c := connectPolled(t, store, test.isPolled)
			for range 20 {
				service.config.Time.(*steppingClock).now.Add(int64(minIdleDuration))
				c.expectReplies(store.sendRandomReads(c, random, test.batchLength, test.blockCount))
			}
			if store.expectOnlyFailedLoadsWait(t, service); test.expectsWaits && store.waitingCount.Load() == 0 {
				t.Error("no attempt has waited, expected one for each read beyond the file")
			}
		})
	}
}

func TestMissesBeyondTheDiskQueueWaitForItWithoutThreads(t *testing.T) {
	const readCount = 2000
	for _, isPolled := range []bool{false, true} {
		store := newFileStore(t)
		service, c := connectPolled(t, store, isPolled)
		c.expectReplies(store.sendRandomReads(c, rand.New(rand.NewPCG(1, 1)), readCount, storedBlockCount))
		store.expectOnlyFailedLoadsWait(t, service)
	}
}

func TestReadWhoseReplicaChangesDuringItsLoadIsRefused(t *testing.T) {
	for _, isPolled := range []bool{false, true} {
		for _, code := range []meta.Code{meta.CodeRangeMismatch, meta.CodeNoLocalReplica, meta.CodeHistoryCollected} {
			store := newFileStore(t)
			store.laterErr = meta.NewError(code, "the view has changed")
			_, c := connectPolled(t, store, isPolled)
			for range store.sendRandomReads(c, rand.New(rand.NewPCG(1, 1)), 20, storedBlockCount) {
				c.expectError(code)
			}
		}
	}
}

func TestDisconnectionDuringLoadsReleasesTheirMemory(t *testing.T) {
	for _, isPolled := range []bool{false, true} {
		store := newFileStore(t)
		service, c := connectPolled(t, store, isPolled)
		store.sendRandomReads(c, rand.New(rand.NewPCG(1, 1)), 200, storedBlockCount)
		_ = c.stream.Close()
		testkit.WaitUntil(t, testTimeout, "a block is loaded", func() bool { return service.diskQueue.GetLoadedCount() > 0 })
	}
}
