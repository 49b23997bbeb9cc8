package store

import (
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/peers"
)

func appendRestartCheckBody(buffer []byte, e envelope) []byte {
	return e.verifier.appendTo(buffer)
}

func decodeRestartCheckBody(e *envelope, body []byte) error {
	decoder := wire.NewDecoder(body)
	e.verifier = decodeRestartCheckMessage(decoder)
	return decoder.Finish()
}

func (dp *dispatcher) handleRestartCheckRequest(r *localReplica, sender meta.Replica, e *envelope) {
	switch {
	case e.verifier.isAboutSplitOffRanges && e.verifier.applied != nil:
		dp.checks.reportSplitOffRanges(sender, e)
	case r != nil:
		dp.checks.answerRestartCheckRequest(sender, r, e)
	default:
		dp.early.answerWithoutReplica(sender.NodeID, e)
	}
}

func (dp *dispatcher) handleRestartCheckReport(r *localReplica, sender meta.Replica, e *envelope) {
	if from := sender.NodeID; r != nil {
		dp.checks.handleRestartCheckReport(r, from, e)
	} else {
		dp.early.handleEarlyReport(from, e)
	}
}

func appendWaitingBody(buffer []byte, e envelope) []byte {
	return wire.AppendInt(buffer, e.waitVersion)
}

func decodeWaitingBody(e *envelope, body []byte) error {
	decoder := wire.NewDecoder(body)
	e.waitVersion = wire.ReadInt[peers.WaitVersion](decoder)
	return decoder.Finish()
}

func (dp *dispatcher) handleWaiting(r *localReplica, sender meta.Replica, e *envelope) {
	dp.replicator.handleWaitReport(r, sender.NodeID, e.waitVersion)
}
