package history

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/keytree"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/storage/blockfile"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

const filterPolicy = blockfile.FilterPolicy

// sortedRunID names the summary of a sorted run, and its tables.
type sortedRunID uint64

// getFormat spells the ID in hexadecimal, because a zero byte could be taken for engine.KeyTerminator.
func (id sortedRunID) getFormat() versionFormat {
	return versionFormat(fmt.Sprintf("%c%012x", engine.PrefixHistory, uint64(id)))
}

func (id sortedRunID) getSummaryKey() []byte {
	return binary.BigEndian.AppendUint64([]byte{engine.PrefixSummary}, uint64(id))
}

// rank orders the sorted runs: a newer one has a higher rank. It starts with the big-endian ID of its newest flush.
type rank string

func (id sortedRunID) makeRank() rank { return rank(binary.BigEndian.AppendUint64(nil, uint64(id))) }

func (r rank) getFlushID() sortedRunID { return sortedRunID(binary.BigEndian.Uint64([]byte(r))) }

// makeNextRank returns a rank between r and all higher ones, for the output of a merge that still has inputs.
// id must exceed those of the earlier calls.
func (r rank) makeNextRank(id sortedRunID) rank { return r + (^id).makeRank() }

// sortByRank sorts from the newest to the oldest.
func sortByRank(sortedRuns []*sortedRun) {
	slices.SortFunc(sortedRuns, func(a, b *sortedRun) int { return cmp.Compare(b.rank, a.rank) })
}

// sortedRun is the immutable summary of the versions of one or more consecutive flushes.
// A sorted run exists if, and only if, the engine has its summary.
type sortedRun struct {
	// files has the versions. Without any, tableLayer has them, as before clusterversion.BlockFiles.
	files []blockfile.File
	tableLayer
	id   sortedRunID
	rank rank
	// oldest and newest bound the timestamps.
	oldest, newest hlc.Timestamp
	expiries       expiryBounds
	sizeBytes      int64
	// intervals cover all keys, in order. Each range has its own, so the reads of unwritten ranges skip the sorted run.
	intervals []keyInterval
	// lastKeys has the last key of each interval, except in a sortedRunWriter.
	lastKeys keytree.Tree
	// filter is a Bloom filter of the keys, or empty if they are too many.
	filter     []byte
	fences     fenceSet
	tombstones *tombstoneTree
	// samples is nil if the sorted run was loaded by Open, or is incomplete.
	samples *versionSamples
	// isBulkLoad is true only for the result of a flush since Open. isSparse is stored.
	isBulkLoad, isSparse bool
}

type keyInterval struct{ first, last []byte }

func (g *sortedRun) getFences() fenceSet { return g.fences }

func (g *sortedRun) getTombstones() *tombstoneTree { return g.tombstones }

func (g *sortedRun) indexIntervals() {
	g.lastKeys = keytree.Build(len(g.intervals), func(index int) []byte { return g.intervals[index].last })
}

// findInterval returns the first interval that does not end before key, or nil.
func (g *sortedRun) findInterval(key []byte) *keyInterval {
	index := g.lastKeys.FindKey(key, nil)
	if index == len(g.intervals) {
		return nil
	}
	return &g.intervals[index]
}

func (g *sortedRun) mayContain(key []byte) bool {
	return len(g.filter) == 0 || filterPolicy.MayContain(sstable.TableFilter, g.filter, key)
}

func (g *sortedRun) findVersion(v *view, key []byte, at hlc.Timestamp) Version {
	if g.oldest > at || !g.mayContain(key) {
		return Version{}
	}
	if interval := g.findInterval(key); interval == nil || bytes.Compare(interval.first, key) > 0 {
		return Version{}
	}
	return g.readVersion(v, key, at, len(g.filter) == 0)
}

// readVersion is findVersion for a key within the intervals.
func (g *sortedRun) readVersion(v *view, key []byte, at hlc.Timestamp, usesFilter bool) Version {
	if len(g.files) > 0 {
		return v.findInFiles(g.files, key, at, usesFilter)
	}
	return v.lookup.findVersion(g.format, key, at, usesFilter)
}

func (g *sortedRun) mayOverlap(span meta.Span) bool {
	interval := g.findInterval(span.Start)
	return interval != nil && span.EndsAfter(interval.first)
}

func (g *sortedRun) openSource(v *view, span meta.Span) source {
	if !g.mayOverlap(span) {
		return nil
	}
	if v.isAboveReads(g.oldest) {
		v.hasOmittedVersions = true
		return nil
	}
	// A merge removes the versions before the first interval only after it has published the cut.
	if first := g.intervals[0].first; bytes.Compare(span.Start, first) < 0 {
		span.Start = first
	}
	if len(g.files) > 0 {
		return v.openFileSource(g.files, span)
	}
	return g.tableLayer.openSource(v, span)
}

func (g *sortedRun) isEmpty() bool {
	return len(g.intervals) == 0 && g.fences.tree == nil && g.tombstones == nil
}

// countFilesBefore returns the number of files whose keys are all below key. A nil key is the end of the key space.
func (g *sortedRun) countFilesBefore(key []byte) int {
	return sort.Search(len(g.files), func(index int) bool { return key != nil && bytes.Compare(g.files[index].LastKey, key) >= 0 })
}

// cutBefore returns the part of g from key on, which has remainingShare of its size. It returns nil if that is empty, or key is nil.
func (g *sortedRun) cutBefore(key []byte, remainingShare float64) *sortedRun {
	if key == nil {
		return nil
	}
	rest := *g
	rest.sizeBytes, rest.fences = int64(remainingShare*float64(g.sizeBytes)), g.fences.clipTo(meta.Span{Start: key})
	rest.tombstones = g.tombstones.clipTo(meta.Span{Start: key})
	rest.files = g.files[g.countFilesBefore(key):]
	rest.intervals = slices.DeleteFunc(slices.Clone(g.intervals), func(interval keyInterval) bool { return bytes.Compare(interval.last, key) < 0 })
	if len(rest.intervals) > 0 && bytes.Compare(rest.intervals[0].first, key) < 0 {
		rest.intervals[0].first = key
	}
	if rest.indexIntervals(); rest.isEmpty() {
		return nil
	}
	return &rest
}

// A summary starts with optional parts, each after its marker, and then with the length of its rank, which is no marker.
const (
	// filesMarker precedes the block files.
	filesMarker = "\x01"
	// sparseMarker stands for isSparse. It can only follow the files.
	sparseMarker = "\x02"
	// extensionMarker precedes the expiry bounds and the range tombstones.
	extensionMarker = "\x00"
)

func (g *sortedRun) encodeFiles() []byte {
	if len(g.files) == 0 {
		return nil
	}
	buffer := wire.AppendInt([]byte(filesMarker), len(g.files))
	for _, file := range g.files {
		buffer = file.AppendTo(buffer)
	}
	if g.isSparse {
		buffer = append(buffer, sparseMarker...)
	}
	return buffer
}

func decodeFiles(decoder *wire.Decoder) []blockfile.File {
	files := make([]blockfile.File, decoder.ReadCount())
	for index := range files {
		files[index] = blockfile.DecodeFile(decoder)
	}
	return files
}

func (g *sortedRun) appendExtension(buffer []byte) []byte {
	if g.tombstones == nil && g.expiries == (expiryBounds{}) {
		return buffer
	}
	tombstones := slices.Collect(g.tombstones.listClipped(meta.Span{}))
	buffer = wire.AppendInt(wire.AppendInt(append(buffer, extensionMarker...), g.expiries.first), g.expiries.last)
	buffer = wire.AppendInt(buffer, len(tombstones))
	for _, t := range tombstones {
		buffer = t.appendTo(buffer)
	}
	return buffer
}

func decodeExtension(decoder *wire.Decoder) (expiries expiryBounds, tombstones *tombstoneTree) {
	expiries = expiryBounds{first: wire.ReadInt[hlc.Timestamp](decoder), last: wire.ReadInt[hlc.Timestamp](decoder)}
	for count := decoder.ReadCount(); count > 0 && decoder.Err() == nil; count-- {
		tombstones = tombstones.withTombstone(decodeRangeTombstone(decoder))
	}
	return expiries, tombstones
}

func (g *sortedRun) encodeSummary() []byte {
	buffer := wire.AppendInt(wire.AppendInt(wire.AppendBytes(g.appendExtension(g.encodeFiles()), []byte(g.rank)), g.oldest), g.newest)
	buffer = wire.AppendInt(wire.AppendBytes(wire.AppendInt(buffer, g.sizeBytes), g.filter), len(g.intervals))
	for _, interval := range g.intervals {
		buffer = wire.AppendBytes(wire.AppendBytes(buffer, interval.first), interval.last)
	}
	for f := range g.fences.listAll() {
		buffer = wire.AppendBytes(wire.AppendBytes(buffer, f.Start), f.End)
	}
	return buffer
}

// decodeSummary returns a sorted run that aliases encoded.
func decodeSummary(id sortedRunID, encoded []byte) (*sortedRun, error) {
	decoder := wire.NewDecoder(encoded)
	var expiries expiryBounds
	var tombstones *tombstoneTree
	var files []blockfile.File
	if decoder.SkipPrefix(filesMarker) {
		files = decodeFiles(decoder)
	}
	isSparse := decoder.SkipPrefix(sparseMarker)
	if decoder.SkipPrefix(extensionMarker) {
		expiries, tombstones = decodeExtension(decoder)
	}
	g := &sortedRun{
		files: files, isSparse: isSparse, expiries: expiries, tombstones: tombstones,
		tableLayer: tableLayer{id.getFormat()}, id: id, rank: rank(decoder.ReadBytes()),
		oldest: wire.ReadInt[hlc.Timestamp](decoder), newest: wire.ReadInt[hlc.Timestamp](decoder),
		sizeBytes: wire.ReadInt[int64](decoder), filter: decoder.ReadBytes(),
	}
	g.intervals = make([]keyInterval, decoder.ReadCount())
	for i := range g.intervals {
		g.intervals[i] = keyInterval{first: decoder.ReadBytes(), last: decoder.ReadBytes()}
	}
	g.indexIntervals()
	for decoder.HasMore() {
		g.fences = g.fences.withFence(fence{Span: meta.Span{Start: decoder.ReadBytes(), End: decoder.ReadBytes()}})
	}
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("%w: the summary of sorted run %d: %w", ErrCorrupt, id, err)
	}
	if len(g.rank) < len(id.makeRank()) {
		return nil, fmt.Errorf("%w: sorted run %d has the rank %q", ErrCorrupt, id, g.rank)
	}
	return g, nil
}
