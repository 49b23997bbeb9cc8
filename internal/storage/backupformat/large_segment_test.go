package backupformat

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// Commit 27f54bb7 wrote such segments after many deletions of long keys.
func TestSegmentOfAnySizeIsReadInChunks(t *testing.T) {
	testkit.SkipIfShort(t)
	const recordCount, randomCount = 34_000, 3000
	directory := t.TempDir()
	archive, records := openDirectory(t, directory), make([]byte, 0, recordCount*8020)
	for i := range recordCount {
		key := bytes.Repeat([]byte("k"), 4000)
		if i < randomCount {
			_, _ = rand.Read(key)
		}
		records = AppendRecord(records, &meta.Change{Kind: meta.ChangeDeleteRange, Key: key, End: key, Timestamp: hlc.Timestamp(i)})
	}
	part, err := NewPartWriter(1)
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, part.AddRecords(meta.Span{}, records, recordCount))
	segments, err := archive.CreatePart(t.Context(), part)
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, archive.VerifySegments(t.Context(), segments))
	remaining := records
	testkit.RequireNoError(t, archive.VisitRecords(t.Context(), segments, func(chunk []byte) error {
		var isExpected bool
		if remaining, isExpected = bytes.CutPrefix(remaining, chunk); !isExpected || len(chunk) > 2*targetSegmentBytes {
			t.Errorf("a chunk has %d bytes, and its equality is %t", len(chunk), isExpected)
		}
		_, err := DecodeRecords(nil, chunk)
		return err
	}))
	if len(remaining) > 0 {
		t.Errorf("%d bytes of records are missing", len(remaining))
	}

	// This changes one of the random bytes, which are stored as they are.
	part.content.Bytes()[1000]++
	testkit.RequireNoError(t, os.WriteFile(filepath.Join(directory, part.name), part.content.Bytes(), 0o600))
	if archive.VerifySegments(t.Context(), segments) == nil || archive.VisitRecords(t.Context(), segments, func([]byte) error { return nil }) == nil {
		t.Error("a damaged segment is accepted")
	}
}
