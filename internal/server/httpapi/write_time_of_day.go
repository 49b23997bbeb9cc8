package httpapi

import (
	"cmp"
	"errors"
	"net/http"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
)

// WriteTimesOfDay says which times of a write were given in RFC 3339. It omits if_timestamp, which only an exact version satisfies.
type WriteTimesOfDay struct {
	// IsUsed is true if any was.
	IsUsed bool
	// ReadTimestamp is that of a commit if it was, and otherwise zero.
	ReadTimestamp router.Timestamp
	HasRequestID  bool
}

// CheckTimes returns the write's error, if checkExactTime refuses a read at an RFC 3339 time.
// An earlier correction of the cluster time matters only for ReadTimestamp: a bound or expiry before it has passed either way.
func (t WriteTimesOfDay) CheckTimes(checkExactTime func(router.Timestamp) error) error {
	if !t.IsUsed {
		return nil
	}
	err := checkExactTime(cmp.Or(t.ReadTimestamp, hlc.MaxTimestamp))
	if refusal, hasCode := errors.AsType[*meta.Error](err); hasCode && refusal.Code == meta.CodeTimestampRefused && t.HasRequestID {
		// An earlier attempt with this request ID may have committed, so no refusal is final.
		return meta.NewError(meta.CodeUnavailable, "%s", refusal.Message)
	}
	return err
}

func (q *query) parseWriteTime(name, text string) router.Timestamp {
	q.timesOfDay.IsUsed = q.timesOfDay.IsUsed || hlc.IsTimeOfDay(text)
	return q.parseTime(name, text)
}

// parseTime is parseTimestamp for a time that names no version.
func (q *query) parseTime(name, text string) router.Timestamp {
	timestamp := q.parseTimestamp(name, text)
	if hlc.IsTimeOfDay(text) {
		return timestamp.ConvertTimeOfDay(q.timeOfDayOffset)
	}
	return timestamp
}

// parseReadTime is for a time whose rows the request relies on. It returns zero for nil.
func (q *query) parseReadTime(name string, text *string) router.Timestamp {
	timestamp := q.parseOptionalTimestamp(name, text)
	if text != nil && hlc.IsTimeOfDay(*text) {
		q.timesOfDay.ReadTimestamp = timestamp
	}
	return timestamp
}

// checkWriteTimesOfDay leaves q.timeout unchanged, because the age of the request includes its wait.
func (h *handler) checkWriteTimesOfDay(q *query, r *http.Request, parseFields func(*query)) error {
	return q.timesOfDay.CheckTimes(func(timestamp router.Timestamp) error {
		if _, err := h.gateway.WaitForNodeClock(q.newContext(r), ""); err != nil {
			return err
		}
		if q.timeOfDayOffset = h.gateway.GetTimeOfDayOffset(); q.timeOfDayOffset != 0 {
			parseFields(q)
		}
		return h.gateway.CheckTimeOfDay(&router.ReadOptions{Timestamp: timestamp.ConvertTimeOfDay(q.timeOfDayOffset)})
	})
}
