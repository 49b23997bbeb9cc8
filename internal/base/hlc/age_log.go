package hlc

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sort"
	"time"
)

const (
	// ageResolution bounds the distance between two marks to this fraction of their age. A year takes under 2,000 marks.
	ageResolution = 64
	// rateMargin is the fraction of a duration by which a monotonic clock may overstate it.
	rateMargin = 32
)

// AgeLog tells how much time has elapsed since a timestamp was current. A difference of timestamps does not, because the
// cluster time can step. It counts only the time in which its node ran. The zero value is empty. It is not safe for concurrent use.
type AgeLog struct {
	// marks ascend in both fields.
	marks []ageMark
	// origin is the instant at which the uptime was zero. It is valid if isAnchored, which the process's first mark sets.
	origin     Instant
	isAnchored bool
}

// ageMark says that the cluster time had reached Time when the node's processes together had run for Uptime.
type ageMark struct {
	Uptime time.Duration
	Time   Timestamp
}

// DecodeAgeLog is the inverse of AgeLog.Encode.
func DecodeAgeLog(encoded []byte) (AgeLog, error) {
	marks := make([]ageMark, len(encoded)/binary.Size(ageMark{}))
	if size, err := binary.Decode(encoded, binary.BigEndian, marks); err != nil || size != len(encoded) {
		return AgeLog{}, fmt.Errorf("an age log of %d bytes ends in a partial mark", len(encoded))
	}
	return AgeLog{marks: marks}, nil
}

// Encode returns the log's encoding, with which a later process continues it.
func (l *AgeLog) Encode() []byte {
	encoded, _ := binary.Append(nil, binary.BigEndian, l.marks) // Marks have a fixed size, so this cannot fail.
	return encoded
}

// GetLastTime returns the highest timestamp recorded, or zero.
func (l *AgeLog) GetLastTime() Timestamp { return l.getLastMark().Time }

func (l *AgeLog) getLastMark() ageMark {
	if len(l.marks) == 0 {
		return ageMark{}
	}
	return l.marks[len(l.marks)-1]
}

// RecordTime notes that the cluster time has reached timestamp by now.
func (l *AgeLog) RecordTime(timestamp Timestamp, now Instant) {
	last := l.getLastMark()
	if !l.isAnchored {
		l.origin, l.isAnchored = now.Add(-last.Uptime), true
	}
	if timestamp <= last.Time {
		return
	}
	uptime := now.Sub(l.origin)
	l.marks = append(l.marks, ageMark{Uptime: uptime, Time: timestamp})
	// Each new mark replaces at most one that its neighbors make redundant.
	for i := len(l.marks) - 2; i > 0; i-- {
		if next := l.marks[i+1]; next.Uptime-l.marks[i-1].Uptime <= (uptime-next.Uptime)/ageResolution {
			l.marks = slices.Delete(l.marks, i, i+1)
			return
		}
	}
}

// GetAgedTimestamp returns a timestamp that the cluster time had reached at least age before now, or zero if none is known.
func (l *AgeLog) GetAgedTimestamp(age time.Duration, now Instant) Timestamp {
	uptime := l.getLastMark().Uptime
	if l.isAnchored {
		uptime = now.Sub(l.origin)
	}
	count := sort.Search(len(l.marks), func(i int) bool { return uptime-l.marks[i].Uptime-age/rateMargin < age })
	if count == 0 {
		return 0
	}
	return l.marks[count-1].Time
}
