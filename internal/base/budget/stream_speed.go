package budget

import (
	"context"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/retry"
)

const (
	// slowHoldDuration is how long a batch must be held to make its stream slow.
	slowHoldDuration = time.Second
	// probeBatchCount full batches exceed the socket buffers and the flow control window of a consumer.
	probeBatchCount = 16
	// backlogPollInterval is the period at which a stream without memory checks whether its socket has drained.
	backlogPollInterval = 10 * time.Millisecond
)

// streamSpeed classifies a stream as slow or fast. It is safe for concurrent use.
//
// One short hold does not show that a slow stream has become fast: its consumer has drained the socket buffers while it waited.
// Such a hold starts a probe, in which the stream sends as a fast one but keeps its part of snapshotMemory, which bounds the concurrent probes.
// A probe ends with a slow hold, after probeBatchCount batches, or once the stream is idle.
//
// A stream is unverified until it has sent probeBatchCount batches as a fast one, since its start or since it was last slow.
// The backlog of its socket shows that it is slow before a batch blocks.
type streamSpeed struct {
	snapshotMemory *Semaphore
	// getUnsentBytes is that of the Consumer.
	getUnsentBytes func() int64

	mutex  sync.Mutex
	isSlow bool
	// shortHoldCount counts the batches that were sent as fast ones since the stream was last slow, up to probeBatchCount.
	shortHoldCount int
	// fastBatchCount counts the batches that hold memory or wait for it as those of a fast stream.
	// A slow batch must not extend a probe, because it can wait for probeBytes.
	fastBatchCount int
	// probeBytes is the part of snapshotMemory that the probe keeps, or zero without a probe.
	probeBytes          int64
	remainingBatchCount int
	idleTimer           *time.Timer
}

func (s *streamSpeed) isSlowOrProbing() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isSlow || s.probeBytes > 0
}

func (s *streamSpeed) isVerified() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.shortHoldCount == probeBatchCount
}

// hasUnverifiedBacklog reports whether the stream counts as fast without a probe, is unverified, and has a backlog in its socket.
func (s *streamSpeed) hasUnverifiedBacklog() bool {
	return s.getUnsentBytes != nil && !s.isSlowOrProbing() && !s.isVerified() && s.getUnsentBytes() > maxUnreservedStreamBytes
}

// waitForBacklog returns once hasUnverifiedBacklog is false or ctx has ended. After slowHoldDuration it makes the stream slow.
func (s *streamSpeed) waitForBacklog(ctx context.Context) {
	for remainingCount := slowHoldDuration / backlogPollInterval; s.hasUnverifiedBacklog(); remainingCount-- {
		if remainingCount == 0 {
			s.mutex.Lock()
			s.markSlowLocked()
			s.mutex.Unlock()
			return
		}
		if retry.SleepFor(ctx, backlogPollInterval) != nil {
			return
		}
	}
}

func (s *streamSpeed) markSlowLocked() {
	s.isSlow, s.shortHoldCount = true, 0
	s.endProbeLocked()
}

// beginBatch returns whether the batch must be charged to snapshotMemory. Each call needs one of cancelBatch or finishBatch.
func (s *streamSpeed) beginBatch(hasBacklog bool) (isSlow bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isSlow = s.isSlow || hasBacklog; !isSlow {
		s.fastBatchCount++
	}
	return isSlow
}

// cancelBatch ends a batch that has got no memory. isSlow is the result of its beginBatch.
func (s *streamSpeed) cancelBatch(isSlow bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !isSlow {
		s.fastBatchCount--
	}
}

// finishBatch ends a batch, and releases its snapshotBytes, at once or at the end of the probe that it starts.
func (s *streamSpeed) finishBatch(isSlow bool, snapshotBytes int64, holdDuration time.Duration) {
	s.cancelBatch(isSlow)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !isSlow && !s.isSlow && s.probeBytes == 0 {
		s.shortHoldCount = min(s.shortHoldCount+1, probeBatchCount)
	}
	switch {
	case holdDuration >= slowHoldDuration:
		s.markSlowLocked()
	case isSlow && s.isSlow:
		s.isSlow, s.probeBytes, s.remainingBatchCount = false, snapshotBytes, probeBatchCount
		s.idleTimer = time.AfterFunc(slowHoldDuration, s.endProbeIfIdle)
		return
	case s.probeBytes > 0:
		if s.remainingBatchCount--; s.remainingBatchCount == 0 {
			s.shortHoldCount = probeBatchCount // The probe has filled the socket, so a backlog no longer shows a slow consumer.
			s.endProbeLocked()
		}
	}
	s.snapshotMemory.Release(snapshotBytes)
}

func (s *streamSpeed) endProbeIfIdle() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.fastBatchCount == 0 {
		s.endProbeLocked()
	} else if s.probeBytes > 0 {
		s.idleTimer.Reset(slowHoldDuration)
	}
}

func (s *streamSpeed) endProbeLocked() {
	if s.probeBytes > 0 {
		s.idleTimer.Stop()
		s.snapshotMemory.Release(s.probeBytes)
		s.probeBytes = 0
	}
}
