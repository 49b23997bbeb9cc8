package dataservice

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
)

// ReadPoints implements router.LocalNode.
func (s *Service) ReadPoints(reads []meta.PointRead, output meta.PointWriter) {
	replies := s.acquireResponder(nil)
	defer s.releaseResponder(replies)
	counter := &countingWriter{output, replies}
	for chunk := range slices.Chunk(reads, dataprotocol.MaxSmallReadRows) {
		s.backgroundReader.runIfOpen(func() { s.config.Store.ReadPoints(chunk, counter) })
	}
}

// countingWriter counts the answers that its PointWriter takes.
type countingWriter struct {
	meta.PointWriter
	replies *responder
}

func (w *countingWriter) WritePoint(read *meta.PointRead, result meta.PointResult, value []byte, timestamp, expiresAt hlc.Timestamp) bool {
	isTaken := w.PointWriter.WritePoint(read, result, value, timestamp, expiresAt)
	if isTaken && !read.IsContinuation {
		w.replies.countSuccess(result.IsLeaseholder)
	}
	return isTaken
}
