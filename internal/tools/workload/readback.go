package workload

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/tools/sample"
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

// readBackVerifier reads strongly each key that the run wrote, to find lost writes,
// and each key whose initial state no checksum confirms.
type readBackVerifier struct {
	run *run
	// lastSuccess is a time since the start of the run.
	lastSuccess        atomic.Int64
	unverifiedKeyCount atomic.Int64
}

// runReadBack returns the number of keys that it could not read.
func (r *run) runReadBack() int {
	verifier := &readBackVerifier{run: r}
	verifier.lastSuccess.Store(int64(r.getElapsed()))
	batches := make(chan []sample.KeyIndex)
	var workers sync.WaitGroup
	for worker := range readBackConcurrency {
		workers.Go(func() {
			for keys := range batches {
				verifier.verifyKeys(keys, worker)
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
		if rangeIndex := r.space.findRangeIndex(key); rangeIndex != lastRange {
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
	return int(verifier.unverifiedKeyCount.Load())
}

// verifyKeys tries the regions in turn, starting with regionIndex modulo their number.
func (v *readBackVerifier) verifyKeys(keys []sample.KeyIndex, regionIndex int) {
	for ; v.run.getElapsed()-time.Duration(v.lastSuccess.Load()) < readBackTimeout; regionIndex++ {
		regions := v.run.config.Target.Regions
		err := v.readKeys(keys, regions[regionIndex%len(regions)])
		if err == nil {
			v.lastSuccess.Store(int64(v.run.getElapsed()))
			return
		}
		// Large values of an earlier run can exceed the size limit of a request.
		if half := len(keys) / 2; half > 0 && getErrorCode(err, "") == meta.CodeInvalidArgument {
			v.verifyKeys(keys[:half], regionIndex)
			keys = keys[half:]
			continue
		}
		time.Sleep(readBackRetryDelay)
	}
	v.unverifiedKeyCount.Add(int64(len(keys)))
}

func (v *readBackVerifier) readKeys(keys []sample.KeyIndex, region Region) error {
	done := make(chan error, 1)
	v.run.startStrongRead(region.Driver, keys, true, func(_ *ReadAnswer, err error) { done <- err })
	return <-done
}
