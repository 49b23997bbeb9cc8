package history

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"
	"unsafe"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/prefetch"
)

// maxRunLength bounds the records that a reader sorts again, and so its delay, to a few milliseconds.
const maxRunLength = 32 << 10

// bufferOrder holds a buffer's records up to end as sorted runs, for the readers of spans. Each reader sorts
// the records that have arrived since the last, together with the last runs if those are no larger.
type bufferOrder struct {
	mutex sync.Mutex
	// runs and its elements are immutable.
	runs []bufferRun
	end  position
}

// bufferRun is a sorted run of records, none of which has a timestamp above newest.
type bufferRun struct {
	positions []position
	newest    hlc.Timestamp
	// getBlocks reads all records in its first call.
	getBlocks func() timestampBlocks
}

func (b *buffer) buildTimestampBlocks(positions []position) timestampBlocks {
	var writer timestampBlockWriter
	var previousKey []byte
	for _, at := range positions {
		r := b.getRecord(at)
		writer.addVersion(r.getKey(), r.getTimestamp(), !bytes.Equal(r.getKey(), previousKey))
		previousKey = r.getKey()
	}
	return writer.blocks
}

// getRuns returns sorted runs that hold at least the records of cut.
func (b *buffer) getRuns(cut *bufferCut) []bufferRun {
	o, end := &b.order, cut.end
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.end >= end {
		return o.runs
	}
	positions, keptCount := b.listPositions(o.end, end), len(o.runs)
	for ; keptCount > 0; keptCount-- {
		last := o.runs[keptCount-1].positions
		if len(last) > 2*len(positions) || len(last)+len(positions) > maxRunLength {
			break
		}
		positions = append(positions, last...)
	}
	b.sortPositions(positions)
	getBlocks := sync.OnceValue(func() timestampBlocks { return b.buildTimestampBlocks(positions) })
	o.runs, o.end = append(o.runs[:keptCount:keptCount], bufferRun{positions, cut.newestRecord, getBlocks}), end
	return o.runs
}

func (b *buffer) listPositions(start, end position) (positions []position) {
	for at := start; at < end; {
		if r := b.getRecord(at); len(r) > 0 {
			positions = append(positions, at)
			sizeBytes := r.getSize()
			at += position(sizeBytes)
			// Each position depends on the previous record, so this guesses that the next ones have the same size.
			if ahead := prefetch.GroupSize * sizeBytes; ahead < len(r) {
				prefetch.LoadBytes(unsafe.Pointer(&r[ahead]), recordHeaderBytes)
			}
		} else {
			at = position(at.getChunk()+1) << offsetBits
		}
	}
	return positions
}

const (
	// sortKeyBytes is how much of a key one pass of the sort compares.
	sortKeyBytes      = 15
	prefixSampleCount = 256
	// recordStartBytes covers the header and a typical key.
	recordStartBytes = 48
)

// sortEntry lets a sort compare records without touching them, which would be a cache miss each time.
type sortEntry struct {
	// words holds sortKeyBytes of the key, padded with zeros, and then their count, or one more if the key continues.
	words     [2]uint64
	timestamp hlc.Timestamp
	position  position
}

func (e *sortEntry) hasLongerKey() bool { return uint8(e.words[1]) > sortKeyBytes }

// sortPositions sorts by ascending key, and then by descending timestamp.
func (b *buffer) sortPositions(positions []position) {
	if b.sortBatches(positions) {
		return
	}
	entries := make([]sortEntry, len(positions))
	for i, at := range positions {
		entries[i].position = at
	}
	b.sortEntries(entries, 0)
	for i := range entries {
		positions[i] = entries[i].position
	}
}

// minBatchLength is the mean length of ascending batches from which sortBatches is cheaper than a sort of their records.
const minBatchLength = 16

// sortBatches reports whether positions consists of long batches of ascending keys that do not interleave, as in a bulk load. It then sorts them.
func (b *buffer) sortBatches(positions []position) bool {
	type batch struct {
		first, last []byte
		start, end  int
	}
	var batches []batch
	for i, at := range positions {
		if ahead := i + prefetch.GroupSize; ahead < len(positions) {
			prefetch.LoadBytes(unsafe.Pointer(&b.getRecord(positions[ahead])[0]), recordStartBytes)
		}
		if key := b.getRecord(at).getKey(); i > 0 && bytes.Compare(batches[len(batches)-1].last, key) < 0 {
			batches[len(batches)-1].last, batches[len(batches)-1].end = key, i+1
		} else if batches = append(batches, batch{key, key, i, i + 1}); len(batches) > minBatchLength+i/minBatchLength {
			return false
		}
	}
	slices.SortFunc(batches, func(a, b batch) int { return bytes.Compare(a.first, b.first) })
	for i := 1; i < len(batches); i++ {
		if bytes.Compare(batches[i-1].last, batches[i].first) >= 0 {
			return false
		}
	}
	unsorted := slices.Clone(positions)
	for _, next := range batches {
		positions = positions[copy(positions, unsorted[next.start:next.end]):]
	}
	return true
}

// sortEntries sorts entries whose keys share their first depth bytes.
func (b *buffer) sortEntries(entries []sortEntry, depth int) {
	if len(entries) < 2 {
		return
	}
	// A sample usually has the prefix of all keys, which saves a pass over the records.
	shared := b.getRecord(entries[0].position).getKey()[depth:]
	for i := len(entries) - 1; i > 0; i -= 1 + len(entries)/prefixSampleCount {
		shared = getCommonPrefix(shared, b.getRecord(entries[i].position).getKey()[depth:])
	}
	if actual := b.fillEntries(entries, depth, shared); len(actual) < len(shared) {
		shared = b.fillEntries(entries, depth, actual)
	}
	depth += len(shared)
	sortByWords(entries, 0)
	for len(entries) > 0 {
		count := 1
		for entries[0].hasLongerKey() && count < len(entries) && entries[count].words == entries[0].words {
			count++
		}
		b.sortEntries(entries[:count], depth+sortKeyBytes)
		entries = entries[count:]
	}
}

// fillEntries returns the part of shared that all keys have from depth on. The entries are valid only if that is all of it.
func (b *buffer) fillEntries(entries []sortEntry, depth int, shared []byte) []byte {
	for i := range entries {
		if ahead := i + prefetch.GroupSize; ahead < len(entries) {
			prefetch.LoadBytes(unsafe.Pointer(&b.getRecord(entries[ahead].position)[0]), recordStartBytes)
		}
		var padded [sortKeyBytes + 1]byte
		r := b.getRecord(entries[i].position)
		rest := r.getKey()[depth:]
		shared = getCommonPrefix(shared, rest)
		rest = rest[len(shared):]
		copy(padded[:], rest)
		padded[sortKeyBytes] = byte(min(len(rest), sortKeyBytes+1))
		entries[i].words, entries[i].timestamp = [2]uint64{binary.BigEndian.Uint64(padded[:]), binary.BigEndian.Uint64(padded[8:])}, r.getTimestamp()
	}
	return shared
}

// minRadixCount is the number of entries from which a pass of the radix sort is cheaper than comparisons.
const minRadixCount = 16

// radixDigit selects the eight most significant bits in which words differ, from up to two bytes. So one pass sorts by two decimal digits.
type radixDigit struct{ highShift, highMask, lowShift, lowMask uint64 }

func newRadixDigit(differences uint64) radixDigit {
	highEnd := bits.Len64(differences)
	lowDifferences := differences & (1<<((highEnd-1)&^7) - 1)
	highStart, lowEnd := bits.TrailingZeros64(differences^lowDifferences), bits.Len64(lowDifferences)
	lowWidth := min(8-(highEnd-highStart), lowEnd)
	return radixDigit{
		highShift: uint64(highStart - lowWidth), highMask: (1<<(highEnd-highStart) - 1) << lowWidth,
		lowShift: uint64(lowEnd - lowWidth), lowMask: 1<<lowWidth - 1,
	}
}

func (d radixDigit) extractFrom(word uint64) uint8 {
	return uint8(word>>(d.highShift%64)&d.highMask | word>>(d.lowShift%64)&d.lowMask)
}

// sortByWords is an in-place radix sort, from the most significant bits in which the entries differ.
func sortByWords(entries []sortEntry, wordIndex int) {
	if len(entries) < minRadixCount || wordIndex == len(entries[0].words) {
		slices.SortFunc(entries, compareSortEntries)
		return
	}
	var differences uint64
	for i := range entries {
		differences |= entries[i].words[wordIndex] ^ entries[0].words[wordIndex]
	}
	if differences == 0 {
		sortByWords(entries, wordIndex+1)
		return
	}
	radix := newRadixDigit(differences)
	var starts, ends [256]int
	for i := range entries {
		ends[radix.extractFrom(entries[i].words[wordIndex])]++
	}
	for digit := 1; digit < len(ends); digit++ {
		starts[digit], ends[digit] = ends[digit-1], ends[digit-1]+ends[digit]
	}
	start := 0
	for digit := range ends {
		end := ends[digit]
		// Each swap puts one entry in its place. Unlike those of a cycle, consecutive swaps do not wait for each other.
		for starts[digit] < end {
			for index := starts[digit]; index < end; index++ {
				target := radix.extractFrom(entries[index].words[wordIndex])
				entries[index], entries[starts[target]] = entries[starts[target]], entries[index]
				starts[target]++
			}
		}
		if end-start > 1 {
			sortByWords(entries[start:end], wordIndex)
		}
		start = end
	}
}

func compareSortEntries(a, b sortEntry) int {
	if a.words[0] != b.words[0] {
		return cmp.Compare(a.words[0], b.words[0])
	}
	if a.words[1] != b.words[1] {
		return cmp.Compare(a.words[1], b.words[1])
	}
	return cmp.Compare(b.timestamp, a.timestamp)
}

func getCommonPrefix(a, b []byte) []byte {
	if len(b) >= len(a) && string(b[:len(a)]) == string(a) {
		return a
	}
	length := 0
	for length < len(b) && a[length] == b[length] {
		length++
	}
	return a[:length]
}
