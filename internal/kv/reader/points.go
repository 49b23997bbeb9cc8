package reader

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/prefetch"
	"github.com/tidemark-db/tidemark/internal/kv/reader/readview"
	"github.com/tidemark-db/tidemark/internal/storage/rowcache"
)

// ReadPoints answers those of reads that Read would answer from the cache, and leaves the others, errors included, to Read.
// It never waits.
func (rd *Reader[R]) ReadPoints(reads []meta.PointRead, output meta.PointWriter) {
	for group := range slices.Chunk(reads, rowcache.MaxLookupCount) {
		rd.readPointGroup(group, output)
	}
}

// readPointGroup takes each step for all reads, so that their cache misses overlap.
func (rd *Reader[R]) readPointGroup(reads []meta.PointRead, output meta.PointWriter) {
	var slots [rowcache.MaxLookupCount]*readview.Slot[R]
	var views [rowcache.MaxLookupCount]*readview.View[R]
	var lookups [rowcache.MaxLookupCount]rowcache.Lookup
	var batch prefetch.Batch
	for index := range reads {
		slots[index] = rd.index.FindSlot(reads[index].RangeID)
		prefetch.AddObject(&batch, slots[index])
	}
	batch.Load()
	for index, slot := range slots[:len(reads)] {
		if slot != nil {
			views[index] = slot.View.Load()
			prefetch.AddObject(&batch, views[index])
		}
	}
	batch.Load()
	// The reads that their views allow move to the front of views and lookups.
	var allowedBuffer [rowcache.MaxLookupCount]*meta.PointRead
	allowed := allowedBuffer[:0]
	for index, v := range views[:len(reads)] {
		if v == nil {
			continue
		}
		read, lookup := &reads[index], &lookups[len(allowed)]
		if read.ChecksRange && (v.Info.Descriptor.Version != read.DescriptorVersion || v.Info.LeaseSequence > read.LeaseSequence) {
			continue
		}
		lookup.Key, lookup.At = read.Key, read.Timestamp
		closed, isCurrent := v.GetClosed()
		if read.Mode == meta.ReadBounded {
			lookup.At = max(closed, lookup.At)
		}
		if isCurrent && lookup.At <= closed && lookup.At >= v.Threshold && v.Span.ContainsKey(read.Key) {
			views[len(allowed)] = v
			allowed = append(allowed, read)
		}
	}

	// The cache is read only now, so it includes everything that the closed timestamps cover.
	reader := rd.config.Data.GetCache().OpenReader()
	defer reader.Close()
	reader.FindVersions(lookups[:len(allowed)])
	previousCount, interval := rd.pointReadCount.Add(uint32(len(allowed)))-uint32(len(allowed)), rd.config.SampleInterval
	sampledIndex := int(interval - 1 - previousCount%interval)
	for index, read := range allowed {
		if read.IsUncached = !lookups[index].IsCached; read.IsUncached {
			// The Read that follows needs these.
			prefetch.LoadObject(rd.replicas.GetView(views[index].Replica))
			prefetch.LoadObject(views[index].Info.Descriptor)
		}
		// Data is deleted only after the view is replaced.
		if v, lookup := views[index], &lookups[index]; lookup.IsCached && !v.IsReplaced() {
			value, timestamp, expiresAt := lookup.GetRow()
			read.IsAnswered = isDecided(rd.config.Time, expiresAt, lookup.At) &&
				output.WritePoint(read, rd.newPointResult(v, lookup.At), value, timestamp, expiresAt)
			if index == sampledIndex && read.IsAnswered {
				rd.replicas.AddSample(v.Replica, read.Key)
			}
		}
	}
}
