package peerhealth

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// maxFollowerLag exceeds the difference between the round trips to a near and to a distant follower.
const maxFollowerLag = 500 * time.Millisecond

// FollowerProgress remembers how far the fastest follower of a range was a moment ago, and so tells in time,
// whatever the range's write rate, whether another lags. Followers are compared with each other and not with their leader,
// to which all seem to lag while its own network is slow.
type FollowerProgress struct {
	// marks holds the highest report, and then earlier ones. The last is at least maxFollowerLag old.
	marks [3]progressMark
	// shiftedAt is when marks[1] was replaced.
	shiftedAt hlc.Instant
}

type progressMark struct {
	applied    meta.LogIndex
	reportedAt hlc.Instant
}

// NewFollowerProgress starts a term whose leader has applied index applied. A follower below that lags,
// because nothing tells for how long it has been.
func NewFollowerProgress(applied meta.LogIndex, now hlc.Instant) FollowerProgress {
	mark := progressMark{applied, now.Add(-maxFollowerLag)}
	return FollowerProgress{marks: [...]progressMark{mark, mark, mark}, shiftedAt: now}
}

// RecordReport takes the applied index of any follower.
func (p *FollowerProgress) RecordReport(applied meta.LogIndex, now hlc.Instant) {
	if applied <= p.marks[0].applied {
		return
	}
	if now.Sub(p.shiftedAt) >= maxFollowerLag {
		p.marks[2], p.marks[1], p.shiftedAt = p.marks[1], p.marks[0], now
	}
	p.marks[0] = progressMark{applied, now}
}

// IsLagging is false for a follower that is less than maxFollowerLag behind the fastest, and true from about twice that.
func (p *FollowerProgress) IsLagging(applied meta.LogIndex, now hlc.Instant) bool {
	for _, mark := range p.marks {
		if applied < mark.applied && now.Sub(mark.reportedAt) >= maxFollowerLag {
			return true
		}
	}
	return false
}
