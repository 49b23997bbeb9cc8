package store

import "github.com/tidemark-db/tidemark/internal/base/meta"

const (
	// sizeSampleBytes is how much of a range is read to estimate the size of its deleted rows.
	sizeSampleBytes = 32 << 10
	// A range is measured once its deleted rows are estimated at its size over deletedSizeDivisor.
	deletedSizeDivisor = 4
)

// recordSizeCorrection follows a change of the size that a replay of the log would not repeat.
func (sp *splitter) recordSizeCorrection(r *localReplica) {
	sp.log.markDirty(r)
	sp.log.hasUnsavedSize = sp.log.hasUnsavedSize || r.state.IsStartReleased && sp.mergeReports.isSmall(r)
	sp.mergeReports.reviewRange(r)
}

// measureSpan measures the replicas that hold span, and again if their descriptors change meanwhile.
func (sp *splitter) measureSpan(span meta.Span) {
	for _, r := range sp.replicas.listOverlapping(&meta.Descriptor{Span: span}) {
		measured := r.state.Descriptor.Span
		sp.measureSize(r, func(_ measurement, isCurrent bool) {
			if !isCurrent || r.isDestroyed() {
				sp.measureSpan(measured)
			}
		})
	}
}

// recordDeletedKeys takes the number of rows that an expiry has removed from the base, and the size of those that its sweep has.
// A sample of the remaining rows keeps the cost of all measurements in proportion to the deleted bytes.
func (sp *splitter) recordDeletedKeys(r *localReplica, count, sweptBytes int64) {
	r.deletedKeyCount += count
	r.sweptBytes += sweptBytes
	span := r.state.Descriptor.Span
	sp.measurements.addJob(sp.environment, func() func() {
		rowBytes, isWholeSpan, err := sp.storage.data.SampleVersionSize(span, sizeSampleBytes)
		return func() {
			if sp.recordFatalError(err); isWholeSpan || r.deletedKeyCount*rowBytes+r.sweptBytes > r.state.SizeBytes/deletedSizeDivisor {
				sp.measureSpan(span)
			}
		}
	})
}
