package httpapi

import (
	"bytes"
	"context"
	"net/http"
	"strconv"
	"strings"
	"sync"

	"github.com/klauspost/compress/gzip"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/bufferpool"
)

// maxSmallBodyBytes is the largest response that is encoded without EncodeInTurn, and that is never compressed.
const maxSmallBodyBytes = 16 << 10

// compressors holds writers of about a megabyte each. EncodeInTurn bounds how many are in use.
var compressors = sync.Pool{New: func() any {
	compressor, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // The level is valid.
	return compressor
}}

// sendBody sends JSON with status 200. The caller has reserved the memory of body.
// It compresses a large body if the client accepts that, and the memory for a second copy is free.
func (h *handler) sendBody(w http.ResponseWriter, r *http.Request, body []byte) {
	header := w.Header()
	if len(body) > maxSmallBodyBytes {
		header.Add("Vary", "Accept-Encoding")
		if memory := budget.GetReservation(r.Context()); acceptsGzip(r.Header) && (memory == nil || memory.Reserve(len(body))) {
			buffer := bufferpool.TakeBuffer(bufferpool.RoundSize(len(body)))
			defer bufferpool.RecycleBuffer(buffer)
			body = h.appendCompressed(r.Context(), buffer, body)
			header.Set("Content-Encoding", "gzip")
		}
	}
	header["Content-Type"], header["Content-Length"] = jsonContentTypes, []string{strconv.Itoa(len(body))}
	// This fails only if the client has gone.
	_, _ = w.Write(body)
}

func (h *handler) appendCompressed(ctx context.Context, buffer, body []byte) []byte {
	output := bytes.NewBuffer(buffer)
	h.gateway.EncodeInTurn(ctx, func() {
		compressor := compressors.Get().(*gzip.Writer)
		compressor.Reset(output)
		// A bytes.Buffer returns no error.
		_, _ = compressor.Write(body)
		_ = compressor.Close()
		compressor.Reset(nil)
		compressors.Put(compressor)
	})
	return output.Bytes()
}

// acceptsGzip reports whether Accept-Encoding names gzip with a weight above zero.
func acceptsGzip(header http.Header) bool {
	for _, field := range header["Accept-Encoding"] {
		for element := range strings.SplitSeq(field, ",") {
			coding, weight, _ := strings.Cut(strings.ToLower(strings.ReplaceAll(element, " ", "")), ";q=")
			if coding == "gzip" {
				return weight == "" || strings.Trim(weight, "0.") != ""
			}
		}
	}
	return false
}
