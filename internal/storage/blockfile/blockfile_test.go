package blockfile

import (
	"bytes"
	"fmt"
	"slices"
	"sort"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/storage/engine/memengine"
	"github.com/tidemark-db/tidemark/internal/testing/golden"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

type row struct {
	key []byte
	Version
}

func (r row) String() string { return fmt.Sprintf("%q %v", r.key, r.Version) }

func (r row) isBefore(key []byte, at hlc.Timestamp) bool {
	return bytes.Compare(r.key, key) < 0 || bytes.Equal(r.key, key) && r.Timestamp > at
}

func writeRows(t rapid.TB, rows []row, options Options) (engine.Iterator, []File) {
	storage := memengine.New()
	ingestion := storage.NewIngestion()
	w := NewWriter(ingestion, options)
	for index, r := range rows {
		if index > 0 && bytes.Equal(r.key, rows[index-1].key) {
			w.AddOverwritten(&r.Version)
		} else {
			w.AddKey(r.key, &r.Version)
		}
	}
	files := w.Finish()
	testkit.RequireNoError(t, ingestion.Commit())
	view, err := storage.NewIterator(nil, nil)
	testkit.RequireNoError(t, err)
	return view, files
}

const maxTimestamp = 200

var keyGenerator = rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 'a', 0xff}), 0, 5)

func drawFiles(t *rapid.T) (rows []row, _ engine.Iterator, _ []File) {
	keys := rapid.SliceOfNDistinct(keyGenerator, rapid.SampledFrom([]int{1, 100}).Draw(t, "minKeyCount"), 200, func(key []byte) string { return string(key) }).Draw(t, "keys")
	slices.SortFunc(keys, bytes.Compare)
	for _, key := range keys {
		step := rapid.SampledFrom([]hlc.Timestamp{maxTimestamp, maxTimestamp, 70, 3}).Draw(t, "step")
		for at := hlc.Timestamp(rapid.IntRange(1, maxTimestamp).Draw(t, "newest")); at > 0; at -= step {
			v := Version{Timestamp: at, IsTombstone: at%5 == 0}
			if !v.IsTombstone {
				v.Value, v.ExpiresAt = bytes.Repeat(fmt.Append(nil, at), int(at%4*at%50)), at%2*(at+1)
			}
			rows = append(rows, row{key, v})
		}
	}
	view, files := writeRows(t, rows, Options{
		BlockBytes: rapid.SampledFrom([]int{1, 100, 1000}).Draw(t, "blockBytes"), FileBytes: rapid.SampledFrom([]int64{0, 3000, 1 << 20}).Draw(t, "fileBytes"),
		HasFilters: rapid.Bool().Draw(t, "hasFilters"),
	})
	return rows, view, files
}

func drawTimestamp(t *rapid.T) hlc.Timestamp {
	return hlc.Timestamp(rapid.IntRange(0, maxTimestamp).Draw(t, "at"))
}

// requireRow checks that a move has reached the first of expected, or the end if there is none.
func requireRow(t *rapid.T, c *Cursor, isValid bool, expected []row) {
	if isValid && c.LargeValue != nil {
		c.Value = c.ReadLargeValue(c.LargeValue)
	}
	testkit.RequireNoError(t, c.Err)
	if actual := (row{c.Key, c.Version}); isValid != (len(expected) > 0) || isValid && actual.String() != expected[0].String() {
		t.Fatalf("the move returned %t at %v, expected %v", isValid, actual, expected[:min(len(expected), 1)])
	}
}

func skipRowsBefore(rows []row, key []byte, at hlc.Timestamp) []row {
	return rows[sort.Search(len(rows), func(index int) bool { return !rows[index].isBefore(key, at) }):]
}

func openSpan(t *rapid.T) (*Cursor, []row) {
	rows, view, files := drawFiles(t)
	c := OpenCursor(view, files)
	t.Cleanup(c.Close)
	if rapid.Bool().Draw(t, "hasSpan") {
		c.Span = meta.Span{Start: keyGenerator.Draw(t, "start"), End: keyGenerator.Draw(t, "end")}
	}
	return c, slices.DeleteFunc(rows, func(r row) bool { return !c.Span.ContainsKey(r.key) })
}

func TestLookupsMatchModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rows, view, files := drawFiles(t)
		c := OpenCursor(view, files)
		defer c.Close()
		for range 100 {
			key, at := keyGenerator.Draw(t, "key"), drawTimestamp(t)
			expected := skipRowsBefore(rows, key, at)
			if len(expected) > 0 && !bytes.Equal(expected[0].key, key) {
				expected = nil
			}
			requireRow(t, c, c.FindVersion(key, at, true), expected)
		}
	})
}

func TestAscendingMovesMatchModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c, rows := openSpan(t)
		var expected []row
		for range 200 {
			var isValid bool
			key, at := keyGenerator.Draw(t, "key"), drawTimestamp(t)
			switch kind := rapid.IntRange(0, 9).Draw(t, "kind"); {
			case len(expected) == 0 || kind == 9:
				isValid, expected = c.Seek(key, at), skipRowsBefore(rows, key, at)
			case kind < 5:
				isValid, expected = c.MoveToNext(), expected[1:]
			default:
				if kind < 8 || !expected[0].isBefore(key, at) {
					key, at = expected[0].key, at%expected[0].Timestamp
				}
				isValid, expected = c.SkipTo(key, at), skipRowsBefore(expected, key, at)
			}
			requireRow(t, c, isValid, expected)
		}
	})
}

func TestScansOmitOnlyKeysAboveMaxTimestamp(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c, rows := openSpan(t)
		c.MaxTimestamp = drawTimestamp(t)
		isVisible := func(timestamp hlc.Timestamp) bool { return c.MaxTimestamp == 0 || timestamp <= c.MaxTimestamp }
		var expected, ascending, descending []string
		end, rowCount := keyGenerator.Draw(t, "seekEnd"), 0
		addKey := func(keys []string, key []byte, timestamp hlc.Timestamp) []string {
			if isVisible(timestamp) && (meta.Span{End: end}).EndsAfter(key) {
				return append(keys, string(key))
			}
			return keys
		}
		for _, r := range rows {
			expected = addKey(expected, r.key, r.Timestamp)
		}
		for isValid := c.Seek(nil, hlc.MaxTimestamp); isValid; isValid = c.MoveToNext() {
			ascending, rowCount = addKey(ascending, c.Key, c.Timestamp), rowCount+1
		}
		if !slices.Equal(ascending, expected) || rowCount != len(rows) && !c.HasOmittedVersions {
			t.Fatalf("the scan read %q in %d of %d rows, expected %q", ascending, rowCount, len(rows), expected)
		}
		for isValid := c.SeekBefore(end); isValid; isValid = c.MoveToPreviousKey() {
			if isVisible(c.GetOldestTimestamp()) {
				descending = append(descending, string(c.Key))
			}
		}
		if slices.Reverse(descending); c.Err != nil || !slices.Equal(descending, slices.Compact(expected)) {
			t.Fatalf("the descending scan read %q with error %v, expected %q", descending, c.Err, expected)
		}
	})
}

// damagedView inverts one byte of a file.
type damagedView struct {
	engine.Iterator
	offset uint64
}

type damagedReader struct {
	engine.FileReader
	offset uint64
}

func (v damagedView) NewFileReader() engine.FileReader {
	return damagedReader{v.Iterator.NewFileReader(), v.offset}
}

func (r damagedReader) ReadBytes(extent engine.Extent, readAheadEnd uint64) ([]byte, error) {
	stored, err := r.FileReader.ReadBytes(extent, readAheadEnd)
	if extent.Start <= r.offset && r.offset < extent.End {
		stored = bytes.Clone(stored)
		stored[r.offset-extent.Start] ^= 0xff
	}
	return stored, err
}

func (r damagedReader) ReadIndex(extent engine.Extent, verify func(engine.Extent, []byte) error) ([]byte, error) {
	stored, _ := r.ReadBytes(extent, 0)
	return stored, verify(extent, stored)
}

func writeSampleFile(t *testing.T) (engine.Iterator, []File) {
	t.Helper()
	return writeRows(t, []row{
		{[]byte("a"), Version{Timestamp: 500, IsTombstone: true}},
		{[]byte("a"), Version{Timestamp: 400, Value: []byte("v"), ExpiresAt: 900}},
		{[]byte("a"), Version{Timestamp: 300, Value: []byte("v")}},
		{[]byte("b"), Version{Timestamp: 200, Value: []byte("w")}},
		{[]byte("c"), Version{Timestamp: 100, Value: make([]byte, 16*blocksPerLargeValue)}},
	}, Options{BlockBytes: 16, FileBytes: 1 << 20, HasFilters: true})
}

func TestScanDetectsDamageOfAnyByte(t *testing.T) {
	view, files := writeSampleFile(t)
	for offset := range files[0].Index.End {
		c := OpenCursor(damagedView{view, offset}, files)
		for isValid := c.Seek(nil, hlc.MaxTimestamp); isValid; isValid = c.MoveToNext() {
			if c.LargeValue != nil {
				c.ReadLargeValue(c.LargeValue)
			}
		}
		if c.Err == nil {
			t.Errorf("the scan missed the damage at offset %d", offset)
		}
		c.Close()
	}
}

func TestGoldenFormats(t *testing.T) {
	f := golden.Open(t)
	view, files := writeSampleFile(t)
	stored, err := view.NewFileReader().ReadBytes(engine.Extent{File: files[0].Index.File, End: files[0].Index.End}, 0)
	testkit.RequireNoError(t, err)
	f.AddLine("file: %x", stored)
	// These separators need an inner node.
	var rows []row
	for index := range 40 {
		rows = append(rows, row{fmt.Appendf(nil, "k%02d", index), Version{Timestamp: 1, Value: []byte("0123456789abcdef")}})
	}
	view, files = writeRows(t, rows, Options{BlockBytes: 16, FileBytes: 1 << 20})
	stored, err = view.NewFileReader().ReadIndex(files[0].Index, verifyIndex)
	testkit.RequireNoError(t, err)
	var x index
	testkit.RequireNoError(t, x.decodeIndex(stored))
	f.AddLine("separators: %x", x.separators.AppendTo(nil))
}
