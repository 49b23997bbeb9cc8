package workload

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/meta"
	"github.com/tidemark-db/tidemark/internal/sample"
)

const (
	readBackConcurrency = 512
	maxReadBackKeys     = 128
	maxReadBackRanges   = 4
	maxReadBackBytes    = 1 << 20
	// readBackTimeout is the time without any successful read after which the read-back fails.
	readBackTimeout    = 20 * time.Second
	readBackRetryDelay = 200 * time.Millisecond
)

// readBack reads strongly each key that the run wrote, to find lost writes,
// and each key whose initial state no checksum confirms.
type readBack struct {
	run *run
	// lastSuccess is a time since the start of the run.
	lastSuccess        atomic.Int64
	unverifiedKeyCount atomic.Int64
}

// runReadBack returns the number of keys that it could not read.
func (r *run) runReadBack() int {
	back := &readBack{run: r}
	back.lastSuccess.Store(int64(r.getElapsed()))
	batches := make(chan []sample.KeyIndex)
	var workers sync.WaitGroup
	for worker := range readBackConcurrency {
		workers.Go(func() {
			for keys := range batches {
				back.verifyKeys(keys, worker)
			}
		})
	}

	maxKeyCount := maxReadBackKeys
	for _, write := range r.spec.Writes {
		maxKeyCount = min(maxKeyCount, maxReadBackBytes/write.ValueBytes.Max)
	}
	var batch []sample.KeyIndex
	rangeCount, lastRange := 0, -1
	for key := range r.readBackKeys.iterateKeys {
		if rangeIndex := findInterval(r.space.rangeStarts, key); rangeIndex != lastRange {
			rangeCount, lastRange = rangeCount+1, rangeIndex
		}
		if len(batch) == maxKeyCount || rangeCount > maxReadBackRanges {
			batches <- batch
			batch, rangeCount = nil, 1
		}
		batch = append(batch, key)
	}
	if len(batch) > 0 {
		batches <- batch
	}
	close(batches)
	workers.Wait()
	return int(back.unverifiedKeyCount.Load())
}

// verifyKeys tries the regions in turn, starting with regionIndex modulo their number.
func (b *readBack) verifyKeys(keys []sample.KeyIndex, regionIndex int) {
	for ; b.run.getElapsed()-time.Duration(b.lastSuccess.Load()) < readBackTimeout; regionIndex++ {
		regions := b.run.config.Target.Regions
		err := b.readKeys(keys, regions[regionIndex%len(regions)])
		if err == nil {
			b.lastSuccess.Store(int64(b.run.getElapsed()))
			return
		}
		// Large values of an earlier run can exceed the size limit of a request.
		if half := len(keys) / 2; half > 0 && getErrorCode(err, "") == meta.CodeInvalidArgument {
			b.verifyKeys(keys[:half], regionIndex)
			keys = keys[half:]
			continue
		}
		time.Sleep(readBackRetryDelay)
	}
	b.unverifiedKeyCount.Add(int64(len(keys)))
}

func (b *readBack) readKeys(keys []sample.KeyIndex, region Region) error {
	done := make(chan error, 1)
	b.run.startStrongRead(region.Driver, keys, true, func(_ *ReadAnswer, err error) { done <- err })
	return <-done
}
