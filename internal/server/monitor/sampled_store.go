package monitor

import (
	"bytes"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/server/dataservice"
	"github.com/tidemark-db/tidemark/internal/server/hotspots"
)

// sampledStore samples the keys of answered reads and writes. An interval counts once, at its start.
type sampledStore struct {
	dataservice.Store
	keys *hotspots.Sampler
}

func (s *sampledStore) Read(read *meta.Read, rows meta.RowWriter) (meta.ReadResult, *meta.Error) {
	result, requestErr := s.Store.Read(read, rows)
	if requestErr != nil {
		return result, requestErr
	}
	index, weight := s.keys.DrawIndex()
	if index == 0 && read.IsScan && read.RowLimit > 0 {
		s.keys.AddSample(read.Span.Start, weight, 0)
	}
	for ; index < len(read.Keys); index += weight {
		s.keys.AddSample(read.Keys[index], weight, 0)
	}
	return result, nil
}

// ReadPoints skips the unanswered reads, which are repeated with Read.
func (s *sampledStore) ReadPoints(reads []meta.PointRead, output meta.PointWriter) {
	s.Store.ReadPoints(reads, output)
	for index, weight := s.keys.DrawIndex(); index < len(reads); index += weight {
		if reads[index].IsAnswered {
			s.keys.AddSample(reads[index].Key, weight, 0)
		}
	}
}

func (s *sampledStore) StartWrites(calls []meta.WriteCall) {
	for index, weight := s.keys.DrawIndex(); index < len(calls); index += weight {
		key := bytes.Clone(calls[index].Key)
		calls[index].Intercept(func(result meta.WriteResult) { s.sampleWrites(result.Err, weight, key) })
	}
	s.Store.StartWrites(calls)
}

// sampleWrites omits the attempts that a router repeats during an outage or after a move. Refusals for overload show its source.
func (s *sampledStore) sampleWrites(requestErr *meta.Error, drawnWeight int, keys ...[]byte) {
	if requestErr != nil && requestErr.Code != meta.CodeConditionFailed && requestErr.Code != meta.CodeOverloaded {
		return
	}
	for _, key := range keys {
		if weight := s.keys.RedrawWeight(drawnWeight); weight > 0 {
			s.keys.AddSample(key, 0, weight)
		}
	}
}

func (s *sampledStore) ExecuteStep(rangeID meta.RangeID, request *meta.StepRequest, done func(meta.Vote, *meta.Error)) {
	var keys [][]byte
	index, weight := s.keys.DrawIndex()
	for ; index < len(request.Part.Writes); index += weight {
		keys = append(keys, bytes.Clone(request.Part.Writes[index].Key))
	}
	if len(keys) == 0 {
		s.Store.ExecuteStep(rangeID, request, done)
		return
	}
	s.Store.ExecuteStep(rangeID, request, func(vote meta.Vote, requestErr *meta.Error) {
		s.sampleWrites(requestErr, weight, keys...)
		done(vote, requestErr)
	})
}
