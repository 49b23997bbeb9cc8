package httpapi

import (
	"bufio"
	"bytes"
	"net/http"
	"slices"

	"golang.org/x/net/http/httpguts"
)

// maxRetainedHeaderBytes bounds the memory of the request that an idle connection keeps without a charge.
const maxRetainedHeaderBytes = 8 << 10

// inlinePrefixes are the starts of the requests that may be served inline.
var inlinePrefixes = [][]byte{[]byte("GET /v1/get?"), []byte("GET /v1/scan?")}

// requestText is the header of a request, divided around its query.
type requestText struct{ prefix, query, suffix []byte }

// splitRequest returns false unless input starts with one of inlinePrefixes and a query that needs no check by net/http, and ends like a header.
func splitRequest(input []byte) (text requestText, isCandidate bool) {
	index := slices.IndexFunc(inlinePrefixes, func(prefix []byte) bool { return bytes.HasPrefix(input, prefix) })
	if index < 0 || !bytes.HasSuffix(input, endOfHeader) {
		return text, false
	}
	rest := input[len(inlinePrefixes[index]):]
	end := slices.IndexFunc(rest, func(b byte) bool { return b <= ' ' || b > '~' })
	return requestText{inlinePrefixes[index], rest[:end], rest[end:]}, end > 0 && rest[end] == ' '
}

// requestParser parses the inline requests of one connection. A client's requests usually differ only in their queries.
// It then returns the previous request again with the new query, so handlers must neither change nor keep a request.
type requestParser struct {
	// previous is nil, or the result for prefix and suffix.
	previous       *http.Request
	prefix, suffix []byte
}

// parseRequest returns nil unless input is exactly one valid inline request without a body, after which the connection continues.
// prepare returns a copy of a new request for the connection.
func (p *requestParser) parseRequest(input []byte, prepare func(*http.Request) *http.Request) *http.Request {
	text, isCandidate := splitRequest(input)
	if !isCandidate {
		return nil
	}
	if request := p.previous; request != nil && bytes.Equal(text.prefix, p.prefix) && bytes.Equal(text.suffix, p.suffix) {
		request.RequestURI = string(input[len("GET ") : len(text.prefix)+len(text.query)])
		request.URL.RawQuery = request.RequestURI[len(request.RequestURI)-len(text.query):]
		return request
	}
	request := readSimpleRequest(input)
	if request == nil {
		return nil
	}
	if request = prepare(request); estimateHeaderBytes(input) <= maxRetainedHeaderBytes {
		p.previous, p.prefix, p.suffix = request, text.prefix, append(p.suffix[:0], text.suffix...)
	}
	return request
}

func readSimpleRequest(input []byte) *http.Request {
	reader := bufio.NewReaderSize(bytes.NewReader(input), len(input))
	request, err := http.ReadRequest(reader)
	if err != nil || reader.Buffered() > 0 || request.Proto != "HTTP/1.1" || request.Close || request.Body != http.NoBody ||
		request.Host == "" || !httpguts.ValidHostHeader(request.Host) {
		return nil
	}
	for name := range request.Header {
		if !httpguts.ValidHeaderFieldName(name) || name == "Expect" {
			return nil
		}
	}
	return request
}
