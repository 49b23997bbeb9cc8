package snapshot

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/golden"
)

func TestGoldenFormats(t *testing.T) {
	f := golden.Open(t)
	for _, kind := range []messageKind{kindOffer, kindAccept, kindRefuse, kindChunk, kindLastChunk} {
		golden.AddFormat(f, fmt.Sprintf("message %d", kind), func(m *Message) []byte {
			m.kind, m.mayBeEarly = kind, false
			return m.encodeMessage()
		})
	}
	golden.AddFormat(f, "chunk of version 7", func(m *Message) []byte {
		m.kind = kindChunk
		return m.encodeMessage()
	})
}
