package store

import (
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/restartcheck"
	"github.com/tidemark-db/tidemark/internal/kv/transaction"
)

const (
	// An inquiry is repeated after an eighth of its age, within these bounds.
	minInquiryInterval = 200 * time.Millisecond
	maxInquiryInterval = time.Second
	// inquiryCheckInterval is the period of retryInquiries.
	inquiryCheckInterval = 100 * time.Millisecond
	// stuckInquiryAge is the time without an answer after which a participant is looked up in the directory, and counts as unavailable.
	stuckInquiryAge = time.Second
)

// inquiry is a leaseholder's question to the participants of an attempt. It is repeated until each has answered.
type inquiry struct {
	id      inquiryID
	kind    inquiryKind
	replica *localReplica
	leader  *leadership
	// part is that of replica.
	part            meta.PartID
	commitTimestamp hlc.Timestamp
	// participants is a copy, whose hints are updated.
	participants       []meta.Participant
	hasAnswered        []bool
	startedAt, retryAt hlc.Instant

	// lock and tally are those of an inquiryQuery.
	lock  *rangeLock
	tally transaction.Tally
	// isUnconfirmed is true once an inquiryProgress has accepted an inquiryDecided.
	isUnconfirmed bool
	// lacksReplica marks the participants that have answered inquiryDecided before replicationTimeout, and are not asked again until then.
	lacksReplica []bool
}

// isObsolete reports whether the leader no longer needs the answers.
func (q *inquiry) isObsolete() bool {
	if q.kind == inquiryQuery {
		return q.replica.leader != q.leader || q.replica.machine.Transactions.FindPrepared(q.part) == nil
	}
	return q.replica.leader != q.leader || q.replica.machine.Transactions.FindVote(q.part) == nil
}

// inquirer routes inquiries to the leaseholders of their participants, and answers those of other nodes.
type inquirer struct {
	*environment
	replicas   *replicaIndex
	locks      *lockManager
	writer     *writer
	outbox     *inquiryOutbox
	exclusions *restartcheck.Exclusions
	// handleVote and handleProgress take the answers of the two kinds of inquiry.
	handleVote, handleProgress func(*inquiry, *inquiryMessage)

	lastID inquiryID
	byID   map[inquiryID]*inquiry
	// active is in the order of the starts. It also has the inquiries that have ended since the last retryInquiries.
	active []*inquiry
	// located holds the directory's answers since the last lookup round, which was at lookedUpAt.
	located            map[string]meta.RangeInfo
	nextAt, lookedUpAt hlc.Instant
}

func (iq *inquirer) startInquiry(q *inquiry) {
	if iq.lastID++; iq.byID == nil {
		iq.byID, iq.nextAt = map[inquiryID]*inquiry{}, iq.now.Add(inquiryCheckInterval)
	}
	q.id, q.leader, q.startedAt = iq.lastID, q.replica.leader, iq.now
	iq.byID[q.id], iq.active = q, append(iq.active, q)
	iq.sendQuestions(q)
}

func (iq *inquirer) endInquiry(q *inquiry) { delete(iq.byID, q.id) }

// sendQuestions asks all voters, any of which may have become the leaseholder. An inquiryProgress relies on the hint until a question stays unanswered.
func (iq *inquirer) sendQuestions(q *inquiry) {
	age, interval := iq.now.Sub(q.startedAt), maxInquiryInterval
	if q.kind == inquiryQuery {
		interval = min(max(age/8, minInquiryInterval), maxInquiryInterval)
	}
	q.retryAt = iq.now.Add(interval)
	for index, participant := range q.participants {
		isRepeat := age > 0
		if q.lacksReplica != nil && q.lacksReplica[index] {
			if age < replicationTimeout {
				continue
			}
			q.lacksReplica[index], isRepeat = false, false
		}
		for i, nodeID := range participant.Voters {
			if !q.hasAnswered[index] && (i == 0 || isRepeat || q.kind == inquiryQuery) {
				iq.sendQuestion(q, index, nodeID)
			}
		}
	}
}

// sendQuestion lets a follower relay a repeated question, because the link to the leaseholder may have failed.
func (iq *inquirer) sendQuestion(q *inquiry, index int, to meta.NodeID) {
	question := inquiryMessage{
		kind: q.kind, inquiry: q.id, part: meta.PartID{Attempt: q.part.Attempt, Index: index},
		anchor: q.participants[index].Anchor, rangeID: q.participants[index].RangeID, commitTimestamp: q.commitTimestamp,
	}
	if iq.now.Sub(q.startedAt) >= minInquiryInterval && to != iq.config.NodeID && iq.deps.Versions.IsActive(clusterversion.RelayedInquiries) {
		question.origin = iq.config.NodeID
	}
	iq.outbox.sendMessage(to, &question)
}

// advanceInquiries ends each pass, and returns when the next must run.
func (iq *inquirer) advanceInquiries() hlc.Instant {
	if iq.byID != nil && iq.now >= iq.nextAt {
		iq.nextAt = iq.now.Add(inquiryCheckInterval)
		iq.retryInquiries()
	}
	if iq.outbox.flushMessages(); iq.byID == nil {
		return hlc.Never
	}
	return iq.nextAt
}

func (iq *inquirer) retryInquiries() {
	isLookupDue := iq.now.Sub(iq.lookedUpAt) >= maxInquiryInterval
	clear(iq.locks.unansweredRanges)
	iq.active = slices.DeleteFunc(iq.active, func(q *inquiry) bool {
		if q.lacksReplica != nil && iq.now < q.retryAt && iq.now.Sub(q.startedAt) < replicationTimeout {
			return false // While a node is down, most votes of the last replicationTimeout have such an inquiry.
		}
		if iq.byID[q.id] == nil || q.isObsolete() {
			iq.endInquiry(q)
			return true
		}
		if iq.now.Sub(q.startedAt) >= stuckInquiryAge {
			iq.locateParticipants(q, isLookupDue)
		}
		if iq.now >= q.retryAt {
			iq.sendQuestions(q)
		}
		return false
	})
	if iq.located = nil; isLookupDue {
		iq.lookedUpAt = iq.now
	}
	if len(iq.active) == 0 {
		iq.active, iq.byID = nil, nil
	}
}

// locateParticipants handles the participants that have not answered for long.
func (iq *inquirer) locateParticipants(q *inquiry, isLookupDue bool) {
	// The age counts from the commit, because each new leader starts the inquiry again.
	isVoteOverdue := hlc.ReadTime(iq.deps.Time).Sub(q.commitTimestamp) >= meta.MaxAttemptLifetime+2*replicationTimeout
	for index := range q.participants {
		if q.hasAnswered[index] {
			continue
		}
		participant := &q.participants[index]
		if info, isLocated := iq.located[string(participant.Anchor)]; isLocated {
			*participant = meta.NewParticipant(participant.Anchor, info)
		} else if isLookupDue && (q.kind == inquiryQuery || isVoteOverdue) {
			iq.deps.Cluster.LookUpKey(participant.Anchor)
		}
		if q.kind == inquiryQuery {
			iq.locks.unansweredRanges[participant.RangeID] = true
		}
	}
}

// HandleKeyEntry takes the answer to Cluster.LookUpKey.
func (s *Store) HandleKeyEntry(key []byte, info meta.RangeInfo) {
	s.merger.handleListedRange(key, info.Descriptor)
	s.checks.removeSupersededReplicas(info.Descriptor, info.Leaseholder)
	if s.inquirer.located == nil {
		s.inquirer.located = map[string]meta.RangeInfo{}
	}
	s.inquirer.located[string(key)] = info
}

// handleMessages takes ownership of payload.
func (iq *inquirer) handleMessages(from meta.NodeID, payload []byte) error {
	var message inquiryMessage
	for decoder := wire.NewDecoder(payload); decoder.HasMore(); {
		switch message = decodeInquiryMessage(decoder); {
		case decoder.Err() != nil:
			return decoder.Err()
		case message.origin != 0 && iq.exclusions.IsExcluded(message.origin):
		case message.destination != 0 && message.destination != iq.config.NodeID:
			if message.origin == from {
				iq.outbox.sendMessage(message.destination, &message)
			}
		case message.kind <= inquiryProgress:
			iq.handleQuestion(from, &message)
		default:
			iq.handleAnswer(&message)
		}
	}
	return nil
}

func (iq *inquirer) handleQuestion(from meta.NodeID, question *inquiryMessage) {
	r := iq.replicas.findReplica(question.rangeID, question.anchor)
	if r == nil || !r.state.Descriptor.Span.ContainsKey(question.anchor) {
		r = iq.replicas.findReplica(0, question.anchor)
	}
	if r == nil {
		return
	}
	part, answer := question.part, inquiryMessage{inquiry: question.inquiry, part: question.part}
	if question.destination != 0 {
		answer.origin, answer.destination = iq.config.NodeID, question.origin
	}
	switch result, hasVote := r.machine.FindVote(part); {
	case hasVote && question.kind == inquiryQuery:
		// An applied vote is final, so any replica can give it, also one whose range has no leaseholder or no majority.
		answer.kind, answer.vote = inquiryVote, result.ConvertToVote()
		answer.vote.Generation = iq.config.Generation
		iq.outbox.sendMessage(from, &answer)
	case r.leader == nil:
		answer.kind, answer.leaseholder = inquiryRedirect, r.state.Lease.Holder.NodeID
		iq.outbox.sendMessage(from, &answer)
		iq.relayQuestion(*question, answer.leaseholder)
	case question.kind == inquiryProgress:
		if kind, isDecided := r.getProgress(part, question.commitTimestamp); isDecided {
			answer.kind = kind
			iq.outbox.sendMessage(from, &answer)
		}
	default:
		request := &meta.StepRequest{Header: meta.Write{Key: question.anchor}, Step: meta.Step{Kind: meta.StepQuery, ID: part}}
		iq.writer.submitStep(r.getRangeID(), request, func(vote meta.Vote, requestErr *meta.Error) {
			if requestErr == nil {
				iq.postTask(func() {
					answer.kind, answer.vote = inquiryVote, vote
					iq.outbox.sendMessage(from, &answer)
				})
			}
		})
	}
}

// relayQuestion passes question to leaseholder if its sender permits that. A question takes at most one such hop.
func (iq *inquirer) relayQuestion(question inquiryMessage, leaseholder meta.NodeID) {
	if question.origin != 0 && question.destination == 0 && leaseholder != 0 && leaseholder != iq.config.NodeID && leaseholder != question.origin {
		question.destination = leaseholder
		iq.outbox.sendMessage(leaseholder, &question)
	}
}

func (iq *inquirer) handleAnswer(answer *inquiryMessage) {
	q, index := iq.byID[answer.inquiry], answer.part.Index
	// An answer to an earlier process can have the same inquiryID.
	if q == nil || q.part.Attempt != answer.part.Attempt || index >= len(q.participants) || q.hasAnswered[index] || q.isObsolete() {
		return
	}
	switch {
	case answer.kind == inquiryRedirect:
		// The answering replica may be outdated too, so the known voters stay.
		if participant := &q.participants[index]; !slices.Contains(participant.Voters, answer.leaseholder) {
			participant.Voters = append(slices.Clip(participant.Voters), answer.leaseholder)
			iq.sendQuestion(q, index, answer.leaseholder)
		}
	case answer.kind == inquiryVote && q.kind == inquiryQuery:
		iq.handleVote(q, answer)
	case answer.kind != inquiryVote && q.kind == inquiryProgress:
		iq.handleProgress(q, answer)
	}
}
