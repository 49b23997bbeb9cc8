package httpapi

import (
	"net/http"
	"strconv"
	"strings"
	"time"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
)

const commitPath = "/v1/commit"

// MaxCommitBodyBytes admits the largest commit with every byte escaped as \u00XX, and the names of its fields.
const MaxCommitBodyBytes = 6*meta.MaxTransactionBytes + 128*meta.MaxRequestKeys

type commitBody struct {
	Checks             boundedList[checkBody]       `json:"checks"`
	Writes             boundedList[commitWriteBody] `json:"writes"`
	ReadTimestamp      *string                      `json:"read_timestamp"`
	ReadKeys           boundedList[string]          `json:"read_keys"`
	ReadIntervals      boundedList[intervalBody]    `json:"read_intervals"`
	ConflictCount      uint32                       `json:"conflict_count"`
	FirstReadTimestamp *string                      `json:"first_read_timestamp"`
	optionFields
	requestFields
}

type checkBody struct {
	Key         *string `json:"key"`
	IfTimestamp *string `json:"if_timestamp"`
}

type commitWriteBody struct {
	rowFields
	IsDeleted bool `json:"is_deleted"`
	// Delta is that of incrementBody.
	Delta jsontext.Value `json:"delta"`
}

type intervalBody struct {
	Prefix string `json:"prefix"`
	Start  string `json:"start"`
	End    string `json:"end"`
}

// boundedList stops decoding beyond the limit of a request, because an element takes many times the size of its JSON.
type boundedList[Element any] []Element

// UnmarshalJSONFrom implements jsonv2.UnmarshalerFrom.
func (l *boundedList[Element]) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	name := decoder.StackPointer().LastToken()
	if token, err := decoder.ReadToken(); err != nil || token.Kind() != '[' {
		return newArgumentError("field %q is not a JSON array", name)
	}
	for decoder.PeekKind() != ']' {
		if len(*l) == meta.MaxRequestKeys {
			return newArgumentError("field %q has more than %d elements, which is the limit of a request", name, meta.MaxRequestKeys)
		}
		var element Element
		if err := jsonv2.UnmarshalDecode(decoder, &element); err != nil {
			return err
		}
		*l = append(*l, element)
	}
	_, err := decoder.ReadToken()
	return err
}

func (h *handler) serveCommit(w http.ResponseWriter, r *http.Request) error {
	var body commitBody
	var request router.CommitRequest
	q, err := h.receiveWrite(w, r, &body, func(q *query) { request = q.getCommit(&body) })
	if err != nil {
		return err
	}
	timestamp, err := h.gateway.Commit(q.newContext(r), request)
	if err != nil {
		return encodedKeyError{err, q.encoding}
	}
	WriteJSON(w, writeResponse{Timestamp: timestamp.String()})
	return nil
}

// ParseCommit decodes the body of POST /v1/commit. encoding is the parameter of that name, or empty.
// timeOfDayOffset is that of the node's topology.
func ParseCommit(text []byte, encoding Encoding, timeOfDayOffset time.Duration) (router.CommitRequest, WriteTimesOfDay, error) {
	var body commitBody
	if err := decodeJSON(text, &body, nil); err != nil {
		return router.CommitRequest{}, WriteTimesOfDay{}, err
	}
	q := &query{timeOfDayOffset: timeOfDayOffset}
	if encoding != "" {
		q.mergeField("encoding", new(string(encoding)))
	}
	if body.Timeout != nil {
		q.recordError(newArgumentError(`field "timeout" applies only to an HTTP request`))
	}
	q.applyRequestFields(&body.requestFields)
	request := q.getCommit(&body)
	return request, q.timesOfDay, q.err
}

func (q *query) getCommit(body *commitBody) router.CommitRequest {
	options := q.getWriteOptions(&body.optionFields, nil)
	request := router.CommitRequest{
		MinTimestamp: options.MinTimestamp, MaxTimestamp: options.MaxTimestamp, RequestID: options.RequestID,
		ReadTimestamp:      q.parseReadTime("read_timestamp", body.ReadTimestamp),
		ConflictCount:      int(body.ConflictCount),
		FirstReadTimestamp: q.parseOptionalTimestamp("first_read_timestamp", body.FirstReadTimestamp),
	}
	request.Checks = decodeElements(q, "checks", body.Checks, func(check *checkBody) router.Check {
		return router.Check{
			Key:         q.decodeData("key", q.requireField("key", check.Key)),
			IfTimestamp: q.parseTimestamp("if_timestamp", q.requireField("if_timestamp", check.IfTimestamp)),
		}
	})
	request.Writes = decodeElements(q, "writes", body.Writes, func(write *commitWriteBody) router.CommitWrite {
		if write.Delta == nil {
			return q.getRow(&write.rowFields, write.IsDeleted)
		}
		if write.IsDeleted || write.Value != nil || write.TTL != nil || write.ExpiresAt != nil {
			q.recordError(newArgumentError("a write with delta must have no value, is_deleted, ttl or expires_at"))
		}
		return router.CommitWrite{Key: q.decodeData("key", q.requireField("key", write.Key)), IsAddition: true, Delta: q.parseDelta(write.Delta)}
	})
	request.ReadKeys = decodeElements(q, "read_keys", body.ReadKeys, func(key *string) []byte { return q.decodeData("key", *key) })
	request.ReadIntervals = decodeElements(q, "read_intervals", body.ReadIntervals, func(read *intervalBody) router.Interval {
		return router.Interval{Prefix: q.decodeData("prefix", read.Prefix), Start: q.decodeData("start", read.Start), End: q.decodeData("end", read.End)}
	})
	return request
}

type incrementBody struct {
	Key *string `json:"key"`
	// Delta is a JSON number, or a string for libraries that round large numbers.
	Delta       jsontext.Value `json:"delta"`
	IfTimestamp *string        `json:"if_timestamp"`
	optionFields
	requestFields
}

func (h *handler) serveIncrement(w http.ResponseWriter, r *http.Request) error {
	var (
		body    incrementBody
		options router.WriteOptions
		key     []byte
		delta   int64
	)
	q, err := h.receiveWrite(w, r, &body, func(q *query) {
		options = q.getWriteOptions(&body.optionFields, body.IfTimestamp)
		key = q.decodeData("key", q.requireField("key", body.Key))
		delta = q.parseDelta(body.Delta)
	})
	if err != nil {
		return err
	}
	result, err := h.gateway.Increment(q.newContext(r), key, delta, options)
	if err != nil {
		return err
	}
	WriteJSON(w, writeResponse{Value: strconv.FormatInt(result.Value, 10), Timestamp: result.Timestamp.String()})
	return nil
}

func (q *query) parseDelta(field jsontext.Value) int64 {
	if field == nil {
		q.requireField("delta", nil)
	}
	text := strings.Trim(string(field), `"`)
	delta, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		q.recordError(newArgumentError("delta is %.64q, expected a decimal int64", text))
	}
	return delta
}
