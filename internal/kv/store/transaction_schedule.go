package store

import (
	"slices"
	"sort"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// partSchedule keeps the parts that have arrived before the start of their attempt. They hold no lock and delay no reader.
// To the protocol, that wait is a delay of the network. Their connections account for their memory.
type partSchedule struct {
	*environment
	writer *writer

	// parts is in order of startAt.
	parts []scheduledPart
}

type scheduledPart struct {
	startAt hlc.Instant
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

// submitDueParts ends each pass, and returns when the next part is due. It refuses the part of a disconnected sender,
// because a recovery would commit its attempt long after that sender's death.
func (ps *partSchedule) submitDueParts() hlc.Instant {
	for ; len(ps.parts) > 0; ps.parts[0], ps.parts = (scheduledPart{}), ps.parts[1:] {
		part := ps.parts[0]
		if part.startAt > ps.now {
			return part.startAt
		}
		if isDisconnected := part.request.IsSenderDisconnected; isDisconnected != nil && isDisconnected.Load() {
			part.done(meta.Vote{}, meta.NewError(meta.CodeUnavailable, "the connection ended before the start of attempt %s", part.request.ID.Attempt))
			continue
		}
		ps.writer.submitStep(part.rangeID, part.request, part.done)
	}
	return hlc.Never
}
