package store

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// inquiryResponder answers the questions about the parts of this node's replicas.
type inquiryResponder struct {
	*environment
	replicas *replicaIndex
	writer   *writer
	outbox   *inquiryOutbox

	// queries holds who waits for each meta.StepQuery in flight. However often a part is asked for, one is logged.
	queries map[queryKey][]answerAddress
}

type queryKey struct {
	part   meta.PartID
	anchor string
}

// answerAddress is the way back to the sender of a question.
type answerAddress struct {
	// nextHop has delivered the question. origin is zero unless nextHop has relayed it.
	nextHop, origin meta.NodeID
	tag             inquiryTag
}

// findReplica returns the replica that holds anchor, or nil. rangeID is a hint.
func (ir *inquiryResponder) findReplica(rangeID meta.RangeID, anchor []byte) *localReplica {
	if r := ir.replicas.findReplica(rangeID, anchor); r != nil && r.state.Descriptor.Span.ContainsKey(anchor) {
		return r
	}
	return ir.replicas.findReplica(0, anchor)
}

// findAnswer returns the answer to question if r can give it without a log entry.
func (ir *inquiryResponder) findAnswer(r *localReplica, question *inquiryMessage) (answer inquiryMessage, isKnown bool) {
	answer.part = question.part
	if question.kind == inquiryProgress {
		if r.leader != nil {
			answer.kind, isKnown = r.getProgress(question.part, question.commitTimestamp)
		}
		return answer, isKnown
	}
	// An applied vote is final, so any replica can give it, also one whose range has no leaseholder or no majority.
	result, hasVote := r.machine.FindVote(question.part)
	if hasVote {
		answer.kind, answer.vote = inquiryVote, result.ConvertToVote()
		answer.vote.Generation = ir.config.Generation
	}
	return answer, hasVote
}

func (ir *inquiryResponder) handleQuestion(from meta.NodeID, question *inquiryMessage) {
	r := ir.findReplica(question.rangeID, question.anchor)
	if r == nil {
		return
	}
	address := answerAddress{nextHop: from, tag: question.inquiry}
	if question.destination != 0 {
		address.origin = question.origin
	}
	switch answer, isKnown := ir.findAnswer(r, question); {
	case isKnown:
		ir.sendAnswer(address, answer)
	case r.leader == nil:
		leaseholder := r.state.Lease.Holder.NodeID
		ir.sendAnswer(address, inquiryMessage{kind: inquiryRedirect, part: question.part, leaseholder: leaseholder})
		ir.relayQuestion(*question, leaseholder)
	case question.kind == inquiryQuery:
		ir.submitQuery(r, question, address)
	}
}

// submitQuery gives the part a vote through the log, and sends it to address. After an error, the sender asks again.
func (ir *inquiryResponder) submitQuery(r *localReplica, question *inquiryMessage, address answerAddress) {
	key := queryKey{question.part, string(question.anchor)}
	addresses, isInFlight := ir.queries[key]
	if !slices.Contains(addresses, address) {
		ir.queries[key] = append(addresses, address)
	}
	if isInFlight {
		return
	}
	request := &meta.StepRequest{Header: meta.Write{Key: []byte(key.anchor)}, Step: meta.Step{Kind: meta.StepQuery, ID: key.part}}
	ir.writer.submitStep(r.getRangeID(), request, func(vote meta.Vote, requestErr *meta.Error) {
		ir.postTask(func() {
			if requestErr == nil {
				for _, address := range ir.queries[key] {
					ir.sendAnswer(address, inquiryMessage{kind: inquiryVote, part: key.part, vote: vote})
				}
			}
			delete(ir.queries, key)
		})
	})
}

func (ir *inquiryResponder) sendAnswer(address answerAddress, answer inquiryMessage) {
	if answer.inquiry = address.tag; address.origin != 0 {
		answer.origin, answer.destination = ir.config.NodeID, address.origin
	}
	ir.outbox.sendMessage(address.nextHop, &answer)
}

// relayQuestion passes question to leaseholder if its sender permits that. A question takes at most one such hop.
func (ir *inquiryResponder) relayQuestion(question inquiryMessage, leaseholder meta.NodeID) {
	if question.origin != 0 && question.destination == 0 && leaseholder != 0 && leaseholder != ir.config.NodeID && leaseholder != question.origin {
		question.destination = leaseholder
		ir.outbox.sendMessage(leaseholder, &question)
	}
}
