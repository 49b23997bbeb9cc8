package dataservice

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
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

// sendStep returns the request that the store has got for a step from c.
func (s *stepRecorder) sendStep(c *testClient) *meta.StepRequest {
	step := meta.Step{Kind: meta.StepQuery, ID: meta.PartID{Attempt: meta.AttemptID{Expiration: 1}}}
	c.sendFrames(dataprotocol.AppendStep(nil, 1, 1, &meta.StepRequest{Header: meta.Write{Key: []byte("k")}, Step: step}))
	c.expectFrame(dataprotocol.KindVote)
	return <-s.requests
}

func TestStepShowsTheEndOfItsConnection(t *testing.T) {
	store := &stepRecorder{requests: make(chan *meta.StepRequest, 1)}
	sender := connectClient(t, dialTCP(t, newTestService(store, 0), authorizeWriter))
	isDisconnected := store.sendStep(sender).IsSenderDisconnected
	if isDisconnected.Load() {
		t.Error("IsSenderDisconnected is true for an open connection")
	}
	testkit.RequireNoError(t, sender.stream.Close())
	testkit.WaitUntil(t, time.Minute, "IsSenderDisconnected is true", isDisconnected.Load)
}

func TestStepShowsTheLaterStepsOfItsConnection(t *testing.T) {
	store := &stepRecorder{requests: make(chan *meta.StepRequest, 1)}
	service := newTestService(store, 0)
	sender, other := connectClient(t, dialTCP(t, service, authorizeWriter)), connectClient(t, dialTCP(t, service, authorizeWriter))
	activeAt := store.sendStep(sender).SenderActiveAt
	firstStepAt := activeAt.Load()
	if store.sendStep(other); activeAt.Load() != firstStepAt {
		t.Errorf("a step of another connection has changed SenderActiveAt from %d to %d", firstStepAt, activeAt.Load())
	}
	if store.sendStep(sender); activeAt.Load() <= firstStepAt {
		t.Errorf("SenderActiveAt is %d after a second step, expected more than %d", activeAt.Load(), firstStepAt)
	}
}
