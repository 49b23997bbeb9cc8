package httpapi

import (
	"cmp"
	"net/http"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	"github.com/tidemark-db/tidemark/internal/net/socket"
)

// writeBody is the JSON of a put or a delete. Timestamps are strings, because many JSON libraries
// round numbers of this size.
type writeBody struct {
	writeFields
	requestFields
}

// writeFields describe one put or delete.
type writeFields struct {
	rowFields
	IfTimestamp *string `json:"if_timestamp"`
	optionFields
}

// rowFields are what a put stores. A delete has only a key.
type rowFields struct {
	Key       *string `json:"key"`
	Value     *string `json:"value"`
	TTL       *string `json:"ttl"`
	ExpiresAt *string `json:"expires_at"`
}

// optionFields are part of every write.
type optionFields struct {
	MinTimestamp *string `json:"min_timestamp"`
	MaxTimestamp *string `json:"max_timestamp"`
	RequestID    *string `json:"request_id"`
}

// requestFields are part of every body. They may be given in the query instead.
type requestFields struct {
	Encoding *string `json:"encoding"`
	Timeout  *string `json:"timeout"`
}

// requestBody is the JSON of a POST.
type requestBody interface{ getRequestFields() *requestFields }

func (f *requestFields) getRequestFields() *requestFields { return f }

func (h *handler) servePut(w http.ResponseWriter, r *http.Request) error {
	return h.serveWrite(w, r, false)
}

func (h *handler) serveDelete(w http.ResponseWriter, r *http.Request) error {
	return h.serveWrite(w, r, true)
}

type writeResponse struct {
	// Value is for an increment.
	Value     string `json:"value,omitempty"`
	Timestamp string `json:"timestamp"`
}

func (h *handler) serveWrite(w http.ResponseWriter, r *http.Request, isDelete bool) error {
	var body writeBody
	var write router.Write
	q, err := h.receiveWrite(w, r, &body, func(q *query) { write = q.getWrite(&body.writeFields, isDelete) })
	if err != nil {
		return err
	}
	results, err := h.gateway.WriteBatch(q.newContext(r), []router.Write{write})
	if err == nil {
		err = results[0].Err
	}
	if err != nil {
		return err
	}
	WriteJSON(w, writeResponse{Timestamp: results[0].Timestamp.String()})
	return nil
}

// CheckClientConnected precedes every request that changes something. A request can have waited for any time, as during a pause of this process.
func CheckClientConnected(r *http.Request) error {
	if hasClientGone(r) {
		return meta.NewError(meta.CodeUnavailable, "the client closed its side of the connection before the write began")
	}
	return nil
}

// receiveWrite decodes body, and then calls parseFields. The result has the rest of the request's timeout.
func (h *handler) receiveWrite(w http.ResponseWriter, r *http.Request, body requestBody, parseFields func(*query)) (*query, error) {
	q := parseQuery(r, writeParameters)
	if q.err != nil {
		return nil, q.err
	}
	// The end of a large body arrives only once the node reads it, so its age omits the wait.
	earlierPauses, headerAge := socket.GetTotalPause(), getRequestAge(r)
	if err := DecodeBody(w, r, body); err != nil {
		return nil, err
	}
	q.applyRequestFields(body.getRequestFields())
	if parseFields(q); q.err != nil {
		return nil, q.err
	}
	if err := h.checkWriteTimesOfDay(q, r, parseFields); err != nil {
		return nil, err
	}
	if err := CheckClientConnected(r); err != nil {
		return nil, err
	}
	headerAge += socket.GetTotalPause() - earlierPauses
	if q.timeout = cmp.Or(q.timeout, router.DefaultTimeout) - max(headerAge, getRequestAge(r)); q.timeout <= 0 {
		return nil, meta.NewError(meta.CodeUnavailable, "the request timed out before the write began")
	}
	return q, nil
}

func (q *query) getWrite(fields *writeFields, isDelete bool) router.Write {
	write := router.Write{IsDelete: isDelete, WriteOptions: q.getWriteOptions(&fields.optionFields, fields.IfTimestamp)}
	row := q.getRow(&fields.rowFields, isDelete)
	write.Key, write.Value, write.TTL, write.ExpiresAt = row.Key, row.Value, row.TTL, row.ExpiresAt
	return write
}

func (q *query) getRow(fields *rowFields, isDelete bool) router.CommitWrite {
	row := router.CommitWrite{Key: q.decodeData("key", q.requireField("key", fields.Key)), IsDelete: isDelete}
	if !isDelete || fields.Value != nil {
		row.Value = q.decodeData("value", q.requireField("value", fields.Value))
	}
	if row.TTL = q.parseTTL(fields.TTL); fields.ExpiresAt != nil {
		// The Go client would take zero for no expiry.
		row.ExpiresAt = cmp.Or(q.parseWriteTime("expires_at", *fields.ExpiresAt), 1)
		if hlc.FindCoarserUnit(row.ExpiresAt) != "" {
			row.ExpiresAt = 1 // It was in RFC 3339, which has no unit to mistake, and both times have passed.
		}
	}
	return row
}

// decodeElements calls decode for each element of the list name. Its error names the element.
func decodeElements[Element, Decoded any](q *query, name string, elements []Element, decode func(*Element) Decoded) []Decoded {
	decoded := make([]Decoded, 0, len(elements))
	for index := 0; index < len(elements) && q.err == nil; index++ {
		if decoded = append(decoded, decode(&elements[index])); q.err != nil {
			q.err = newArgumentError("%s[%d]: %s", name, index, apiconvert.ToUserError(q.err).Message)
		}
	}
	return decoded
}

// parseTTL returns zero for nil.
func (q *query) parseTTL(text *string) time.Duration {
	if text == nil {
		return 0
	}
	ttl, err := time.ParseDuration(*text)
	if err != nil {
		q.recordError(newArgumentError("ttl is %.64q, expected a duration such as 90s or 2880h", *text))
	} else if err := meta.ValidateTTL(ttl); err != nil {
		q.recordError(err)
	}
	return ttl
}

// applyRequestFields sets the encoding, so it precedes the decoding of keys and values.
func (q *query) applyRequestFields(fields *requestFields) {
	q.mergeField("encoding", fields.Encoding)
	q.mergeField("timeout", fields.Timeout)
	q.parseCommonParameters()
}

func (q *query) getWriteOptions(fields *optionFields, ifTimestamp *string) (options router.WriteOptions) {
	if fields.RequestID != nil {
		if options.RequestID = *fields.RequestID; options.RequestID == "" {
			q.recordError(newEmptyOptionError("request_id"))
		}
		q.timesOfDay.HasRequestID = true
	}
	if ifTimestamp != nil {
		options.IfTimestamp = new(q.parseTimestamp("if_timestamp", *ifTimestamp))
	}
	options.MinTimestamp = q.parseOptionalTimestamp("min_timestamp", fields.MinTimestamp)
	if fields.MaxTimestamp != nil {
		// The Go client would take zero for no bound.
		options.MaxTimestamp = cmp.Or(q.parseWriteTime("max_timestamp", *fields.MaxTimestamp), 1)
	}
	return options
}

func (q *query) parseOptionalTimestamp(name string, text *string) router.Timestamp {
	if text == nil {
		return 0
	}
	return q.parseWriteTime(name, *text)
}

func (q *query) requireField(name string, text *string) string {
	if text == nil {
		q.recordError(newArgumentError("field %q is missing", name))
		return ""
	}
	return *text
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
