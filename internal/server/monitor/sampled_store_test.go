package monitor

import (
	"testing"
	"testing/synctest"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/server/dataservice"
	"github.com/tidemark-db/tidemark/internal/server/hotspots"
)

// fixedAnswerStore answers every write with err.
type fixedAnswerStore struct {
	dataservice.Store
	err *meta.Error
}

func (s fixedAnswerStore) StartWrites(calls []meta.WriteCall) {
	for _, call := range calls {
		call.Fail(s.err)
	}
}

func (s fixedAnswerStore) ExecuteStep(_ meta.RangeID, _ *meta.StepRequest, done func(meta.Vote, *meta.Error)) {
	done(meta.Vote{}, s.err)
}

func TestTopOmitsTheWriteAttemptsOfAnOutage(t *testing.T) {
	synctest.Test(t, checkSampledAnswers)
}

func checkSampledAnswers(t *testing.T) {
	const requestCount = 1000
	for answer, expectedKeyCount := range map[*meta.Error]int{
		nil:                              3,
		{Code: meta.CodeConditionFailed}: 3,
		{Code: meta.CodeOverloaded}:      3,
		{Code: meta.CodeNotLeaseholder}:  0,
		{Code: meta.CodeUnavailable}:     0,
	} {
		store, answerCount := &sampledStore{fixedAnswerStore{err: answer}, hotspots.NewSampler()}, 0
		for range requestCount {
			callback := meta.NewWriteCallback(func(meta.WriteResult) { answerCount++ })
			store.StartWrites([]meta.WriteCall{
				{Write: meta.Write{Key: []byte("put")}, Callback: callback},
				{Write: meta.Write{Key: []byte("increment"), IsIncrement: true}, Callback: callback},
			})
			var step meta.StepRequest
			step.Part.Writes = []meta.Mutation{{Key: []byte("commit")}}
			store.ExecuteStep(1, &step, func(meta.Vote, *meta.Error) { answerCount++ })
		}
		store.keys.AdvanceBuckets()
		if loads := store.keys.GetLoads(); len(loads) != expectedKeyCount || answerCount != 3*requestCount {
			t.Errorf("%d answers with error %v give the loads %v, expected %d answers and %d keys", answerCount, answer, loads, 3*requestCount, expectedKeyCount)
		}
	}
}

func TestBacklogOfWritesKeepsTheSamplingWeightLow(t *testing.T) {
	const writeCount = 10_000
	store := &sampledStore{keys: hotspots.NewSampler()}
	for range writeCount {
		store.sampleWrites(nil, 1, []byte("a"))
	}
	if _, weight := store.keys.DrawIndex(); weight > writeCount {
		t.Errorf("the weight is %d after %d writes, expected at most their number", weight, writeCount)
	}
}
