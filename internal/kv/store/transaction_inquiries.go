package store

import (
	"iter"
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

	// inquiryCreditBytes is what one inquiryKind may send per inquiryCheckInterval without getting answers.
	// A question costs its anchor and questionOverheadBytes.
	inquiryCreditBytes    = 256 << 10
	questionOverheadBytes = 32
	// maxParticipantsPerPass bounds the time that one inquiryKind takes from a pass of the store's thread.
	maxParticipantsPerPass = 4096
)

// inquiryKey identifies an inquiry. All parts of an attempt on one node share it, so a node asks each participant
// once, however many parts it leads.
type inquiryKey struct {
	attempt meta.AttemptID
	kind    inquiryKind
}

// inquiry is a node's question to the participants of an attempt. It is sent in rounds until each has answered.
type inquiry struct {
	inquiryKey
	// waiter is one of the local parts that need the answers.
	waiter localPart
	// participants is a copy, whose hints are updated.
	participants []meta.Participant
	hasAnswered  []bool
	// startedAt is the time of the first round. retryAt is hlc.Never while the inquiry is in an inquiryQueue.
	startedAt, retryAt  hlc.Instant
	isStarted, hasEnded bool

	// heldSince and tally are those of an inquiryQuery.
	heldSince hlc.Instant
	tally     transaction.Tally

	// The remaining fields are those of an inquiryProgress.
	commitTimestamp hlc.Timestamp
	answerCount     int
	// isUnconfirmed is true once the inquiry has accepted an inquiryDecided.
	isUnconfirmed bool
	// lacksReplica marks the participants that have answered inquiryDecided before replicationTimeout,
	// and are not asked again until then.
	lacksReplica []bool
}

// localPart is a part of an attempt, and this node's replica of its range.
type localPart struct {
	replica *localReplica
	id      meta.PartID
}

// isWaitingFor reports whether this node leads the part, and needs the answers to an inquiry of kind for it.
func (p localPart) isWaitingFor(kind inquiryKind) bool {
	if p.replica == nil || p.replica.leader == nil {
		return false
	}
	if kind == inquiryQuery {
		return p.replica.machine.Transactions.FindPrepared(p.id) != nil
	}
	return p.replica.machine.Transactions.FindVote(p.id) != nil
}

// getAge returns zero before the first round.
func (q *inquiry) getAge(now hlc.Instant) time.Duration {
	if !q.isStarted {
		return 0
	}
	return now.Sub(q.startedAt)
}

// inquiryQueue holds the inquiries of one kind whose next round is due, oldest first.
//
// Each question takes credit, and each answer returns it. So questions leave as fast as they are answered,
// and at a fixed low rate while they are not: repeating them cannot be what keeps their receivers from answering.
type inquiryQueue struct {
	due []*inquiry
	// spentBytes is the used part of inquiryCreditBytes.
	spentBytes int
}

func getQuestionCost(participant *meta.Participant) int {
	return questionOverheadBytes + len(participant.Anchor)
}

// inquirer sends inquiries to the replicas of their participants, and collects the answers.
type inquirer struct {
	*environment
	locks      *lockManager
	outbox     *inquiryOutbox
	responder  *inquiryResponder
	exclusions *restartcheck.Exclusions
	// handleVote and handleProgress take the answers of the two kinds of inquiry.
	handleVote     func(q *inquiry, index int, vote meta.Vote)
	handleProgress func(q *inquiry, index int, answer inquiryKind)

	byKey map[inquiryKey]*inquiry
	// active is in the order of creation. It also has the inquiries that have ended since the last retryInquiries.
	active []*inquiry
	// queues is indexed by inquiryKind, so that no recovery waits behind the deletion of votes.
	queues [inquiryProgress + 1]inquiryQueue
	// located holds the directory's answers since the last lookup round, which was at lookedUpAt.
	located            map[string]meta.RangeInfo
	nextAt, lookedUpAt hlc.Instant
}

func (iq *inquirer) hasInquiry(key inquiryKey) bool { return iq.byKey[key] != nil }

// addInquiry requires that no inquiry has the key of q.
func (iq *inquirer) addInquiry(q *inquiry) {
	if iq.byKey == nil {
		iq.byKey, iq.nextAt = map[inquiryKey]*inquiry{}, iq.now.Add(inquiryCheckInterval)
	}
	q.hasAnswered = make([]bool, len(q.participants))
	iq.byKey[q.inquiryKey], iq.active = q, append(iq.active, q)
	iq.enqueueRound(q)
}

func (iq *inquirer) enqueueRound(q *inquiry) {
	q.retryAt, iq.queues[q.kind].due = hlc.Never, append(iq.queues[q.kind].due, q)
}

func (iq *inquirer) endInquiry(q *inquiry) {
	q.hasEnded = true
	delete(iq.byKey, q.inquiryKey)
}

// visitWaiters yields the local parts that need the answers to q.
func (iq *inquirer) visitWaiters(q *inquiry) iter.Seq[localPart] {
	return func(yield func(localPart) bool) {
		for index := range q.participants {
			r := iq.responder.findReplica(q.participants[index].RangeID, q.participants[index].Anchor)
			if part := (localPart{r, meta.PartID{Attempt: q.attempt, Index: index}}); part.isWaitingFor(q.kind) && !yield(part) {
				return
			}
		}
	}
}

// endIfObsolete ends q if no local part needs its answers any more, and reports whether q has ended.
func (iq *inquirer) endIfObsolete(q *inquiry) bool {
	if q.hasEnded || q.waiter.isWaitingFor(q.kind) {
		return q.hasEnded
	}
	for part := range iq.visitWaiters(q) {
		q.waiter = part
		return false
	}
	iq.endInquiry(q)
	return true
}

// advanceInquiries ends each pass, and returns when the next must run.
func (iq *inquirer) advanceInquiries() hlc.Instant {
	defer iq.outbox.flushMessages()
	if iq.byKey != nil && iq.now >= iq.nextAt {
		iq.nextAt = iq.now.Add(inquiryCheckInterval)
		iq.retryInquiries()
	}
	if iq.byKey == nil {
		return hlc.Never
	}
	for kind := range iq.queues {
		iq.runDueRounds(&iq.queues[kind])
	}
	return iq.nextAt
}

func (iq *inquirer) runDueRounds(queue *inquiryQueue) {
	for participantCount := 0; len(queue.due) > 0 && queue.spentBytes < inquiryCreditBytes; {
		if participantCount >= maxParticipantsPerPass {
			iq.postTask(func() {})
			return
		}
		q := queue.due[0]
		queue.due[0], queue.due = nil, queue.due[1:]
		if participantCount += len(q.participants); !iq.endIfObsolete(q) {
			iq.runRound(q)
		}
	}
}

// runRound takes the answers that this node's replicas have, and asks for the others if q still needs them.
// It asks all voters, any of which may have become the leaseholder.
// An inquiryProgress relies on the hint until a question stays unanswered.
func (iq *inquirer) runRound(q *inquiry) {
	isRepeat := q.isStarted
	if !isRepeat {
		q.isStarted, q.startedAt = true, iq.now
	}
	age, interval := q.getAge(iq.now), maxInquiryInterval
	if q.kind == inquiryQuery {
		interval = min(max(age/8, minInquiryInterval), maxInquiryInterval)
	}
	q.retryAt = iq.now.Add(interval)
	for index := range q.visitAwaited(age) {
		question := q.newQuestion(index)
		if r := iq.responder.findReplica(question.rangeID, question.anchor); r != nil {
			if answer, isKnown := iq.responder.findAnswer(r, &question); isKnown {
				iq.applyAnswer(q, answer)
			}
		}
	}
	for index := range q.visitAwaited(age) {
		trustsHint := q.kind == inquiryProgress && !isRepeat
		if q.lacksReplica != nil && q.lacksReplica[index] {
			q.lacksReplica[index], trustsHint = false, true
		}
		for i, nodeID := range q.participants[index].Voters {
			if i == 0 || !trustsHint {
				iq.sendQuestion(q, index, nodeID)
			}
		}
	}
}

// visitAwaited yields the indexes of the participants that a round at age asks, until q ends.
func (q *inquiry) visitAwaited(age time.Duration) iter.Seq[int] {
	return func(yield func(int) bool) {
		for index := 0; index < len(q.participants) && !q.hasEnded; index++ {
			isPostponed := q.lacksReplica != nil && q.lacksReplica[index] && age < replicationTimeout
			if !q.hasAnswered[index] && !isPostponed && !yield(index) {
				return
			}
		}
	}
}

func (q *inquiry) newQuestion(index int) inquiryMessage {
	return inquiryMessage{
		kind: q.kind, inquiry: inquiryTag(q.kind), part: meta.PartID{Attempt: q.attempt, Index: index},
		anchor: q.participants[index].Anchor, rangeID: q.participants[index].RangeID, commitTimestamp: q.commitTimestamp,
	}
}

// sendQuestion lets a follower relay a repeated question, because the link to the leaseholder may have failed.
func (iq *inquirer) sendQuestion(q *inquiry, index int, to meta.NodeID) {
	question := q.newQuestion(index)
	if q.getAge(iq.now) >= minInquiryInterval && to != iq.config.NodeID && iq.deps.Versions.IsActive(clusterversion.RelayedInquiries) {
		question.origin = iq.config.NodeID
	}
	iq.queues[q.kind].spentBytes += getQuestionCost(&q.participants[index])
	iq.outbox.sendMessage(to, &question)
}

// retryInquiries renews the credit, and queues the rounds that are due.
func (iq *inquirer) retryInquiries() {
	isLookupDue := iq.now.Sub(iq.lookedUpAt) >= maxInquiryInterval
	clear(iq.locks.unansweredRanges)
	for kind := range iq.queues {
		iq.queues[kind].spentBytes = max(iq.queues[kind].spentBytes-inquiryCreditBytes, 0)
	}
	iq.active = slices.DeleteFunc(iq.active, func(q *inquiry) bool {
		age := q.getAge(iq.now)
		if q.lacksReplica != nil && iq.now < q.retryAt && age < replicationTimeout {
			return false // While a node is down, most votes of the last replicationTimeout have such an inquiry.
		}
		if iq.endIfObsolete(q) {
			return true
		}
		if age >= stuckInquiryAge {
			iq.locateParticipants(q, isLookupDue)
		}
		if iq.now >= q.retryAt {
			iq.enqueueRound(q)
		}
		return false
	})
	if iq.located = nil; isLookupDue {
		iq.lookedUpAt = iq.now
	}
	if len(iq.active) == 0 {
		iq.active, iq.byKey, iq.queues = nil, nil, [len(iq.queues)]inquiryQueue{}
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
			iq.responder.handleQuestion(from, &message)
		default:
			iq.handleAnswer(&message)
		}
	}
	return nil
}

// handleAnswer needs no proof of which round, or which process of this node, has asked: an answer stays true.
func (iq *inquirer) handleAnswer(answer *inquiryMessage) {
	key := inquiryKey{answer.part.Attempt, inquiryProgress}
	if answer.kind == inquiryVote || answer.kind == inquiryRedirect && answer.inquiry == inquiryTag(inquiryQuery) {
		key.kind = inquiryQuery
	}
	q, index := iq.byKey[key], answer.part.Index
	if q == nil || !q.isStarted || index >= len(q.participants) || q.hasAnswered[index] {
		return
	}
	participant := &q.participants[index]
	if answer.kind != inquiryRedirect {
		queue := &iq.queues[q.kind]
		queue.spentBytes = max(queue.spentBytes-getQuestionCost(participant), 0)
		iq.applyAnswer(q, *answer)
	} else if !slices.Contains(participant.Voters, answer.leaseholder) {
		// The answering replica may be outdated too, so the known voters stay.
		participant.Voters = append(slices.Clip(participant.Voters), answer.leaseholder)
		iq.sendQuestion(q, index, answer.leaseholder)
	}
}

func (iq *inquirer) applyAnswer(q *inquiry, answer inquiryMessage) {
	if q.kind == inquiryQuery {
		iq.handleVote(q, answer.part.Index, answer.vote)
	} else {
		iq.handleProgress(q, answer.part.Index, answer.kind)
	}
}
