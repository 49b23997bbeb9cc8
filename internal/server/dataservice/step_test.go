package dataservice

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
)

// stepRecorder passes on each step that it executes.
type stepRecorder struct {
	constantStore
	requests chan *meta.StepRequest
}

func (s *stepRecorder) ExecuteStep(rangeID meta.RangeID, request *meta.StepRequest, done func(meta.Vote, *meta.Error)) {
	s.requests <- request
	s.constantStore.ExecuteStep(rangeID, request, done)
}

func TestStepShowsTheLaterStepsOfItsConnection(t *testing.T) {
	store := &stepRecorder{requests: make(chan *meta.StepRequest, 1)}
	service := newTestService(store, 0)
	sendStep := func(c *testClient) *meta.StepRequest {
		step := meta.Step{Kind: meta.StepQuery, ID: meta.PartID{Attempt: meta.AttemptID{Expiration: 1}}}
		c.sendFrames(dataprotocol.AppendStep(nil, 1, 1, &meta.StepRequest{Header: meta.Write{Key: []byte("k")}, Step: step}))
		c.expectFrame(dataprotocol.KindVote)
		return <-store.requests
	}
	sender, other := connectClient(t, dialTCP(t, service, authorizeWriter)), connectClient(t, dialTCP(t, service, authorizeWriter))
	activeAt := sendStep(sender).SenderActiveAt
	firstStepAt := activeAt.Load()
	if sendStep(other); activeAt.Load() != firstStepAt {
		t.Errorf("a step of another connection has changed SenderActiveAt from %d to %d", firstStepAt, activeAt.Load())
	}
	if sendStep(sender); activeAt.Load() <= firstStepAt {
		t.Errorf("SenderActiveAt is %d after a second step, expected more than %d", activeAt.Load(), firstStepAt)
	}
}
