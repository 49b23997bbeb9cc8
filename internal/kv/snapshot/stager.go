package snapshot

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/store/requeststore"
	"github.com/tidemark-db/tidemark/internal/storage/history"
	"github.com/tidemark-db/tidemark/internal/storage/mvcc"
)

// stager writes the blocks of a snapshot to a stage.
type stager struct {
	// head is the encoding before the blocks, and partial the start of a block whose end has not arrived.
	head, partial []byte
	span          meta.Span
	stage         *history.Stage
	// checkVacancy is nil unless the snapshot creates a replica, and no chunk has been written.
	checkVacancy func() error
	// mayHaveRequests is false if the store is known to hold no request record in span.
	mayHaveRequests bool
	// hasAllVersions is true after the empty block, and requests is nil until the next one.
	hasAllVersions bool
	requests       *requeststore.TableWriter
}

// startStaging sets stager, unless the head of the snapshot is incomplete.
func (t *incoming) startStaging(stages history.Stager, unversioned history.Unversioned) {
	encoded := t.encoded
	decoder := wire.NewDecoder(encoded)
	head := decodeHead(decoder)
	if decoder.Err() != nil {
		return
	}
	blocks := decoder.ReadRest()
	s := &stager{head: bytes.Clone(encoded[:len(encoded)-len(blocks)]), span: head.State.Descriptor.Span, mayHaveRequests: true}
	if t.createsReplica {
		s.stage = stages.NewBaseStage(s.span, t.offer.Closed)
		s.checkVacancy = func() error {
			key, err := requeststore.New(unversioned).FindFirstKey(s.span)
			s.mayHaveRequests = key != nil
			return cmp.Or(err, s.stage.CheckVacancy())
		}
	} else if s.stage = stages.NewStage(); t.after == 0 {
		s.stage.ClearSpan(s.span)
	}
	t.stager, t.encoded, t.unstaged = s, nil, [][]byte{blocks}
}

// writeChunks blocks.
func (s *stager) writeChunks(chunks [][]byte, isLast bool) error {
	if check := s.checkVacancy; check != nil {
		s.checkVacancy = nil
		if err := check(); err != nil {
			return err
		}
	}
	for _, chunk := range chunks {
		if err := s.writeChunk(chunk); err != nil {
			return err
		}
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
	for s.partial = appendOwned(s.partial, chunk); len(s.partial) > 0; {
		decoder := wire.NewDecoder(s.partial)
		block := decoder.ReadBytes()
		if decoder.Err() != nil {
			return s.stage.Err() // The rest of the block is in later chunks.
		}
		if err := s.writeBlock(block); err != nil {
			return err
		}
		s.partial = decoder.ReadRest()
	}
	s.partial = nil // It would keep the chunk in memory.
	return nil
}

func (s *stager) writeBlock(block []byte) error {
	switch {
	case s.requests != nil:
		return requeststore.VisitBlock(s.span, block, s.requests.WriteRecord)
	case s.hasAllVersions:
		if s.requests = requeststore.NewTableWriter(s.stage.NewUnversionedWriter()); string(block) == keepRequestsMarker {
			return nil
		}
		if s.mayHaveRequests {
			s.requests.ClearSpan(s.span)
		}
		return s.writeBlock(block)
	case len(block) == 0:
		s.hasAllVersions = true
		return nil
	}
	return mvcc.VisitBlock(s.span, block, s.stage.AddVersion, s.stage.AddRangeTombstone)
}

// appendOwned is append for a caller that gives up added, which then need not be copied to an empty buffer.
func appendOwned(buffer, added []byte) []byte {
	if len(buffer) == 0 {
		return slices.Clip(added)
	}
	return append(buffer, added...)
}
