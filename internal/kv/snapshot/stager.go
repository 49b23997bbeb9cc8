package snapshot

import (
	"bytes"
	"cmp"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/store/requeststore"
	"github.com/tidemark-db/tidemark/internal/storage/history"
	"github.com/tidemark-db/tidemark/internal/storage/mvcc"
)

// stager writes the chunks of a snapshot to a stage.
type stager struct {
	// head is the encoding before the chunks, and partial the start of a chunk whose end has not arrived.
	head, partial []byte
	span          meta.Span
	stage         *history.Stage
	// requests is nil before the empty chunk.
	requests *requeststore.TableWriter
}

// newStager returns what follows the head of encoded, or nil and all of encoded if the head is incomplete.
func newStager(versions *history.Store, encoded []byte, after hlc.Timestamp) (*stager, []byte) {
	decoder := wire.NewDecoder(encoded)
	head := decodeHead(decoder)
	if decoder.Err() != nil {
		return nil, encoded
	}
	chunks := decoder.ReadRest()
	s := &stager{head: bytes.Clone(encoded[:len(encoded)-len(chunks)]), span: head.State.Descriptor.Span}
	if s.stage = versions.NewStage(); after == 0 {
		s.stage.ClearSpan(s.span)
	}
	return s, chunks
}

// writePieces blocks.
func (s *stager) writePieces(encoded []byte, isLast bool) error {
	for s.partial = append(s.partial, encoded...); len(s.partial) > 0; {
		decoder := wire.NewDecoder(s.partial)
		chunk := decoder.ReadBytes()
		if decoder.Err() != nil {
			break
		}
		if err := s.writeChunk(chunk); err != nil {
			return err
		}
		s.partial = decoder.ReadRest()
	}
	if !isLast {
		return s.stage.Err()
	}
	if len(s.partial) > 0 || s.requests == nil {
		return cmp.Or(s.stage.Err(), wire.ErrMalformed)
	}
	return s.stage.Finish()
}

func (s *stager) writeChunk(chunk []byte) error {
	switch {
	case s.requests != nil:
		return requeststore.VisitChunk(s.span, chunk, s.requests.WriteRecord)
	case len(chunk) == 0:
		s.requests = requeststore.NewTableWriter(s.stage.NewUnversionedWriter(), s.span)
		return nil
	}
	return mvcc.VisitChunk(s.span, chunk, s.stage.AddVersion)
}
