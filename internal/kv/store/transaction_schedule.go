package store

import (
	"slices"
	"sort"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// senderCheckInterval bounds the time for which the part of a disconnected sender keeps its memory.
const senderCheckInterval = time.Second

// partSchedule keeps the parts that have arrived before the start of their attempt. They hold no lock and delay no reader.
// To the protocol, that wait is a delay of the network. Their connections account for their memory.
type partSchedule struct {
	*environment
	writer *writer

	// parts is in order of startAt.
	parts []scheduledPart
	// checkedAt is when the senders of all parts were last checked.
	checkedAt hlc.Instant
}

type scheduledPart struct {
	// startAt is a cluster time, because the monotonic clocks of an attempt's nodes can drift seconds apart within meta.MaxStartDelay.
	startAt hlc.Timestamp
	rangeID meta.RangeID
	request *meta.StepRequest
	done    func(meta.Vote, *meta.Error)
}

// addPart is safe for concurrent use.
func (ps *partSchedule) addPart(part scheduledPart) {
	ps.postTask(func() {
		index := sort.Search(len(ps.parts), func(i int) bool { return ps.parts[i].startAt > part.startAt })
		ps.parts = slices.Insert(ps.parts, index, part)
	})
}

// submitDueParts ends each pass, and returns when it must run again.
func (ps *partSchedule) submitDueParts() hlc.Instant {
	if len(ps.parts) > 0 && ps.now.Sub(ps.checkedAt) >= senderCheckInterval {
		ps.parts, ps.checkedAt = slices.DeleteFunc(ps.parts, scheduledPart.refuseIfDisconnected), ps.now
	}
	for ; len(ps.parts) > 0; ps.parts[0], ps.parts = (scheduledPart{}), ps.parts[1:] {
		part := ps.parts[0]
		if remaining := part.startAt.Sub(hlc.ReadTime(ps.deps.Time)); remaining > 0 {
			return min(ps.now.Add(max(remaining, time.Millisecond)), ps.checkedAt.Add(senderCheckInterval))
		}
		if !part.refuseIfDisconnected() {
			ps.writer.submitStep(part.rangeID, part.request, part.done)
		}
	}
	return hlc.Never
}

// refuseIfDisconnected reports whether it has refused the part. A recovery would otherwise commit its attempt long after its sender's death.
func (part scheduledPart) refuseIfDisconnected() bool {
	if isDisconnected := part.request.IsSenderDisconnected; isDisconnected == nil || !isDisconnected.Load() {
		return false
	}
	part.done(meta.Vote{}, meta.NewError(meta.CodeUnavailable, "the connection ended before the start of attempt %s", part.request.ID.Attempt))
	return true
}
