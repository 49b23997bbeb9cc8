package history

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/storage/blockfile"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/testing/golden"
)

func TestGoldenFormats(t *testing.T) {
	f, key := golden.Open(t), []byte("a\x00key")
	for _, v := range []Version{
		{Timestamp: 300, Value: []byte("v")}, {Timestamp: 400, Value: []byte("v"), ExpiresAt: 900}, {Timestamp: 500, IsTombstone: true},
	} {
		format := sortedRunID(7).getFormat()
		f.AddLine("version %d: %x %x", v.Timestamp, format.appendKey(nil, key, v.Timestamp), format.appendValue(nil, v))
		if !v.IsTombstone {
			f.AddLine("base %d: %x %x", v.Timestamp, baseFormat{}.appendKey(nil, key, v.Timestamp), baseFormat{}.appendValue(nil, v))
		}
	}
	f.AddLine("base bound key: %x", baseBoundKey)
	f.AddLine("expiry index key: %x", encodeIndexKey(900, key))
	golden.AddFormat(f, "range tombstone", func(tombstone *RangeTombstone) []byte { return tombstone.appendTo(nil) })
	golden.AddFormat(f, "sorted run summary", func(sample *struct{ rank rank }) []byte {
		run := sortedRun{
			rank: sample.rank, oldest: 2, newest: 3, expiries: expiryBounds{first: 4, last: 5}, sizeBytes: 6,
			intervals: []keyInterval{{[]byte("a"), []byte("b")}}, filter: []byte("filter"),
		}
		return run.encodeSummary()
	})
	run := sortedRun{rank: sortedRunID(7).makeRank(), files: []blockfile.File{{Index: engine.Extent{File: 1, Start: 2, End: 3}, LastKey: key}}}
	f.AddLine("summary with block files: %x", run.encodeSummary())
	run.isSparse = true
	f.AddLine("summary of a sparse sorted run: %x", run.encodeSummary())
}
