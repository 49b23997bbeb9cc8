package httpapi

import (
	"cmp"
	"net/http"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/net/socket"
)

// writeBody is the JSON of a put or a delete. Timestamps are strings, because many JSON libraries
// round numbers of this size.
type writeBody struct {
	Key          *string `json:"key"`
	Value        *string `json:"value"`
	IfTimestamp  *string `json:"if_timestamp"`
	MinTimestamp *string `json:"min_timestamp"`
	MaxTimestamp *string `json:"max_timestamp"`
	RequestID    *string `json:"request_id"`
	// Encoding and Timeout may be given here or in the query.
	Encoding *string `json:"encoding"`
	Timeout  *string `json:"timeout"`
}

func (h *handler) servePut(w http.ResponseWriter, r *http.Request) error {
	return h.serveWrite(w, r, false)
}

func (h *handler) serveDelete(w http.ResponseWriter, r *http.Request) error {
	return h.serveWrite(w, r, true)
}

func (h *handler) serveWrite(w http.ResponseWriter, r *http.Request, isDelete bool) error {
	q := parseQuery(r, writeParameters)
	if q.err != nil {
		return q.err
	}
	// The end of a large body arrives only once the node reads it, so its age omits the wait.
	earlierPauses, headerAge := socket.GetTotalPause(), getRequestAge(r)
	var body writeBody
	if err := DecodeBody(w, r, &body); err != nil {
		return err
	}
	write := q.getWrite(&body, isDelete)
	if q.err != nil {
		return q.err
	}
	if hasClientGone(r) {
		return meta.NewError(meta.CodeUnavailable, "the client closed its side of the connection before the write began")
	}
	headerAge += socket.GetTotalPause() - earlierPauses
	if q.timeout = cmp.Or(q.timeout, router.DefaultTimeout) - max(headerAge, getRequestAge(r)); q.timeout <= 0 {
		return meta.NewError(meta.CodeUnavailable, "the request timed out before the write began")
	}
	results, err := h.gateway.WriteBatch(q.newContext(r), []router.Write{write})
	if err == nil {
		err = results[0].Err
	}
	if err != nil {
		return err
	}
	WriteJSON(w, struct {
		Timestamp string `json:"timestamp"`
	}{results[0].Timestamp.String()})
	return nil
}

func (q *query) getWrite(body *writeBody, isDelete bool) router.Write {
	q.mergeField("encoding", body.Encoding)
	q.mergeField("timeout", body.Timeout)
	q.parseCommonParameters()
	write := router.Write{IsDelete: isDelete}
	if body.RequestID != nil {
		if write.RequestID = *body.RequestID; write.RequestID == "" {
			q.recordError(newEmptyOptionError("request_id"))
		}
	}
	switch {
	case body.Key == nil:
		q.recordError(newArgumentError(`field "key" is missing`))
		return write
	case body.Value != nil:
		write.Value = q.decodeData("value", *body.Value)
	case !isDelete:
		q.recordError(newArgumentError(`field "value" is missing`))
	}
	write.Key = q.decodeData("key", *body.Key)
	if body.IfTimestamp != nil {
		write.IfTimestamp = new(q.parseTimestamp("if_timestamp", *body.IfTimestamp))
	}
	if body.MinTimestamp != nil {
		write.MinTimestamp = q.parseTimestamp("min_timestamp", *body.MinTimestamp)
	}
	if body.MaxTimestamp != nil {
		// The Go client would take zero for no bound.
		write.MaxTimestamp = cmp.Or(q.parseTimestamp("max_timestamp", *body.MaxTimestamp), 1)
	}
	return write
}

// mergeField treats a field of the body as the parameter of the same name.
func (q *query) mergeField(name string, value *string) {
	switch {
	case value == nil:
	case *value == "":
		q.recordError(newEmptyOptionError(name))
	case !q.hasParameter(name):
		q.parameters = append(q.parameters, parameter{name, *value})
	case q.getText(name) != *value:
		q.recordError(newArgumentError("%s is %.64q in the query and %.64q in the body", name, q.getText(name), *value))
	}
}
