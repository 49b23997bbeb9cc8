package httpapi

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"sort"
	"strconv"
	"unicode/utf8"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/bufferpool"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/net/socket"
)

// WatchPath is the endpoint whose requests need a context of gateway.WithAuthorizer.
const WatchPath = "/v1/watch"

var watchParameters = slices.Concat([]string{"prefix", "start", "end", "timestamp", "cursor", "snapshot"}, writeParameters)

type watchMemoryKey struct{}

// WithWatchMemory returns the context of a request whose watch is charged to pool. The server must use EnableAdmission.
func WithWatchMemory(ctx context.Context, pool *budget.StreamPool) context.Context {
	return context.WithValue(ctx, watchMemoryKey{}, pool)
}

// newStreamMemory returns nil without WithWatchMemory.
func newStreamMemory(ctx context.Context, encoding Encoding) *budget.Stream {
	pool, hasPool := ctx.Value(watchMemoryKey{}).(*budget.StreamPool)
	if !hasPool {
		return nil
	}
	client := ctx.Value(connKey{}).(*clientConn).client
	return pool.NewStream(budget.Consumer{
		GetProgress:       func() int64 { return socket.GetAcknowledgedBytes(client) },
		GetUnsentBytes:    func() int64 { return socket.GetUnsentBytes(client) },
		Disconnect:        func() { _ = client.Close() },
		CountEncodedBytes: encoding.countEncodedBytes,
	})
}

// serveWatch streams JSON lines. An error after the first line is the last line.
func (h *handler) serveWatch(w http.ResponseWriter, r *http.Request) error {
	q := parseQuery(r, watchParameters)
	keys := q.getScanRequest()
	request := router.WatchRequest{
		Prefix: keys.Prefix, Start: keys.Start, End: keys.End, Cursor: keys.Cursor, Snapshot: q.getBool("snapshot"), Timestamp: h.getReadOptions(q, r).Timestamp,
	}
	if q.err != nil {
		return q.err
	}
	stream := watchStream{writer: w, encoding: q.encoding, isHeaderOnly: r.Method == http.MethodHead}
	memory := newStreamMemory(r.Context(), q.encoding)
	err := h.gateway.ServeWatch(budget.WithStream(q.newContext(r), memory), request, func(batch router.WatchBatch) error {
		return memory.RunSend(func() error { return stream.sendBatch(batch) })
	})
	if !stream.hasStarted {
		return err
	}
	_, body := encodeError(http.Header{}, err)
	_ = json.NewEncoder(w).Encode(body) // This fails only if the client has gone.
	return nil
}

type watchStream struct {
	writer     http.ResponseWriter
	encoding   Encoding
	hasStarted bool
	// isHeaderOnly ends the watch at its first batch. The response to HEAD has no body, so no write would ever fail.
	isHeaderOnly bool
	// position is the last resolved timestamp, which is repeated as a keepalive.
	position router.WatchBatch
}

func (s *watchStream) sendBatch(batch router.WatchBatch) error {
	if batch.ResolvedTimestamp != 0 {
		s.position = router.WatchBatch{ResolvedTimestamp: batch.ResolvedTimestamp, Cursor: batch.Cursor}
	} else if len(batch.Changes) == 0 && batch.Cursor == "" {
		batch = s.position
	}
	sizeBytes := 2 * len(batch.Cursor)
	for i := range batch.Changes {
		sizeBytes += (batch.Changes[i].GetSizeBytes()-len(batch.Changes[i].Value))*4/3 + s.encoding.countEncodedBytes(batch.Changes[i].Value)
	}
	buffer := bufferpool.TakeBuffer(bufferpool.RoundSize(sizeBytes))
	defer bufferpool.RecycleBuffer(buffer)
	lines, err := AppendWatchLines(buffer, &batch, s.encoding)
	if !s.isHeaderOnly && (err != nil || len(lines) == 0) {
		return err
	}
	if header := s.writer.Header(); !s.hasStarted {
		s.hasStarted = true
		header.Set("Content-Type", "application/x-ndjson")
		header.Set("Cache-Control", "no-store")
		header.Set("X-Accel-Buffering", "no") // nginx would hold the lines back.
	}
	if s.isHeaderOnly {
		return http.ErrBodyNotAllowed
	}
	if _, err := s.writer.Write(lines); err != nil {
		return err
	}
	return http.NewResponseController(s.writer).Flush()
}

// AppendWatchLines appends one JSON line for each change of batch, and one for its cursor.
func AppendWatchLines(buffer []byte, batch *router.WatchBatch, encoding Encoding) ([]byte, error) {
	for i := range batch.Changes {
		if change := &batch.Changes[i]; change.Kind == router.ChangeDeleteRange && len(change.Key) > 0 && encoding.roundBound(change.Key) == nil {
			continue // The interval has no text key.
		}
		var isValid bool
		if buffer, isValid = appendChange(buffer, &batch.Changes[i], encoding); !isValid {
			return nil, newArgumentError("key %.64q or its value is not valid UTF-8; use the encoding base64", batch.Changes[i].Key)
		}
		if batch.IsSnapshot {
			buffer = append(buffer, `,"is_snapshot":true`...)
		}
		buffer = append(buffer, "}\n"...)
	}
	if batch.Cursor == "" {
		return buffer, nil
	}
	if buffer = append(buffer, '{'); batch.ResolvedTimestamp != 0 {
		buffer = append(appendTimestamp(buffer, `"resolved_timestamp":`, batch.ResolvedTimestamp), ',')
	}
	return append(append(append(buffer, `"cursor":"`...), batch.Cursor...), "\"}\n"...), nil
}

// appendChange leaves the object open.
func appendChange(buffer []byte, change *router.Change, encoding Encoding) (_ []byte, isValid bool) {
	isValid = true
	appendField := func(name string, data []byte) {
		var isFieldValid bool
		buffer, isFieldValid = encoding.appendString(append(buffer, name...), data)
		isValid = isValid && isFieldValid
	}
	switch change.Kind {
	case router.ChangeDeleteRange:
		appendField(`{"start":`, encoding.roundBound(change.Key))
		appendField(`,"end":`, encoding.roundBound(change.End))
	case router.ChangePut:
		appendField(`{"key":`, change.Key)
		appendField(`,"value":`, change.Value)
	default:
		appendField(`{"key":`, change.Key)
	}
	if change.Kind != router.ChangePut {
		buffer = append(buffer, `,"is_deleted":true`...)
	}
	if change.Kind == router.ChangeExpire {
		buffer = append(buffer, `,"is_expired":true`...)
	}
	if buffer = appendTimestamp(buffer, `,"timestamp":`, change.Timestamp); change.ExpiresAt != 0 {
		buffer = appendTimestamp(buffer, `,"expires_at":`, change.ExpiresAt)
	}
	return buffer, isValid
}

// roundBound returns the lowest text at or above a bound, which selects the same text keys. A range can end within a character.
// It returns the bound itself in base64, and nil, which is the end of the keyspace, if no text is above it.
func (e Encoding) roundBound(bound []byte) []byte {
	if e == EncodingBase64 || utf8.Valid(bound) {
		return bound
	}
	for length := range slices.Backward(bound) {
		if !utf8.Valid(bound[:length]) {
			continue
		}
		const surrogateStart, surrogateCount = 0xd800, 0x800
		formatCharacter := func(index int) string { return string(rune(index + surrogateCount*min(index/surrogateStart, 1))) }
		characterCount := int(utf8.MaxRune) + 1 - surrogateCount
		if index := sort.Search(characterCount, func(index int) bool { return formatCharacter(index) >= string(bound[length:]) }); index < characterCount {
			return append(bound[:length:length], formatCharacter(index)...)
		}
	}
	return nil
}

func appendTimestamp(buffer []byte, name string, timestamp router.Timestamp) []byte {
	return append(strconv.AppendInt(append(append(buffer, name...), '"'), int64(timestamp), 10), '"')
}
