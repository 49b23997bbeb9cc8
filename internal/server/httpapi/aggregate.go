package httpapi

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
)

var aggregateParameters = slices.Concat([]string{"group_segments", "separator", "values"}, countParameters)

func (h *handler) serveAggregate(w http.ResponseWriter, r *http.Request) error {
	q := parseQuery(r, aggregateParameters)
	request, options := q.getAggregateRequest(), h.getReadOptions(q, r)
	if q.err != nil {
		return q.err
	}
	result, err := h.gateway.Aggregate(q.newContext(r), request, options)
	if err = cmp.Or(err, h.recheckTimeOfDay(q, options, result.ReadTimestamp)); err != nil {
		return err
	}
	return h.writeAggregateResult(w, r, &result, q.encoding, request.Values)
}

// writeAggregateResult reserves the memory of the body before it allocates that.
func (h *handler) writeAggregateResult(w http.ResponseWriter, r *http.Request, result *router.AggregateResult, encoding Encoding, hasValues bool) error {
	size := countAggregateBytes(result, encoding, hasValues)
	if !reserveResponse(w, size) {
		return budget.ErrExhausted
	}
	var body []byte
	var err error
	encode := func() { body, err = appendAggregateResult(make([]byte, 0, size), result, encoding, hasValues) }
	if size > maxSmallBodyBytes {
		h.gateway.EncodeInTurn(r.Context(), encode)
	} else {
		encode()
	}
	if err == nil {
		h.sendBody(w, r, body)
	}
	return err
}

// countAggregateBytes returns an upper bound on the output of appendAggregateResult.
func countAggregateBytes(result *router.AggregateResult, encoding Encoding, hasValues bool) int {
	const maxNumberBytes = len("-9223372036854775808")
	groupBytes := len(`{"key":"","count":},`) + maxNumberBytes
	if hasValues {
		groupBytes += len(`,"sum":,"min":,"max":`) + 3*maxNumberBytes
	}
	size := len(`{"read_timestamp":"","groups":[]}`+"\n") + maxNumberBytes
	for _, group := range result.Groups {
		size += groupBytes + encoding.countEncodedBytes(group.Key)
	}
	return size
}

func (q *query) getAggregateRequest() router.AggregateRequest {
	interval := q.getScanRequest()
	request := router.AggregateRequest{
		Prefix: interval.Prefix, Start: interval.Start, End: interval.End,
		Separator: q.decodeData("separator", q.getText("separator")), Values: q.getBool("values"),
	}
	var err error
	if request.GroupSegments, err = strconv.Atoi(cmp.Or(q.getText("group_segments"), "0")); err != nil {
		q.recordError(newArgumentError("group_segments is %.64q, expected 0 to %d", q.getText("group_segments"), meta.MaxKeyBytes))
	}
	return request
}

// appendAggregateResult writes the JSON by hand, for the reasons of appendReadResult.
func appendAggregateResult(buffer []byte, result *router.AggregateResult, encoding Encoding, hasValues bool) ([]byte, error) {
	buffer = strconv.AppendInt(append(buffer, `{"read_timestamp":"`...), int64(result.ReadTimestamp), 10)
	buffer = append(buffer, `","groups":[`...)
	for i, group := range result.Groups {
		if i > 0 {
			buffer = append(buffer, ',')
		}
		var isValid bool
		if buffer, isValid = encoding.appendString(append(buffer, `{"key":`...), group.Key); !isValid {
			return nil, newArgumentError("group key %.64q is not valid UTF-8; use encoding=base64", group.Key)
		}
		if buffer = strconv.AppendInt(append(buffer, `,"count":`...), group.Count, 10); hasValues {
			buffer = strconv.AppendInt(append(buffer, `,"sum":`...), group.Sum, 10)
		}
		if hasValues && group.Count > 0 {
			buffer = strconv.AppendInt(append(buffer, `,"min":`...), group.Min, 10)
			buffer = strconv.AppendInt(append(buffer, `,"max":`...), group.Max, 10)
		}
		buffer = append(buffer, '}')
	}
	return append(buffer, "]}\n"...), nil
}
