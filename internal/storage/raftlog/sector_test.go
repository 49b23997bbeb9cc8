package raftlog

import (
	"compress/gzip"
	"errors"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// lastWrite is a segment before and after a sync that took one write, whose block has lastSectorCount sectors from start.
type lastWrite struct {
	segment       uint64
	before, after []byte
	start         int
}

const lastSectorCount = 4

// listLastWrites returns a write over unused sectors, and one over the blocks of a removed segment. Both cross a page boundary.
func listLastWrites(t *testing.T) map[string]lastWrite {
	t.Helper()
	writes := map[string]lastWrite{}
	for name, removedCount := range map[string]int{"new file": 0, "reused file": 2} {
		fs := vfs.NewMem()
		log := openLog(t, fs)
		var w lastWrite
		for range removedCount {
			w.segment = fillSegment(t, log, 2)
		}
		testkit.RequireNoError(t, syncRecords(log, strings.Repeat("a", 5*sectorBytes)))
		w.before, w.start = readFile(t, fs, log.getSegmentPath(w.segment)), int(log.writer.end)
		testkit.RequireNoError(t, syncRecords(log, strings.Repeat("\x00", (lastSectorCount-1)*sectorBytes)))
		w.after = readFile(t, fs, log.getSegmentPath(w.segment))
		if !slices.Equal(w.before[:w.start], w.after[:w.start]) {
			t.Fatalf("%s: the sync has changed a slot or an earlier block", name)
		}
		writes[name] = w
	}
	return writes
}

func countNewestRecords(segment uint64, data []byte) (recordCount int, err error) {
	reader, err := newSegmentReader(vfs.NewMemFile(data), segment)
	if err == nil {
		err = reader.replayNewest(func([]byte) error { recordCount++; return nil })
	}
	return recordCount, err
}

func TestEverySubsetOfSectorsIsATornWrite(t *testing.T) {
	for name, w := range listLastWrites(t) {
		for writtenSectors := range 1<<lastSectorCount - 1 {
			data := slices.Clone(w.before)
			for index := range lastSectorCount {
				if offset := w.start + index*sectorBytes; writtenSectors>>index&1 != 0 {
					copy(data[offset:][:sectorBytes], w.after[offset:])
				}
			}
			if recordCount, err := countNewestRecords(w.segment, data); recordCount != 1 || err != nil {
				t.Errorf("%s, sectors %04b: replayed %d records with error %v, expected 1", name, writtenSectors, recordCount, err)
			}
		}
	}
}

// The sectors before the half-written one are new, and those after it are either all old or all new.
func TestHalfWrittenSectorIsATornWrite(t *testing.T) {
	for name, w := range listLastWrites(t) {
		for index := range lastSectorCount {
			for _, writtenBytes := range []int{1, blockHeaderBytes - 1, blockHeaderBytes, sectorBytes / 2, sectorDataBytes} {
				offset := w.start + index*sectorBytes
				for _, oldEnd := range []int{offset + sectorBytes, len(w.before)} {
					data := slices.Clone(w.after)
					copy(data[offset+writtenBytes:oldEnd], w.before[offset+writtenBytes:])
					if recordCount, err := countNewestRecords(w.segment, data); recordCount != 1 || err != nil {
						t.Errorf("%s, %d bytes of sector %d, old up to %d: replayed %d records with error %v, expected 1", name, writtenBytes, index, oldEnd, recordCount, err)
					}
				}
			}
		}
	}
}

// The unused sector that pads a write to its page boundary replaces one of the removed segment.
func TestHalfWrittenPaddingKeepsTheLastWrite(t *testing.T) {
	w := listLastWrites(t)["reused file"]
	data, offset := slices.Clone(w.after), w.start+lastSectorCount*sectorBytes+sectorBytes/2
	copy(data[offset:], w.before[offset:])
	if recordCount, err := countNewestRecords(w.segment, data); recordCount != 2 || err != nil {
		t.Errorf("replayed %d records with error %v, expected 2", recordCount, err)
	}
}

// The bytes of a half-written sector are damage if a later block proves that the sync had returned.
func TestHalfWrittenSectorBeforeALaterBlockIsReported(t *testing.T) {
	fs := vfs.NewMem()
	log := openLog(t, fs)
	testkit.RequireNoError(t, syncRecords(log, "first"))
	before, offset := readFile(t, fs, log.getSegmentPath(0)), int(log.writer.end)+sectorBytes/2
	testkit.RequireNoError(t, errors.Join(syncRecords(log, "second"), syncRecords(log, "third")))
	data := readFile(t, fs, log.getSegmentPath(0))
	copy(data[offset:][:sectorBytes/2], before[offset:])
	if _, err := countNewestRecords(0, data); !errors.Is(err, ErrCorrupt) {
		t.Errorf("the replay returned %v, expected ErrCorrupt", err)
	}
}

// The sync has not returned, so dropping its block would lose nothing. Damage that zeroes half of a synced sector leaves the same bytes.
func TestKnownIssueSectorWithOnlyItsEndWrittenStopsTheReplay(t *testing.T) {
	w := listLastWrites(t)["new file"]
	data := slices.Clone(w.after)
	copy(data[w.start:][:sectorBytes/2], w.before[w.start:])
	_, violation := countNewestRecords(w.segment, data)
	if violation != nil && !errors.Is(violation, ErrCorrupt) {
		t.Fatalf("the replay returned %v, expected nil or ErrCorrupt", violation)
	}
	testkit.RequireKnownIssue(t, violation)
}

func TestDamageToAnySectorOfTheLastWriteIsReported(t *testing.T) {
	damages := map[string]func(rest []byte){
		"first byte":       func(rest []byte) { rest[0] ^= 1 },
		"last data byte":   func(rest []byte) { rest[sectorDataBytes-1] ^= 1 },
		"unused tag":       func(rest []byte) { byteOrder.PutUint32(rest[sectorDataBytes:], unusedTag) },
		"checksum":         func(rest []byte) { rest[sectorBytes-1] ^= 1 },
		"flipped tag":      func(rest []byte) { rest[sectorDataBytes] ^= 2 },
		"zeroed end":       func(rest []byte) { clear(rest[sectorBytes/2 : sectorBytes]) },
		"overwritten":      func(rest []byte) { copy(rest, strings.Repeat("g", sectorBytes)) },
		"zeroed sector":    func(rest []byte) { clear(rest[:sectorBytes]) },
		"zeros to the end": func(rest []byte) { clear(rest) },
	}
	for name, w := range listLastWrites(t) {
		for damageName, damage := range damages {
			for index := range lastSectorCount {
				data := slices.Clone(w.after)
				damage(data[w.start+index*sectorBytes:])
				if _, err := countNewestRecords(w.segment, data); !errors.Is(err, ErrCorrupt) {
					t.Errorf("%s, sector %d, %s: the replay returned %v, expected ErrCorrupt", name, index, damageName, err)
				}
			}
		}
	}
}

// Commit 5fbf26e wrote the segment, with one sync per record and one without a record.
func TestSegmentOfPackedFormatIsReplayedAndNotReused(t *testing.T) {
	compressed, err := os.ReadFile("testdata/packed-format.log.gz")
	testkit.RequireNoError(t, err)
	input, err := gzip.NewReader(strings.NewReader(string(compressed)))
	testkit.RequireNoError(t, err)
	data, err := io.ReadAll(input)
	fs := vfs.NewMem()
	testkit.RequireNoError(t, errors.Join(err, fs.MkdirAll(testDirectory, 0o700)))
	writeFile(t, fs, fs.PathJoin(testDirectory, formatSegmentName(0)), data)

	expected := []string{"first", strings.Repeat("x", 5000), "third", "new"}
	log := openLog(t, fs)
	testkit.RequireNoError(t, syncRecords(log, "new"))
	reopened, records, err := replayLog(t, fs, testDirectory, 0)
	if err != nil || !slices.Equal(records, expected) || reopened.GetCounter() != 5 {
		t.Fatalf("replayed %.10q with counter %d and error %v, expected %.10q and 5", records, reopened.GetCounter(), err, expected)
	}
	testkit.RequireNoError(t, log.RemoveBefore(1))
	if _, err := fs.Stat(log.spare.getPath()); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the file without sectors is kept as the spare; error %v", err)
	}

	data[strings.Index(string(data), "third")] ^= 1
	if _, err := countNewestRecords(0, data); !errors.Is(err, ErrCorrupt) {
		t.Errorf("a damaged last block returned %v, expected ErrCorrupt", err)
	}
	clear(data[firstSlotOffset:firstBlockStart])
	if recordCount, err := countNewestRecords(0, data); recordCount != 2 || err != nil {
		t.Errorf("a torn last block left %d records and the error %v, expected 2", recordCount, err)
	}
}
