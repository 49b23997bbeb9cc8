package httpapi

import (
	"net/http"

	"github.com/tidemark-db/tidemark/internal/kv/router"
)

type deleteRangeBody struct {
	Prefix *string `json:"prefix"`
	Start  *string `json:"start"`
	End    *string `json:"end"`
	IsAll  bool    `json:"all"`
	optionFields
	requestFields
}

func (h *handler) serveDeleteRange(w http.ResponseWriter, r *http.Request) error {
	var body deleteRangeBody
	var request router.DeleteRangeRequest
	q, err := h.receiveWrite(w, r, &body, func(q *query) { request = q.getDeleteRange(&body) })
	if err != nil {
		return err
	}
	timestamp, err := h.gateway.DeleteRange(q.newContext(r), request)
	if err != nil {
		return err
	}
	WriteJSON(w, writeResponse{Timestamp: timestamp.String()})
	return nil
}

func (q *query) getDeleteRange(body *deleteRangeBody) router.DeleteRangeRequest {
	options := q.getWriteOptions(&body.optionFields, nil)
	if body.RequestID != nil {
		q.recordError(newArgumentError(`field "request_id" does not apply to the deletion of an interval`))
	}
	return router.DeleteRangeRequest{
		Prefix: q.decodeBound("prefix", body.Prefix), Start: q.decodeBound("start", body.Start), End: q.decodeBound("end", body.End),
		IsAll: body.IsAll, MinTimestamp: options.MinTimestamp, MaxTimestamp: options.MaxTimestamp,
	}
}

// decodeBound refuses an empty bound, which an unset variable would produce, and which would widen the interval.
func (q *query) decodeBound(name string, text *string) []byte {
	if text == nil {
		return nil
	}
	bound := q.decodeData(name, *text)
	if len(bound) == 0 {
		q.recordError(newEmptyOptionError(name))
	}
	return bound
}
