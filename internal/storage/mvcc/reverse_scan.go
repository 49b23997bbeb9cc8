package mvcc

import (
	"bytes"
	"math"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/blockio"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/history"
	"github.com/tidemark-db/tidemark/internal/storage/rowcache"
)

// A window has about this many keys or bytes of values at most.
const maxWindowKeyCount, maxWindowBytes = 1024, 256 << 10

// scanReverse takes from the cache what it can. It reads the rest in windows, from the last to the first,
// each of which is an ascending scan. So only one implementation decides which versions of the layers are visible.
func (s *Store) scanReverse(span meta.Span, at hlc.Timestamp, output *rowcache.ScanOutput, blocks *blockio.Set) error {
	var window rowBuffer
	keyCount := max(min(output.RowLimit, maxRunKeyCount-1)+1, minRunKeyCount)
	for windowIndex := 0; span.EndsAfter(span.Start); windowIndex++ {
		// The engine continues after the cache's limit on skipped keys, because it passes absent and newer keys unread.
		if s.cache != nil {
			var reason rowcache.StopReason
			if reason, span.End = s.cache.ScanReverse(span, at, output); reason == rowcache.StopComplete {
				return nil
			}
		}
		start, hasNewerBlocks, err := s.reader.FindLastKeys(span, at, history.SuffixOptions{
			KeyCount: keyCount, SizeBytes: maxWindowBytes, EstimatesBase: blocks != nil && windowIndex < maxEstimatedPartCount, Blocks: blocks,
		})
		if err != nil {
			return err
		}
		fillsCache := !hasNewerBlocks && windowIndex < maxRunFillsPerRead && s.cache != nil &&
			(s.cache.HasCapacity() || output.RowLimit <= maxFillingRowLimit)
		if err := s.readWindow(meta.Span{Start: start, End: span.End}, at, fillsCache, &window, blocks); err != nil {
			return err
		}
		for _, row := range slices.Backward(window.rows) {
			if !output.AddVersion(row.key, row.Version, at) {
				return nil
			}
		}
		if bytes.Equal(start, span.Start) {
			break
		}
		span.End, keyCount = start, min(2*keyCount, maxWindowKeyCount)
	}
	return nil
}

// readWindow replaces the content of window with all rows of span.
func (s *Store) readWindow(span meta.Span, at hlc.Timestamp, fillsCache bool, window *rowBuffer, blocks *blockio.Set) error {
	window.rows, window.data = window.rows[:0], window.data[:0]
	if !fillsCache {
		return s.scanEngine(span, at, &rowcache.ScanOutput{Rows: window, RowLimit: math.MaxInt}, blocks)
	}
	for {
		output := rowcache.ScanOutput{Rows: window, RowLimit: maxFillingRowLimit}
		if err := s.scanForward(span, at, &output, blocks); err != nil || output.ResumeKey == nil {
			return err
		}
		span.Start = output.ResumeKey
	}
}

// rowBuffer is a meta.RowWriter that keeps copies.
type rowBuffer struct {
	rows []bufferedRow
	// data backs the keys and values.
	data []byte
}

type bufferedRow struct {
	key []byte
	history.Version
}

func (b *rowBuffer) WriteRow(key, value []byte, timestamp, expiresAt hlc.Timestamp) {
	b.data = append(append(b.data, key...), value...)
	copied := b.data[len(b.data)-len(key)-len(value):]
	b.rows = append(b.rows, bufferedRow{copied[:len(key)], history.Version{Timestamp: timestamp, Value: copied[len(key):], ExpiresAt: expiresAt}})
}
