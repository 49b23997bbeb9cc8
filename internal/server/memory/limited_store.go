package memory

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/server/dataservice"
)

// codesWithoutRecord are the errors that do not count towards the rate of writes. During a failover, each waiting
// write gets several a second.
var codesWithoutRecord = []meta.Code{
	meta.CodeNotLeaseholder, meta.CodeNoLocalReplica, meta.CodeRangeMismatch, meta.CodeUnavailable, meta.CodeOverloaded,
}

// limitedStore asks a Limiter about the writes that leave a request record.
type limitedStore struct {
	dataservice.Store
	limiter *Limiter
}

// WrapStore returns a store that holds or refuses writes while memory is short.
func (l *Limiter) WrapStore(store dataservice.Store) dataservice.Store {
	return &limitedStore{Store: store, limiter: l}
}

func (s *limitedStore) StartWrites(calls []meta.WriteCall) {
	if !s.limiter.isShort.Load() {
		s.Store.StartWrites(calls)
		return
	}
	for i, call := range calls {
		if call.Nonce == 0 {
			s.Store.StartWrites(calls[i : i+1])
			continue
		}
		// The limiter may hold the write, but only its key must outlast its start.
		write, key, original := call.Clone(), slices.Clone(call.Key), call.Callback
		deliver := func(result meta.WriteResult, err *meta.Error) {
			result.Callback, result.Err, result.Key = original, err, key
			result.Deliver()
		}
		limitWrite(s.limiter, deliver, func(finish func(meta.WriteResult, *meta.Error)) {
			callback := meta.NewWriteCallback(func(result meta.WriteResult) { finish(result, result.Err) })
			s.Store.StartWrites([]meta.WriteCall{{RangeID: call.RangeID, Write: *write, Callback: callback}})
		})
	}
}

// ExecuteStep never delays a query or a decision, which frees memory.
func (s *limitedStore) ExecuteStep(rangeID meta.RangeID, request *meta.StepRequest, done func(meta.Vote, *meta.Error)) {
	if !s.limiter.isShort.Load() || !request.HasPart() {
		s.Store.ExecuteStep(rangeID, request, done)
		return
	}
	limitWrite(s.limiter, done, func(finish func(meta.Vote, *meta.Error)) { s.Store.ExecuteStep(rangeID, request, finish) })
}

// limitWrite starts, holds or refuses a write whose result stays in memory.
func limitWrite[Result any](l *Limiter, done func(Result, *meta.Error), start func(finish func(Result, *meta.Error))) {
	if !l.isShort.Load() {
		start(done)
		return
	}
	if l.held.tryHold(func() { limitWrite(l, done, start) }) {
		return
	}
	finish := func(result Result, err *meta.Error) {
		if err != nil && slices.Contains(codesWithoutRecord, err.Code) {
			l.writeAllowance.Add(1)
		}
		done(result, err)
	}
	if l.writeAllowance.Add(-1) < 0 {
		l.held.recheckShortage()
		var none Result
		finish(none, meta.NewOverloadedError(meta.ReasonMemory, "the node limits its rate of writes, because it has nearly reached --memory"))
		return
	}
	start(finish)
}
