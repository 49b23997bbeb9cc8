package store

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/coverage"
	"github.com/tidemark-db/tidemark/internal/kv/reader"
	"github.com/tidemark-db/tidemark/internal/kv/reader/readview"
	"github.com/tidemark-db/tidemark/internal/storage/mvcc"
)

// replicaReader connects package reader to the store's replicas. It is safe for concurrent use.
type replicaReader struct {
	*environment
	*reader.Reader[localReplica]
	replicas *replicaIndex
	load     *loadMeter
}

func (rd *replicaReader) openReader(data *mvcc.Store) {
	config := reader.Config{
		NodeID: rd.config.NodeID, Generation: rd.config.Generation, Time: rd.deps.Time, Data: data, SampleInterval: unitsPerSample,
	}
	rd.Reader = reader.New(config, &rd.replicas.Index, rd)
}

func (rd *replicaReader) FindReplica(rangeID meta.RangeID, key []byte) *localReplica {
	return rd.replicas.findReplica(rangeID, key)
}

func (*replicaReader) GetView(r *localReplica) *readview.Pointer[localReplica] { return &r.view }

func (rd *replicaReader) NewNoReplicaError(rangeID meta.RangeID) *meta.Error {
	return rd.replicas.newNoReplicaError(rangeID)
}

func (rd *replicaReader) NewMismatchError(info meta.RangeInfo) *meta.Error {
	return rd.replicas.newMismatchError(info)
}

func (rd *replicaReader) CountRead(r *localReplica, read *meta.Read) { rd.load.sampleRead(r, read) }

func (rd *replicaReader) AddSample(r *localReplica, key []byte) { rd.load.postReadSample(r, key) }

func (rd *replicaReader) ReportFailure(err error) { rd.postTask(func() { rd.recordFatalError(err) }) }

// Read is that of reader.Reader. It is safe for concurrent use.
func (s *Store) Read(read *meta.Read, rows meta.RowWriter) (meta.ReadResult, *meta.Error) {
	return s.reader.Read(read, rows)
}

// ReadPoints is that of reader.Reader. It is safe for concurrent use.
func (s *Store) ReadPoints(reads []meta.PointRead, output meta.PointWriter) {
	s.reader.ReadPoints(reads, output)
}

// ReadChanges is that of reader.Reader. It is safe for concurrent use.
func (s *Store) ReadChanges(query meta.ChangeQuery) (meta.ChangePage, *meta.Error) {
	return s.reader.ReadChanges(query)
}

// GetData returns the stored versions and their cache, whose limit and content the caller may manage. It is safe for concurrent use.
func (s *Store) GetData() *mvcc.Store { return s.storage.data }

// FindRange returns the range of key, if this node has a replica of it. It is safe for concurrent use.
func (s *Store) FindRange(key []byte) (meta.RangeInfo, bool) { return s.replicas.findRange(key) }

func (rd *replicaReader) resolveBounded(request *meta.Resolve) meta.ResolveResult {
	result := meta.ResolveResult{Timestamp: hlc.MaxTimestamp}
	rd.replicas.visitNamedReplicas(request.Ranges, func(index int, r *localReplica) {
		if r != nil {
			v, closed := r.view.LoadWithClosed()
			if v != nil && v.Info.Descriptor.Version == request.Ranges[index].Version && closed >= request.Timestamp {
				result.Timestamp = min(result.Timestamp, closed)
				return
			}
		}
		result.SkippedIndexes = append(result.SkippedIndexes, index)
	})
	return result
}

// ListReplicas returns what the first maxCount readable replicas that overlap span can serve now, in key order.
// It is safe for concurrent use.
func (s *Store) ListReplicas(span meta.Span, maxCount int) []coverage.Replica {
	var replicas []coverage.Replica
	s.replicas.VisitFrom(span.Start, func(start []byte, r *localReplica) bool {
		if v, closed := r.view.LoadWithClosed(); v != nil && v.Info.Descriptor.Span.Overlaps(span) {
			replicas = append(replicas, coverage.Replica{NodeID: s.config.NodeID, Span: v.Info.Descriptor.Span, Closed: closed, Threshold: v.Threshold})
		}
		return len(replicas) < maxCount && span.EndsAfter(start)
	})
	return replicas
}
