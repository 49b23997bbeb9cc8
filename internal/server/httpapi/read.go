package httpapi

import (
	"cmp"
	"net/http"
	"strconv"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/bufferpool"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
)

// jsonContentTypes is shared by all responses to reads, which saves each the work of Header.Set.
var jsonContentTypes = []string{jsonContentType}

func (h *handler) serveGet(w http.ResponseWriter, r *http.Request) error {
	q := parseQuery(r, getParameters)
	keys, options := q.getKeys(), h.getReadOptions(q, r)
	if q.err != nil {
		return q.err
	}
	if memory := budget.GetReservation(r.Context()); memory != nil && !memory.Reserve(len(keys)*decodedKeyBytes) {
		return budget.ErrExhausted
	}
	result, err := h.gateway.GetMany(q.newContext(r), keys, options)
	if err = cmp.Or(err, h.recheckTimeOfDay(q, options, result.ReadTimestamp)); err != nil {
		return err
	}
	return h.writeReadResult(w, r, &result, q.encoding, false)
}

func (h *handler) serveScan(w http.ResponseWriter, r *http.Request) error {
	q := parseQuery(r, scanParameters)
	request, options := q.getScanRequest(), h.getReadOptions(q, r)
	if q.err != nil {
		return q.err
	}
	page, err := h.gateway.ScanPage(q.newContext(r), request, options)
	if request.Cursor != "" {
		options.MinTimestamp = 0 // The cursor overrides it.
	}
	if err = cmp.Or(err, h.recheckTimeOfDay(q, options, page.ReadTimestamp)); err != nil {
		return err
	}
	return h.writeReadResult(w, r, &page, q.encoding, request.KeysOnly)
}

func (h *handler) getReadOptions(q *query, r *http.Request) router.ReadOptions {
	options := q.getReadOptions()
	if !q.hasTimeOfDay(&options) {
		return options
	}
	// A refusal needs no wait. Only the second check raises a bound, because the wait can change the floor.
	if q.recordError(h.gateway.CheckTimeOfDay(new(options))); q.err == nil {
		q.timeout, q.err = h.gateway.WaitForNodeClock(q.newContext(r), options.Route)
		if q.timeOfDayOffset = h.gateway.GetTimeOfDayOffset(); q.timeOfDayOffset != 0 {
			options = q.getReadOptions()
		}
		q.recordError(h.gateway.CheckTimeOfDay(&options))
	}
	return options
}

func (q *query) hasTimeOfDay(options *router.ReadOptions) bool {
	return options.Timestamp != 0 && hlc.IsTimeOfDay(q.getText("timestamp")) || options.MinTimestamp != 0 && hlc.IsTimeOfDay(q.getText("min_timestamp"))
}

// recheckTimeOfDay follows a read, during which the node may have learned of a correction of the cluster time.
func (h *handler) recheckTimeOfDay(q *query, options router.ReadOptions, readTimestamp hlc.Timestamp) error {
	if !q.hasTimeOfDay(&options) {
		return nil
	}
	if err := h.gateway.CheckTimeOfDay(&options); err != nil {
		return err
	}
	return meta.CheckTimeOfDayBound(readTimestamp, options.MinTimestamp)
}

// writeReadResult ends the lifetime of the rows of result.
func (h *handler) writeReadResult(w http.ResponseWriter, r *http.Request, result *router.ReadResult, encoding Encoding, omitsValues bool) error {
	const fieldsBytes = 128
	overheadBytes, dataBytes := fieldsBytes*(1+len(result.ServedBy))+fieldsBytes/2*len(result.Items)+len(result.Cursor), 0
	for _, item := range result.Items {
		if dataBytes += len(item.Key) + len(item.Value); item.ExpiresAt != 0 {
			overheadBytes += fieldsBytes / 2
		}
	}
	var encoded encodedResult
	if size := overheadBytes + dataBytes*4/3; size <= maxSmallBodyBytes {
		encoded = encodeResult(w, result, encoding, omitsValues, size)
	} else {
		encoded = h.encodeLargeResult(w, r, *result, encoding, omitsValues, overheadBytes)
	}
	defer bufferpool.RecycleBuffer(encoded.buffer)
	if admitted, isAdmitted := w.(*admittedWriter); isAdmitted {
		admitted.conn.memory.RecycleRowBuffers()
	}
	if encoded.err != nil {
		return encoded.err
	}
	// Escapes can make a small body several times its estimate.
	if !reserveResponse(w, max(encoded.reservedBytes, len(encoded.body))) {
		return budget.ErrExhausted
	}
	h.sendBody(w, r, encoded.body)
	return nil
}

// encodedResult has a body, or an error. The body starts in buffer, which is from the pool or nil.
type encodedResult struct {
	buffer, body  []byte
	reservedBytes int
	err           error
}

func encodeResult(w http.ResponseWriter, result *router.ReadResult, encoding Encoding, omitsValues bool, size int) encodedResult {
	if !reserveResponse(w, size) {
		return encodedResult{err: budget.ErrExhausted}
	}
	encoded := encodedResult{buffer: bufferpool.TakeBuffer(bufferpool.RoundSize(size)), reservedBytes: size}
	encoded.body, encoded.err = appendReadResult(encoded.buffer, result, encoding, omitsValues)
	return encoded
}

// encodeLargeResult adds the exact size of the keys and values to overheadBytes. It takes a copy of result, so that a small one stays on the stack.
func (h *handler) encodeLargeResult(w http.ResponseWriter, r *http.Request, result router.ReadResult, encoding Encoding, omitsValues bool, overheadBytes int) (encoded encodedResult) {
	h.gateway.EncodeInTurn(r.Context(), func() {
		size := overheadBytes
		for _, item := range result.Items {
			size += encoding.countEncodedBytes(item.Key) + encoding.countEncodedBytes(item.Value)
		}
		encoded = encodeResult(w, &result, encoding, omitsValues, size)
	})
	return encoded
}

// appendReadResult writes the JSON by hand: encoding/json would copy every value to a string,
// and would silently replace bytes that are not UTF-8.
func appendReadResult(buffer []byte, result *router.ReadResult, encoding Encoding, omitsValues bool) ([]byte, error) {
	buffer = strconv.AppendInt(append(buffer, `{"read_timestamp":"`...), int64(result.ReadTimestamp), 10)
	buffer = append(buffer, `","items":[`...)
	for i, item := range result.Items {
		if i > 0 {
			buffer = append(buffer, ',')
		}
		var isKeyValid, isValueValid bool
		buffer, isKeyValid = encoding.appendString(append(buffer, `{"key":`...), item.Key)
		if isValueValid = omitsValues; !omitsValues {
			buffer, isValueValid = encoding.appendString(append(buffer, `,"value":`...), item.Value)
		}
		if !isKeyValid || !isValueValid {
			return nil, newArgumentError("key %.64q or its value is not valid UTF-8; use encoding=base64", item.Key)
		}
		buffer = strconv.AppendInt(append(buffer, `,"timestamp":"`...), int64(item.Timestamp), 10)
		if item.ExpiresAt != 0 {
			buffer = strconv.AppendInt(append(buffer, `","expires_at":"`...), int64(item.ExpiresAt), 10)
		}
		buffer = append(buffer, `"}`...)
	}
	buffer = append(buffer, `],"served_by":[`...)
	for i, replica := range result.ServedBy {
		if i > 0 {
			buffer = append(buffer, ',')
		}
		buffer = strconv.AppendUint(append(buffer, `{"range_id":`...), uint64(replica.RangeID), 10)
		buffer = strconv.AppendUint(append(buffer, `,"node_id":`...), uint64(replica.NodeID), 10)
		buffer, _ = EncodingText.appendString(append(buffer, `,"region":`...), []byte(replica.Region))
		buffer = append(append(buffer, `,"role":"`...), replica.Role...)
		buffer = append(strconv.AppendBool(append(buffer, `","is_first_attempt":`...), replica.IsFirstAttempt), '}')
	}
	buffer = append(buffer, ']')
	if result.Cursor != "" {
		buffer = append(append(append(buffer, `,"cursor":"`...), result.Cursor...), '"')
	}
	return append(buffer, "}\n"...), nil
}
