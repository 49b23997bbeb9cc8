package mvcc

import (
	"github.com/tidemark-db/tidemark/internal/base/blockio"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/rowcache"
)

const (
	// maxRunFillsPerRead keeps one large read from flushing the cache or paying twice for all its rows.
	maxRunFillsPerRead = 4
	// A scan with a row limit above maxFillingRowLimit adds nothing to a full cache.
	maxFillingRowLimit = maxRunFillsPerRead * maxRunKeyCount
	// maxScanMissCount is how many rows a scan looks up in the engine before it scans the rest there.
	maxScanMissCount = 8
	// scanAdmissionInterval is the share of scans that may fill a full cache. A fill triples the cost of a scan,
	// and only spans that are scanned repeatedly repay it.
	scanAdmissionInterval = 8
	// minRunKeyCount keeps short scans from cutting the key space into tiny runs.
	minRunKeyCount = 32
	// The first maxEstimatedPartCount parts of a short scan end where the indexes of the base suggest.
	// Only the later ones pass a long series of absent keys unread. journal/scans-from-disk.md has the measurements.
	maxEstimatedPartCount = 2
)

// Scan writes to rows the keys in span that exist at the timestamp at, in order. It stops after rowLimit
// rows, or after the row with which keys and values reach byteLimit; a byteLimit of zero means no limit.
// resumeKey is the first existing key that was not written, or nil if there is none.
// After an error, discard the rows written.
func (s *Store) Scan(span meta.Span, at hlc.Timestamp, rowLimit, byteLimit int, rows meta.RowWriter) (resumeKey []byte, err error) {
	resumeKey, _, err = s.ReadSpan(&meta.Read{Span: span, RowLimit: rowLimit, ByteLimit: byteLimit}, at, rows)
	return resumeKey, err
}

// ReadSpan is Scan with the span, the limits and the options of read. rowCount is the number of rows written or counted.
// With IsCacheOnly, it returns ErrNotCached rather than wait for the disk, or for a long series of absent keys.
func (s *Store) ReadSpan(read *meta.Read, at hlc.Timestamp, rows meta.RowWriter) (resumeKey []byte, rowCount int, err error) {
	output := rowcache.ScanOutput{Rows: rows, RowLimit: read.RowLimit, ByteLimit: read.ByteLimit, OmitsValues: read.Output == meta.OutputKeys}
	if read.Output == meta.OutputCount {
		output.Rows = nil
	}
	switch at = max(at, 0); {
	case read.IsCacheOnly && read.Blocks == nil:
		err = s.scanCache(read, at, &output)
	case read.IsReverse:
		err = s.scanReverse(read.Span, at, &output, read.Blocks)
	default:
		err = s.scanForward(read.Span, at, &output, read.Blocks)
	}
	return output.ResumeKey, read.RowLimit - output.RowLimit, err
}

func (s *Store) scanForward(span meta.Span, at hlc.Timestamp, output *rowcache.ScanOutput, blocks *blockio.Set) error {
	loader := rowLoader{store: s, at: at, blocks: blocks}
	scan := fillingScan{rowLoader: loader, span: span, remainingRunFills: maxRunFillsPerRead, output: *output}
	if (s.cache == nil || !scan.scanThroughCache()) && scan.err == nil {
		scan.err = s.scanEngine(scan.span, at, &scan.output, blocks)
	}
	*output = scan.output
	return scan.closeLoader()
}

func (s *Store) scanCache(read *meta.Read, at hlc.Timestamp, output *rowcache.ScanOutput) error {
	reason := rowcache.StopUncacheable
	if s.cache != nil && read.IsReverse {
		reason, _ = s.cache.ScanReverse(read.Span, at, output)
	} else if s.cache != nil {
		reason, _ = s.cache.Scan(read.Span, at, output)
	}
	if reason != rowcache.StopComplete {
		return ErrNotCached
	}
	return nil
}

// scanEngine reads span in parts. Each has its own view, as do the rows of the cache.
func (s *Store) scanEngine(span meta.Span, at hlc.Timestamp, output *rowcache.ScanOutput, blocks *blockio.Set) error {
	for partIndex := 0; ; partIndex++ {
		c, err := s.reader.OpenScanCursor(span, at)
		if err != nil {
			return err
		}
		c.RestrictToTimestamp()
		c.ExpectRows(blocks, output.RowLimit)
		var partEnd []byte
		if partIndex < maxEstimatedPartCount {
			partEnd = c.EndAfterExpectedRows()
		}
		for c.SeekKey(span.Start); c.MoveToRow() && output.AddVersion(c.Key, c.Version, at); {
			c.MoveToNextKey()
		}
		isComplete := c.IsValid || partEnd == nil
		if err = c.Close(); err != nil {
			return err
		}
		if span.Start = partEnd; isComplete {
			s.engineReadCount.Add(1)
			return nil
		}
	}
}

// fillingScan is a scan that loads what the cache lacks.
type fillingScan struct {
	rowLoader
	// span is the part that is left.
	span                         meta.Span
	output                       rowcache.ScanOutput
	remainingRunFills, missCount int
	hasFilledRun                 bool
}

// scanThroughCache returns false where the engine is faster for the rest of the span.
func (s *fillingScan) scanThroughCache() (isComplete bool) {
	for s.err == nil {
		var reason rowcache.StopReason
		switch reason, s.span.Start = s.store.cache.Scan(s.span, s.at, &s.output); reason {
		case rowcache.StopComplete:
			return true
		case rowcache.StopSkipLimit:
		case rowcache.StopUncacheable:
			return false
		case rowcache.StopMissingRun:
			if !s.tryRunFill() {
				return false
			}
		case rowcache.StopMissingRow:
			if s.missCount++; s.missCount > maxScanMissCount {
				return false
			}
			if !s.output.AddVersion(s.span.Start, s.loadVersion(s.span.Start), s.at) {
				return true
			}
			s.span.Start = append(s.span.Start, 0)
		}
	}
	return true
}

// isAdmitted reports whether the scan may fill a full cache. All attempts of a read get the same answer.
func (s *fillingScan) isAdmitted() bool {
	if s.blocks == nil {
		return s.store.uncoveredScanCount.Add(1)%scanAdmissionInterval == 0
	}
	if s.blocks.SequenceNumber == 0 {
		s.blocks.SequenceNumber = s.store.uncoveredScanCount.Add(1)
	}
	return s.blocks.SequenceNumber%scanAdmissionInterval == 0
}

// tryRunFill loads the next run, if that is worthwhile.
func (s *fillingScan) tryRunFill() bool {
	store, hasCapacity := s.store, s.store.cache.HasCapacity()
	// A cached row starts at its newest version, and would not reach back to an old read.
	if store.reader.HasSortedRunAbove(s.span, min(s.at, hlc.MaxTimestamp.Add(-maxFillAge)).Add(maxFillAge)) {
		return false
	}
	if hasCapacity && !s.hasFilledRun && s.blocks.IsFirstAttempt() {
		store.requestReadAhead(s.span.Start, s.at, true)
	}
	// A short scan would load a tiny run, or wait for rows that it does not need.
	if hasCapacity && s.output.RowLimit < minRunKeyCount {
		return false
	}
	// A large scan would only replace the working set with its own first rows.
	if !hasCapacity && s.output.RowLimit > maxFillingRowLimit {
		return false
	}
	if s.remainingRunFills == 0 || !hasCapacity && !s.hasFilledRun && !s.isAdmitted() {
		return false
	}
	keyCount := max(min(s.output.RowLimit, maxRunKeyCount-1)+1, minRunKeyCount)
	if hasCapacity {
		keyCount = maxRunKeyCount
	}
	loaded, err := store.fillRun(s.span, s.at, runLimits{keyCount: keyCount, blocks: s.blocks, endsAtEstimate: !s.hasFilledRun})
	// A run without a visible key costs no more than skipping its keys in the engine, and spares the next scans that.
	if !loaded.isStarted || loaded.hasVisibleKey || !store.cache.HasRun(s.span.Start, s.at) {
		s.remainingRunFills--
	}
	s.err, s.hasFilledRun = err, true
	return loaded.isStarted || store.cache.HasRun(s.span.Start, s.at)
}
