package backup

import "sync"

const (
	// The values of initialAttemptKeys keys fit into one reply at any size.
	initialAttemptKeys = 16
	minAttemptBytes    = 16 << 10
	maxAttemptBytes    = 1 << 20
	// attemptKeyFactor is how fast the key count of an attempt rises after a success, and falls after a failure.
	attemptKeyFactor = 4
)

// attemptSizer chooses how many keys a revert reads and writes at once. Only a read shows the sizes of their values,
// and only a failure shows what the link and the nodes' memory allow. It is safe for concurrent use.
type attemptSizer struct {
	mutex                 sync.Mutex
	keyCount, targetBytes int
}

func newAttemptSizer() *attemptSizer {
	return &attemptSizer{keyCount: initialAttemptKeys, targetBytes: maxAttemptBytes}
}

func (s *attemptSizer) getKeyCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.keyCount
}

// recordRead takes the key count of an attempt, and the bytes that it has read.
func (s *attemptSizer) recordRead(keyCount, sizeBytes int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.targetBytes = min(s.targetBytes+s.targetBytes/16, maxAttemptBytes)
	s.keyCount = max(min(s.targetBytes*keyCount/max(sizeBytes, 1), max(attemptKeyFactor*keyCount, s.keyCount), revertBatchKeys), 1)
}

// recordFailure returns the key count for the retry of an attempt of keyCount keys.
func (s *attemptSizer) recordFailure(keyCount int) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.targetBytes = max(s.targetBytes/2, minAttemptBytes)
	s.keyCount = max(min(keyCount/attemptKeyFactor, initialAttemptKeys), 1)
	return s.keyCount
}
