package bulk

import (
	"bufio"
	"bytes"
	"cmp"
	"container/heap"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/wire"
)

const (
	// sorterBytes bounds the keys that a keySorter holds in memory, and its buffers while it merges.
	sorterBytes = 32 << 20
	// keyedPositionBytes is the size of a keyedPosition beyond its key.
	keyedPositionBytes = 32
)

// keyedPosition is a key, and the position of the input that it belongs to.
type keyedPosition struct {
	key      []byte
	position int
}

func compareKeyedPositions(a, b keyedPosition) int {
	return cmp.Or(bytes.Compare(a.key, b.key), cmp.Compare(a.position, b.position))
}

// keySorter is an external merge sort by key and then by position. It needs a temporary file only beyond limitBytes.
type keySorter struct {
	limitBytes int
	entries    []keyedPosition
	entryBytes int
	// isUnordered is true once a key was not above lastKey.
	isUnordered bool
	lastKey     []byte
	// file holds sorted runs, each of which ends at an element of runEnds.
	file    *os.File
	runEnds []int64
}

// CreateTemporaryFile returns a file in $TMPDIR that has no name, and so disappears however the process ends.
func CreateTemporaryFile() (*os.File, error) {
	file, err := os.CreateTemp("", "tidemark-import-")
	if err != nil {
		return nil, fmt.Errorf("%w; set TMPDIR to a writable directory", err)
	}
	return file, os.Remove(file.Name())
}

// addEntry copies key.
func (s *keySorter) addEntry(key []byte, position int) error {
	s.isUnordered, s.lastKey = s.isUnordered || bytes.Compare(key, s.lastKey) <= 0, bytes.Clone(key)
	s.entries = append(s.entries, keyedPosition{key: s.lastKey, position: position})
	if s.entryBytes += len(key) + keyedPositionBytes; s.entryBytes < s.limitBytes {
		return nil
	}
	return s.writeRun()
}

func (s *keySorter) writeRun() (err error) {
	if s.file == nil {
		if s.file, err = CreateTemporaryFile(); err != nil {
			return err
		}
	}
	slices.SortFunc(s.entries, compareKeyedPositions)
	writer := bufio.NewWriter(s.file)
	for _, entry := range s.entries {
		// Flush returns the first error.
		_, _ = writer.Write(wire.AppendBytes(wire.AppendInt(writer.AvailableBuffer(), entry.position), entry.key))
	}
	if err := writer.Flush(); err != nil {
		return err
	}
	end, err := s.file.Seek(0, io.SeekCurrent)
	clear(s.entries)
	s.entries, s.entryBytes, s.runEnds = s.entries[:0], 0, append(s.runEnds, end)
	return err
}

// iterateSorted yields all entries, and ends after an error. A key is valid until the next entry.
func (s *keySorter) iterateSorted() iter.Seq2[keyedPosition, error] {
	return func(yield func(keyedPosition, error) bool) {
		if s.file != nil {
			if err := s.mergeRuns(yield); err != nil {
				yield(keyedPosition{}, err)
			}
			return
		}
		slices.SortFunc(s.entries, compareKeyedPositions)
		for _, entry := range s.entries {
			if !yield(entry, nil) {
				return
			}
		}
	}
}

func (s *keySorter) mergeRuns(yield func(keyedPosition, error) bool) error {
	if err := s.writeRun(); err != nil {
		return err
	}
	s.entries = nil
	var runs runHeap
	var start int64
	for _, end := range slices.Compact(s.runEnds) {
		run := &sortedRun{input: bufio.NewReaderSize(io.NewSectionReader(s.file, start, end-start), s.limitBytes/len(s.runEnds))}
		if err := run.readEntry(); err != nil {
			return err
		}
		runs, start = append(runs, run), end
	}
	heap.Init(&runs)
	for len(runs) > 0 && yield(runs[0].entry, nil) {
		switch err := runs[0].readEntry(); {
		case err == nil:
			heap.Fix(&runs, 0)
		case errors.Is(err, io.EOF):
			heap.Pop(&runs)
		default:
			return err
		}
	}
	return nil
}

func (s *keySorter) closeFile() {
	if s.file != nil {
		_ = s.file.Close()
	}
}

type sortedRun struct {
	input *bufio.Reader
	entry keyedPosition
}

func (r *sortedRun) readEntry() error {
	position, err := binary.ReadUvarint(r.input)
	if err != nil {
		return err
	}
	length, err := binary.ReadUvarint(r.input)
	if err != nil {
		return err
	}
	r.entry = keyedPosition{key: slices.Grow(r.entry.key[:0], int(length))[:length], position: int(position)}
	_, err = io.ReadFull(r.input, r.entry.key)
	return err
}

// runHeap implements heap.Interface. The run with the lowest entry is first.
type runHeap []*sortedRun

func (h *runHeap) Len() int           { return len(*h) }
func (h *runHeap) Less(i, j int) bool { return compareKeyedPositions((*h)[i].entry, (*h)[j].entry) < 0 }
func (h *runHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *runHeap) Push(run any)       { *h = append(*h, run.(*sortedRun)) }

func (h *runHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
