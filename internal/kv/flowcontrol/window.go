package flowcontrol

import (
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

const (
	// maxInflightAge is when an entry leaves the window although it is not replicated.
	// However slow a follower is, a node therefore proposes Window.MinBytes in this time.
	maxInflightAge = time.Second
	// examinationInterval is the period at which ReleaseEntries asks which entries are replicated, at a cache miss each.
	examinationInterval = hlc.Instant(25 * time.Millisecond)
	// targetSyncDuration bounds what writes add to one sync of the log. A closed timestamp needs about four in sequence,
	// and a heartbeat waits for two, so a longer one fails follower reads and then looks like a stalled disk.
	targetSyncDuration = 300 * time.Millisecond
)

// Window holds the log entries that a node has proposed and its followers have yet to apply. E identifies an entry.
// It grows while entries take less than maxStandingLatency to replicate, and shrinks while they take longer.
type Window[E any] struct {
	// MinBytes is the lowest capacity.
	MinBytes int64

	// inflight holds the entries, oldest first, and inflightBytes is their sum.
	inflight      []inflightEntry[E]
	inflightBytes int64
	// replicated measures the entries that leave before maxInflightAge.
	replicated throughputMeter
	// diskLimit bounds the capacity, even below MinBytes.
	diskLimit SyncLimit
	// examinedAt is the start of the last examinationInterval in which the entries were examined.
	examinedAt hlc.Instant
}

type inflightEntry[E any] struct {
	entry      E
	sizeBytes  int64
	proposedAt hlc.Instant
}

// AddEntry adds an entry, even if the window is full.
func (w *Window[E]) AddEntry(entry E, sizeBytes int64, now hlc.Instant) {
	w.inflight = append(w.inflight, inflightEntry[E]{entry: entry, sizeBytes: sizeBytes, proposedAt: now})
	w.inflightBytes += sizeBytes
}

// IsFull reports whether further writes should wait.
func (w *Window[E]) IsFull() bool { return w.inflightBytes >= w.getCapacityBytes() }

func (w *Window[E]) getCapacityBytes() int64 { return w.diskLimit.GetBytes(w.getUsualBytes()) }

func (w *Window[E]) getUsualBytes() int64 { return max(w.replicated.averageBytes, w.MinBytes) }

// IsLimitedByDisk reports whether further entries would make the syncs of the log too long.
func (w *Window[E]) IsLimitedByDisk() bool { return w.diskLimit.limitBytes != 0 && w.IsFull() }

// RecordSync follows each sync of the log.
func (w *Window[E]) RecordSync(duration time.Duration) {
	w.diskLimit.RecordSync(SyncSample{
		Duration: duration, TargetDuration: targetSyncDuration, UsedBytes: w.inflightBytes, UsualBytes: w.getUsualBytes(), MinBytes: w.MinBytes,
	})
}

// UpdateCapacity runs once per interval.
func (w *Window[E]) UpdateCapacity(now hlc.Instant) { w.replicated.finishInterval(now) }

// ReleaseEntries removes the entries that have reached maxInflightAge. It removes the replicated ones too
// if the window is over half full, which an ordinary load does not reach.
func (w *Window[E]) ReleaseEntries(now hlc.Instant, isReplicated func(E) bool) {
	for len(w.inflight) > 0 && now.Sub(w.inflight[0].proposedAt) >= maxInflightAge {
		w.inflightBytes -= w.inflight[0].sizeBytes
		w.inflight[0], w.inflight = inflightEntry[E]{}, w.inflight[1:]
	}
	intervalStart := now - now%examinationInterval
	if 2*w.inflightBytes <= w.getCapacityBytes() || w.examinedAt == intervalStart {
		return
	}
	w.examinedAt = intervalStart
	w.inflight = slices.DeleteFunc(w.inflight, func(inflight inflightEntry[E]) bool {
		if !isReplicated(inflight.entry) {
			return false
		}
		w.inflightBytes -= inflight.sizeBytes
		w.replicated.intervalBytes += inflight.sizeBytes
		return true
	})
}
