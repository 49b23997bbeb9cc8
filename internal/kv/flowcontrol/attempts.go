package flowcontrol

import (
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/fifo"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const (
	// An attempt with up to maxNarrowPartCount parts seldom has several on one node, and is too frequent to be remembered.
	maxNarrowPartCount = 6
	// verdictLifetime covers the arrival of an attempt's parts. A later part is judged as the first.
	verdictLifetime = time.Second
)

// AttemptVerdicts applies a limit to all of a node's parts of a transaction at once. One refused part aborts the others,
// so a limit that judged each would let no wide transaction through an overload. The zero value is ready. It is safe for concurrent use.
type AttemptVerdicts struct {
	mutex sync.Mutex
	// isAdmitted has the attempts in expirations.
	isAdmitted  map[meta.AttemptID]bool
	expirations fifo.Queue[verdictExpiration]
	// An attempt that precedes oldestPriority is admitted beyond the limit. Nodes that each have capacity for one
	// transaction would otherwise admit different ones, and all would abort.
	oldestPriority  hlc.Timestamp
	oldestExpiresAt hlc.Instant
}

type verdictExpiration struct {
	attempt   meta.AttemptID
	expiresAt hlc.Instant
}

// IsWide reports whether JudgePart applies to step.
func IsWide(step *meta.Step) bool { return len(step.Participants) > maxNarrowPartCount }

// JudgePart reports whether a part is admitted. hasCapacity says if it is within the limit, and counts only for an attempt's first part.
func (v *AttemptVerdicts) JudgePart(step *meta.Step, hasCapacity bool, now hlc.Instant) bool {
	if !IsWide(step) {
		return hasCapacity
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for v.expirations.GetLength() > 0 && now >= v.expirations.GetAll()[0].expiresAt {
		delete(v.isAdmitted, v.expirations.GetAll()[0].attempt)
		v.expirations.RemoveFirst(1)
	}
	if isAdmitted, isKnown := v.isAdmitted[step.ID.Attempt]; isKnown {
		return isAdmitted
	}
	hasOldest := now < v.oldestExpiresAt
	isOlder := hasOldest && step.Priority < v.oldestPriority
	if isOlder || hasCapacity && !hasOldest {
		v.oldestPriority, v.oldestExpiresAt = step.Priority, now.Add(verdictLifetime)
	}
	if v.isAdmitted == nil {
		v.isAdmitted = map[meta.AttemptID]bool{}
	}
	v.isAdmitted[step.ID.Attempt] = hasCapacity || isOlder
	v.expirations.Append(verdictExpiration{step.ID.Attempt, now.Add(verdictLifetime)})
	return hasCapacity || isOlder
}
