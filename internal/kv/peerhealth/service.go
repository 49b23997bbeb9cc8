package peerhealth

import (
	"slices"
	"time"
)

// Cause is a way in which a node serves its peers badly.
type Cause uint8

// The causes. One that also raises the measurement of another precedes it.
const (
	// CauseCPU is measured by how late the store's thread runs its timers.
	CauseCPU Cause = iota
	// CauseSync is measured by the mean duration of the log's syncs.
	CauseSync
	// CauseApply is measured by the time from learning that an entry is committed to applying it.
	CauseApply
	// CauseRead is measured by the duration of the clients' gets of one key that miss the cache.
	CauseRead
	// CauseNetwork is measured by how much longer than they should the round trips to most peers take,
	// or by how far the node is behind the Raft messages of most peers.
	CauseNetwork
	// CauseSpace has no duration: the disk is low.
	CauseSpace
	// CauseCount is the number of causes.
	CauseCount
)

var causes = [CauseCount]struct {
	name, measurement string
	// threshold is the duration below which a node is healthy, however fast its peers are.
	threshold time.Duration
}{
	CauseCPU:     {"cpu", "its timers are late by", 50 * time.Millisecond},
	CauseSync:    {"sync", "its log syncs take", 40 * time.Millisecond},
	CauseApply:   {"apply", "its applies lag by", 250 * time.Millisecond},
	CauseRead:    {"read", "its uncached reads take", 500 * time.Millisecond},
	CauseNetwork: {"network", "its round trips are delayed by", 75 * time.Millisecond},
	CauseSpace:   {name: "space"},
}

func (c Cause) String() string { return causes[c].name }

// Service holds the measurement of each cause in one interval.
type Service [CauseSpace]time.Duration

// RecordDuration raises the measurement of cause to duration.
func (s *Service) RecordDuration(cause Cause, duration time.Duration) {
	s[cause] = max(s[cause], duration)
}

// subtractSchedulingDelay leaves the disk's part of the syncs. The end of each reaches the store through two threads,
// each of which waits for a processor as long as a timer does.
func (s *Service) subtractSchedulingDelay() { s[CauseSync] = max(s[CauseSync]-2*s[CauseCPU], 0) }

// IsShortOfCPU reports whether the node has no capacity to spare.
func (s *Service) IsShortOfCPU() bool { return s[CauseCPU] >= causes[CauseCPU].threshold }

const (
	// historyLength is the number of intervals from which a node is judged.
	historyLength = 8
	// A measurement is sustained if it is reached in sustainedCount of them, so a single stall does not count.
	sustainedCount = 7
	// It is recurrent if it is reached in recurrentCount, which is how many have a sync on an idle node.
	recurrentCount = 3
)

// serviceHistory holds the last intervals, the newest first.
type serviceHistory [historyLength]Service

func (h *serviceHistory) addInterval(service Service) {
	copy(h[1:], h[:])
	h[0] = service
}

// computeQuantiles returns the highest durations that sustainedCount and recurrentCount intervals have reached.
func (h *serviceHistory) computeQuantiles() (sustained, recurrent Service) {
	for cause := range CauseSpace {
		var durations [historyLength]time.Duration
		for i := range h {
			durations[i] = h[i][cause]
		}
		slices.Sort(durations[:])
		sustained[cause], recurrent[cause] = durations[historyLength-sustainedCount], durations[historyLength-recurrentCount]
	}
	return sustained, recurrent
}
