package router

import (
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const (
	// scanLimitDuration is how long a limit lasts after the last overloaded scan.
	scanLimitDuration = 2 * time.Second
	// The limit is a sum of row limits, each counted up to DefaultScanLimit. Its maximum bounds
	// the scans that start before the first error arrives.
	minActiveRows, maxActiveRows = 16 * DefaultScanLimit, 1024 * DefaultScanLimit
	// Each success raises the limit by this fraction of its rows, so that share of the admitted scans fails while the overload lasts.
	scanLimitDivisor = 16
	// Scans with a row limit of up to maxSmallScanRows are not refused because of larger ones.
	maxSmallScanRows = 100
)

var errTooManyScans = meta.NewOverloadedError(meta.ReasonReads, "this client has too many scans in progress")

// scanLimiter bounds the concurrent scans of one scanGroup, and lowers the bound while the cluster refuses some. A scan fails if
// any of its ranges does, so without a limit nearly all would fail late, after their other ranges had been read in vain.
// The zero value is ready for use.
type scanLimiter struct {
	activeRows int
	// limitRows applies until limitedUntil.
	limitRows    int
	limitedUntil hlc.Instant
}

func (l *scanLimiter) beginScan(now hlc.Instant, rowCount int) *Error {
	if l.activeRows >= maxActiveRows || now < l.limitedUntil && l.activeRows >= l.limitRows {
		return errTooManyScans
	}
	l.activeRows += rowCount
	return nil
}

// endScan follows each successful beginScan. An overloaded scan is not replaced by another.
func (l *scanLimiter) endScan(now hlc.Instant, rowCount int, result *Error) {
	l.activeRows -= rowCount
	if result == nil {
		l.limitRows += rowCount / scanLimitDivisor
	} else if result.Code == meta.CodeOverloaded {
		l.limitRows, l.limitedUntil = max(l.activeRows, minActiveRows), now.Add(scanLimitDuration)
	}
}

// scanGroup identifies the scans that have one limit. They are divided as a node's memory is.
type scanGroup struct {
	isSmall, needsLeaseholder bool
}

// scanTicket describes one scan in progress.
type scanTicket struct {
	group    scanGroup
	rowCount int
}

// scanLimiters has a limiter for each group. The zero value is ready for use. It is safe for concurrent use.
type scanLimiters struct {
	mutex    sync.Mutex
	limiters map[scanGroup]*scanLimiter
}

func (s *scanLimiters) beginScan(ticket scanTicket, now hlc.Instant) *Error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.limiters == nil {
		s.limiters = map[scanGroup]*scanLimiter{}
	}
	if s.limiters[ticket.group] == nil {
		s.limiters[ticket.group] = &scanLimiter{}
	}
	return s.limiters[ticket.group].beginScan(now, ticket.rowCount)
}

func (s *scanLimiters) endScan(ticket scanTicket, now hlc.Instant, result *Error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.limiters[ticket.group].endScan(now, ticket.rowCount, result)
}
