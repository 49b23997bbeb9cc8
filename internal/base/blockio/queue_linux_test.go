package blockio

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

const (
	sectorBytes, fileBytes = 4096, 1<<20 + 100
	// testTimeout only ends a test that hangs.
	testTimeout = 30 * time.Second
)

type testFile struct {
	content    []byte
	descriptor int
	lockCount  atomic.Int32
	isClosed   bool
}

func (f *testFile) TryLockDescriptor() (int, bool) {
	if !f.isClosed {
		f.lockCount.Add(1)
	}
	return f.descriptor, !f.isClosed
}

func (f *testFile) UnlockDescriptor() { f.lockCount.Add(-1) }

func createFile(t *testing.T, seed byte) *testFile {
	t.Helper()
	f, path := &testFile{content: make([]byte, fileBytes)}, filepath.Join(t.TempDir(), "table")
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(f.content)
	testkit.RequireNoError(t, os.WriteFile(path, f.content, 0o600))
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_DIOALIGN, &status) != nil || status.Mask&unix.STATX_DIOALIGN == 0 {
		t.Skip("the temporary directory has no direct I/O")
	}
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECT, 0)
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, file.Sync())
	f.descriptor = int(file.Fd())
	t.Cleanup(func() {
		testkit.WaitUntil(t, testTimeout, "the descriptor is unlocked", func() bool { return f.lockCount.Load() == 0 })
		testkit.RequireNoError(t, file.Close())
	})
	return f
}

type channelWaiter chan struct{}

func (w channelWaiter) FinishLoad() { w <- struct{}{} }

// loadSet returns false if queue refuses set.
func loadSet(queue *Queue, set *Set, isUrgent bool) bool {
	waiter := make(channelWaiter, 1)
	if !queue.Add(set, waiter, isUrgent) {
		return false
	}
	for queue.Submit(); !isUrgent && len(waiter) == 0; time.Sleep(minSubmitInterval / 4) {
		queue.TakeCompletions()
		queue.Submit()
	}
	<-waiter
	return true
}

// waitingDevice submits without RWF_NOWAIT, with which a read fails whenever other processes fill the disk's request queue.
type waitingDevice struct{ *kernelDevice }

func openWaitingDevice() (device, error) {
	opened, err := openKernelDevice()
	if err != nil {
		return nil, err
	}
	return waitingDevice{opened.(*kernelDevice)}, nil
}

func (d waitingDevice) submitReads() []int {
	for _, request := range d.batch {
		request.Flags &^= unix.RWF_NOWAIT
	}
	return d.kernelDevice.submitReads()
}

func newQueue(t *testing.T) *Queue {
	t.Helper()
	queue := &Queue{openDevice: openWaitingDevice}
	t.Cleanup(func() {
		if queue.Close(); queue.usedBytes.Load() != 0 || queue.pendingCount.Load() != 0 {
			t.Errorf("the queue keeps %d bytes and %d reads", queue.usedBytes.Load(), queue.pendingCount.Load())
		}
	})
	return queue
}

func TestConcurrentSetsGetTheBytesOfTheirFiles(t *testing.T) {
	files, queue := []*testFile{createFile(t, 1), createFile(t, 2)}, newQueue(t)
	var readers sync.WaitGroup
	for seed := range uint64(8) {
		readers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 50 {
				checkRandomSet(t, random, queue, files)
			}
		})
	}
	readers.Wait()
	if count := queue.GetLoadedCount(); count < 8*50 {
		t.Errorf("%d blocks were loaded, expected at least one for each set", count)
	}
}

func checkRandomSet(t *testing.T, random *rand.Rand, queue *Queue, files []*testFile) {
	t.Helper()
	var set Set
	defer set.Release()
	var requested []extent
	for range 1 + random.IntN(8) {
		// Some reads end with the file, within its last sector.
		start := fileBytes - 1 - random.Uint64N(1<<random.IntN(21))
		e := extent{file: files[random.IntN(len(files))], start: start, end: min(start+1+random.Uint64N(20_000), fileBytes)}
		set.RequestBytes(e.file, e.start, e.end, sectorBytes)
		requested = append(requested, e)
	}
	if !loadSet(queue, &set, random.IntN(2) == 0) {
		t.Error("the queue has refused a set")
	}
	for _, e := range requested {
		if loaded, _, _ := set.FindBytes(e.file, e.start, e.end); !bytes.Equal(loaded, e.file.(*testFile).content[e.start:e.end]) {
			t.Errorf("the set has %d other bytes for [%d, %d)", len(loaded), e.start, e.end)
		}
	}
}

func TestFailedReadLeavesItsBytesMissing(t *testing.T) {
	intact, queue := createFile(t, 1), newQueue(t)
	for name, failing := range map[string]extent{
		"short read":         {file: intact, start: fileBytes - 10, end: fileBytes + 1},
		"beyond the end":     {file: intact, start: 2 * fileBytes, end: 2*fileBytes + 1},
		"closed descriptor":  {file: &testFile{isClosed: true}, end: 1},
		"refused submission": {file: &testFile{descriptor: -1}, end: 1},
	} {
		var set Set
		set.RequestBytes(intact, 0, 10, sectorBytes)
		set.RequestBytes(failing.file, failing.start, failing.end, sectorBytes)
		set.RequestBytes(intact, 3*sectorBytes, 4*sectorBytes, sectorBytes)
		if !loadSet(queue, &set, true) {
			t.Fatalf("%s: the queue has refused the set", name)
		}
		if loaded, location, _ := set.FindBytes(failing.file, failing.start, failing.end); location == LocationSet {
			t.Errorf("%s: the set has %d bytes, expected none", name, len(loaded))
		}
		if loaded, _, _ := set.FindBytes(intact, 3*sectorBytes, 4*sectorBytes); !bytes.Equal(loaded, intact.content[3*sectorBytes:4*sectorBytes]) {
			t.Errorf("%s: the read after the failed one has %d other bytes", name, len(loaded))
		}
		if set.RequestBytes(intact, 0, 1, sectorBytes); loadSet(queue, &set, true) {
			t.Errorf("%s: the queue takes the set again", name)
		}
		set.Release()
	}
}

// gatedDevice handles no signal until gate is closed.
type gatedDevice struct {
	device
	gate <-chan struct{}
}

func (d gatedDevice) waitForSignals(handle func()) {
	<-d.gate
	d.device.waitForSignals(handle)
}

func TestQueueBoundsTheLoadsOfASetAndItsPendingBlocks(t *testing.T) {
	file, queue := createFile(t, 1), newQueue(t)
	var set Set
	for count := range maxLoadCount + 1 {
		if loadSet(queue, &set, true) {
			t.Fatal("the queue takes a set without a new request")
		}
		if set.RequestBytes(file, 0, 1, sectorBytes); loadSet(queue, &set, true) != (count < maxLoadCount) {
			t.Fatalf("load %d was not treated as under a limit of %d", count+1, maxLoadCount)
		}
	}
	set.Release()

	// The handler of signals can run at any time, and would submit the sets below while they are added.
	queue = newQueue(t)
	allAdded := make(chan struct{})
	queue.openDevice = func() (device, error) {
		opened, err := openWaitingDevice()
		return gatedDevice{opened, allAdded}, err
	}
	// The first set is one block short, so the last that is taken exceeds maxPendingCount.
	const takenCount = maxPendingCount/maxSetExtentCount + 1
	sets, waiter := make([]Set, takenCount+1), make(channelWaiter, takenCount+1)
	for index := range sets {
		for range min(maxSetExtentCount-1+index, 2*maxSetExtentCount) {
			sets[index].RequestBytes(file, 0, 1, sectorBytes)
		}
		if isAdded := queue.Add(&sets[index], waiter, true); isAdded != (index < takenCount) {
			t.Fatalf("Add of set %d returns %t", index, isAdded)
		}
	}
	close(allAdded)
	// A closed queue finishes what it has.
	queue.Close()
	queue.Submit()
	for range takenCount {
		<-waiter
	}
	if queue.Add(&sets[takenCount], waiter, true) {
		t.Error("a closed queue takes a set")
	}
	for index := range sets {
		sets[index].Release()
	}
}

func TestUrgentSetIsLoadedBehindSetsThatNobodyPolls(t *testing.T) {
	file, queue := createFile(t, 1), newQueue(t)
	var polled, urgent Set
	for range maxSubmittedCount {
		polled.RequestBytes(file, 0, 1, sectorBytes)
	}
	waiter := make(channelWaiter, 1)
	queue.Add(&polled, waiter, false)
	queue.Submit()
	if urgent.RequestBytes(file, 0, 1, sectorBytes); !loadSet(queue, &urgent, true) {
		t.Error("the queue has refused the urgent set")
	}
	for len(waiter) == 0 {
		queue.TakeCompletions()
	}
	polled.Release()
	urgent.Release()
}

func TestCallerWaitsForASlotBehindSetsThatNobodyPolls(t *testing.T) {
	file, queue := createFile(t, 1), newQueue(t)
	sets := make([]Set, maxPendingCount/maxSetExtentCount+1)
	waiter := make(channelWaiter, len(sets))
	for index := range sets {
		for range maxSetExtentCount {
			sets[index].RequestBytes(file, 0, 1, sectorBytes)
		}
		if !queue.AddWhenPossible(&sets[index], waiter, false) {
			t.Fatalf("the queue has refused set %d", index)
		}
	}
	if queue.GetLoadedCount() == 0 {
		t.Errorf("the queue has taken %d sets before it has loaded a block", len(sets))
	}
	for len(waiter) < len(sets) {
		queue.continueLoads()
	}
	for index := range sets {
		sets[index].Release()
	}
}

// hungDevice completes no read.
type hungDevice struct {
	device
	preparedCount int
}

func (d *hungDevice) tryPrepareRead(int, *extent) bool { d.preparedCount++; return true }
func (*hungDevice) submitReads() []int                 { return nil }
func (*hungDevice) waitForSignals(func())              {}

func TestHungDeviceGetsABoundedQueueWhichThenRefusesSets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hung := &hungDevice{}
		queue := &Queue{openDevice: func() (device, error) { return hung, nil }}
		addedCount := 0
		for ; queue.HasCapacity(); time.Sleep(maxQueueDelay / 10) {
			set := new(Set)
			if set.RequestBytes(&testFile{}, 0, 1, sectorBytes); queue.Add(set, nil, false) {
				addedCount++
			}
			queue.Submit()
		}
		if hung.preparedCount != maxSubmittedCount || addedCount != maxSubmittedCount+11 {
			t.Errorf("the device has %d of %d reads, expected %d, and 11 more in the queue", hung.preparedCount, addedCount, maxSubmittedCount)
		}
	})
}

func TestPrefetchedSetIsOnlyPolled(t *testing.T) {
	file, queue := &testFile{}, newQueue(t)
	var set Set
	defer set.Release()
	if set.RecordPrefetch(file, 10, 20); loadSet(queue, &set, true) || !loadSet(queue, &set, false) {
		t.Error("the queue takes a prefetched set as urgent, or refuses to poll it")
	}
	if _, location, _ := set.FindBytes(file, 10, 20); location != LocationPageCache {
		t.Errorf("the location is %d, expected %d", location, LocationPageCache)
	}
}

func TestQueueWithoutADeviceRefusesAllSets(t *testing.T) {
	queue := &Queue{openDevice: func() (device, error) { return nil, errors.ErrUnsupported }}
	var set Set
	if set.RequestBytes(&testFile{}, 0, 1, sectorBytes); loadSet(queue, &set, true) || queue.HasCapacity() {
		t.Error("the queue takes a set, or reports capacity")
	}
}

// steppedDevice completes one read for each increment of allowedCount.
type steppedDevice struct {
	hungDevice
	slots        []int
	allowedCount int
}

func (d *steppedDevice) tryPrepareRead(slot int, _ *extent) bool {
	d.slots = append(d.slots, slot)
	return true
}

func (d *steppedDevice) takeResults(report func(slot, sizeBytes int)) {
	for ; d.allowedCount > 0; d.allowedCount, d.slots = d.allowedCount-1, d.slots[1:] {
		report(d.slots[0], sectorBytes)
	}
}

func TestWaitingSetsGetFreedSlotsInOrderUntilTheQueueCloses(t *testing.T) {
	const waitingCount, freedCount = 20, 10
	synctest.Test(t, func(t *testing.T) {
		stepped, waiter := &steppedDevice{}, make(channelWaiter, freedCount)
		queue := &Queue{openDevice: func() (device, error) { return stepped, nil }}
		newSet := func() *Set {
			set := new(Set)
			set.RequestBytes(&testFile{}, 0, 1, sectorBytes)
			return set
		}
		for queue.Add(newSet(), waiter, false) {
			queue.Submit()
		}
		addedIndexes := make(chan int, waitingCount)
		for index := range waitingCount {
			go func() {
				if queue.AddWhenPossible(newSet(), waiter, false) {
					addedIndexes <- index
				}
			}()
			synctest.Wait()
		}
		for expected := range freedCount {
			stepped.allowedCount++
			if queue.TakeCompletions(); queue.Add(newSet(), waiter, false) {
				t.Errorf("Add has taken the slot of waiting set %d", expected)
				break
			}
			if index := <-addedIndexes; index != expected {
				t.Errorf("waiting set %d is added, expected %d", index, expected)
			}
		}
		queue.Close()
		if synctest.Wait(); len(addedIndexes) > 0 {
			t.Errorf("%d sets are added without a slot", len(addedIndexes))
		}
	})
}
