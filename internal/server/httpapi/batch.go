package httpapi

import (
	"net/http"
	"strings"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
)

const (
	batchPath = "/v1/write"
	// maxBatchBodyBytes admits the largest batch with every byte escaped as \u00XX, and the options of its writes.
	maxBatchBodyBytes = 6*meta.MaxRequestBytes + 512*meta.MaxRequestKeys
	// batchResultBytes is the most that the result of a write takes in the reply, apart from its message.
	batchResultBytes = 128
	// The messages of a batch's errors are shortened to maxMessageBytes each, and to maxBatchMessageBytes in all.
	maxMessageBytes, maxBatchMessageBytes = 512, 1 << 20
)

type batchBody struct {
	Writes boundedList[batchWriteBody] `json:"writes"`
	requestFields
}

type batchWriteBody struct {
	writeFields
	IsDeleted bool `json:"is_deleted"`
}

type batchResult struct {
	Timestamp string     `json:"timestamp,omitempty"`
	Error     *errorBody `json:"error,omitempty"`
}

// serveBatch returns an error only if it has started no write.
func (h *handler) serveBatch(w http.ResponseWriter, r *http.Request) error {
	var body batchBody
	var writes []router.Write
	q, err := h.receiveWrite(w, r, &body, func(q *query) {
		if len(body.Writes) == 0 {
			q.recordError(newArgumentError(`field "writes" is missing or empty`))
		}
		writes = decodeElements(q, "writes", body.Writes, func(write *batchWriteBody) router.Write { return q.getWrite(&write.writeFields, write.IsDeleted) })
	})
	if err != nil {
		return err
	}
	// The reply's memory is reserved first, because a refusal after the writes would say that none has taken effect.
	messageBytes := min(maxMessageBytes, maxBatchMessageBytes/len(writes))
	if memory := budget.GetReservation(r.Context()); memory != nil && !memory.Reserve(len(writes)*(batchResultBytes+messageBytes)) {
		return budget.ErrExhausted
	}
	results, err := h.gateway.WriteBatch(q.newContext(r), writes)
	if err != nil {
		return err
	}
	encoded := make([]batchResult, len(results))
	for index, result := range results {
		encoded[index] = encodeBatchResult(result, messageBytes)
	}
	h.sendBody(w, r, encodeJSON(map[string][]batchResult{"results": encoded}))
	return nil
}

func encodeBatchResult(result router.WriteResult, maxMessageBytes int) batchResult {
	if result.Err == nil {
		return batchResult{Timestamp: result.Timestamp.String()}
	}
	_, wrapped := encodeError(http.Header{}, result.Err)
	body := wrapped["error"]
	body.Message = strings.ToValidUTF8(body.Message[:min(len(body.Message), maxMessageBytes)], "")
	return batchResult{Error: &body}
}
