package frontend

import (
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// failedCheckCount is how many checks in a row HAProxy and Kubernetes see fail before they remove a server, by default.
	failedCheckCount = 3
	// maxDocumentedInterval is the longest one that docs/deployment.md permits. It is assumed until a caller's second check.
	maxDocumentedInterval = 5 * time.Second
	// A general-purpose client counts as periodic only if its longest interval is at most maxIntervalPerSample for each interval that is known.
	// A few requests by hand therefore delay no stop.
	maxIntervalPerSample = 2500 * time.Millisecond
	maxIntervalCount     = 8
	usualInterval        = 2 * time.Second
	checkerExpiration    = maxIntervalCount * maxIntervalPerSample
	// checkDelayAllowance covers a late check, and the requests that a load balancer has already assigned to the node.
	checkDelayAllowance = 250 * time.Millisecond
	maxCheckerCount     = 256
)

// checkerID identifies a caller of /readyz or of gRPC's health service.
type checkerID struct{ host, userAgent string }

// isGeneralPurposeClient reports whether the user agent is one of a command, a library or a browser. HAProxy sends none.
func (id checkerID) isGeneralPurposeClient() bool {
	prefixes := []string{"curl", "wget", "go-http-client", "python", "node", "mozilla"}
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(strings.ToLower(id.userAgent), prefix) })
}

type checkerHistory struct {
	checkedAt time.Time
	// intervals are the last ones that have ended before the stop, or else the first one.
	intervals []time.Duration
}

// estimateInterval returns zero unless the caller id may check periodically.
func (c checkerHistory) estimateInterval(id checkerID) time.Duration {
	interval, maxInterval := maxDocumentedInterval, time.Duration(len(c.intervals))*maxIntervalPerSample
	if len(c.intervals) > 0 {
		interval = slices.Max(c.intervals)
	}
	if !id.isGeneralPurposeClient() {
		maxInterval = max(maxInterval, addJitter(maxDocumentedInterval))
	}
	switch {
	case interval > maxInterval:
		return 0
	case interval >= usualInterval/maxIntervalCount:
		// The checks of several backends of one load balancer interleave, and look like one check with a shorter interval.
		return addJitter(max(interval, usualInterval))
	}
	return addJitter(interval)
}

// addJitter adds to interval the random delay that load balancers do.
func addJitter(interval time.Duration) time.Duration { return interval + interval/10 }

// healthCheckers learns the intervals of load balancers' checks, so that a stopping node serves until they have all removed it,
// and a node without a load balancer stops at once. The zero value is usable. It is safe for concurrent use.
type healthCheckers struct {
	mutex     sync.Mutex
	histories map[checkerID]checkerHistory
	// stoppedAt is zero until the checks fail for a stop.
	stoppedAt time.Time
}

func (h *healthCheckers) recordCheck(remoteAddress, userAgent string, now time.Time) {
	host, _, _ := net.SplitHostPort(remoteAddress)
	const maxUserAgentBytes = 64
	id := checkerID{host, strings.Clone(userAgent[:min(len(userAgent), maxUserAgentBytes)])}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.histories == nil {
		h.histories = map[checkerID]checkerHistory{}
	}
	maps.DeleteFunc(h.histories, func(_ checkerID, history checkerHistory) bool { return now.Sub(history.checkedAt) > checkerExpiration })
	history, isKnown := h.histories[id]
	if isKnown && (h.stoppedAt.IsZero() || len(history.intervals) == 0) {
		history.intervals = append(history.intervals[max(len(history.intervals)+1-maxIntervalCount, 0):], now.Sub(history.checkedAt))
	}
	if history.checkedAt = now; isKnown || h.stoppedAt.IsZero() && len(h.histories) < maxCheckerCount {
		h.histories[id] = history
	}
}

func (h *healthCheckers) recordStop(now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.stoppedAt = now
}

// hasPendingChecker reports, after recordStop, whether a caller that still checks periodically may not have removed the node.
func (h *healthCheckers) hasPendingChecker(now time.Time) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for id, history := range h.histories {
		interval := history.estimateInterval(id)
		if interval > 0 && now.Sub(history.checkedAt) < interval+checkDelayAllowance && now.Sub(h.stoppedAt) < failedCheckCount*interval+checkDelayAllowance {
			return true
		}
	}
	return false
}
