package warmup

import (
	"bufio"
	"encoding/binary"
	"io"
	"iter"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/rowcache"
)

// The file is a series of entries: a uvarint of twice the key's length, plus one for a run, and the key.
// It only says what to load from storage, so it needs no checksum and no sync, and any prefix of it is of use.

func appendEntry(buffer []byte, entry rowcache.Entry) []byte {
	header := 2 * uint64(len(entry.Key))
	if entry.IsRun {
		header++
	}
	return append(binary.AppendUvarint(buffer, header), entry.Key...)
}

// readEntries ends at the first entry that is incomplete or malformed.
func readEntries(file io.Reader) iter.Seq[rowcache.Entry] {
	return func(yield func(rowcache.Entry) bool) {
		for reader := bufio.NewReader(file); ; {
			header, err := binary.ReadUvarint(reader)
			if err != nil || header/2 > meta.MaxKeyBytes {
				return
			}
			entry := rowcache.Entry{Key: make([]byte, header/2), IsRun: header%2 == 1}
			if _, err := io.ReadFull(reader, entry.Key); err != nil || !yield(entry) {
				return
			}
		}
	}
}
