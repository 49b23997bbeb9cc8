package fakecluster

import "github.com/tidemark-db/tidemark/internal/base/meta"

// StepHandler answers a step of a transaction in place of a leaseholder. The fake store has no locks.
type StepHandler func(request *meta.StepRequest) (meta.Vote, *meta.Error)

// HandleSteps passes the steps of the ranges whose lease the node holds to handle. It must precede any commit.
func (n *Node) HandleSteps(handle StepHandler) { n.stepHandler.Store(&handle) }

func (s store) ExecuteStep(rangeID meta.RangeID, request *meta.StepRequest, done func(meta.Vote, *meta.Error)) {
	s.cluster.mutex.Lock()
	requestErr := s.checkLeaseLocked(&meta.Read{RangeID: rangeID, Keys: [][]byte{request.Header.Key}})
	s.cluster.mutex.Unlock()
	if requestErr != nil {
		done(meta.Vote{}, requestErr)
		return
	}
	go func() { done((*s.stepHandler.Load())(request)) }()
}
