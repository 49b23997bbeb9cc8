package store

import (
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

const (
	// voteSweepInterval is the period in which a leaseholder looks for votes to delete.
	voteSweepInterval = time.Second
	// voteExpiryDelay is how long a deletion waits for a decision whose entry it can share.
	voteExpiryDelay = 5 * time.Second
	// replicationTimeout is how long a vote is kept for a replica that lacks the decision. That bounds the memory while a node is down.
	replicationTimeout = 10 * time.Second
)

// voteSweeper deletes the votes of expired attempts. That of a committed attempt stays until all its parts are decided,
// because a recovery takes a missing vote for an abort. It also waits until all their replicas have the decision,
// so that a recovery from a minority can tell which transactions a surviving replica lacks.
type voteSweeper struct {
	*environment
	availability *availability
	writer       *writer
	inquirer     *inquirer

	// sweeps is in order of nextAt.
	sweeps []*voteSweep
}

// voteSweep is the state of one leader that has votes.
type voteSweep struct {
	replica *localReplica
	leader  *leadership
	nextAt  hlc.Instant
	// isDue holds the votes in due.
	isDue map[meta.PartID]bool
	// due has been waiting for an entry since dueSince.
	due      replica.VoteExpiry
	dueSince hlc.Instant
	// proposedIndex is the entry of the last deletion.
	proposedIndex meta.LogIndex
}

// scheduleSweep starts the sweeps of the leader r if it has votes.
func (vs *voteSweeper) scheduleSweep(r *localReplica) {
	if r.leader != nil && r.leader.voteSweep == nil && len(r.machine.Transactions.ListVotes()) > 0 {
		r.leader.voteSweep = &voteSweep{replica: r, leader: r.leader, nextAt: vs.now.Add(voteSweepInterval), isDue: map[meta.PartID]bool{}}
		vs.sweeps = append(vs.sweeps, r.leader.voteSweep)
	}
}

// runSweeps runs once per closing interval.
func (vs *voteSweeper) runSweeps() {
	for len(vs.sweeps) > 0 && vs.sweeps[0].nextAt <= vs.now {
		sweep := vs.sweeps[0]
		vs.sweeps[0], vs.sweeps = nil, vs.sweeps[1:]
		if r := sweep.replica; r.leader != sweep.leader || len(r.machine.Transactions.ListVotes()) == 0 {
			sweep.leader.voteSweep = nil
			continue
		} else if vs.availability.isWritable(r) && sweep.proposedIndex <= r.state.AppliedIndex {
			vs.sweepVotes(sweep)
		}
		sweep.nextAt, vs.sweeps = vs.now.Add(voteSweepInterval), append(vs.sweeps, sweep)
	}
}

func (vs *voteSweeper) sweepVotes(sweep *voteSweep) {
	r, present := sweep.replica, hlc.ReadTime(vs.deps.Time)
	for _, vote := range r.machine.Transactions.ListVotes() {
		if max(vote.ID.Attempt.Expiration, vote.CommitTimestamp.Add(meta.MaxAttemptLifetime)) > present || sweep.isDue[vote.ID] {
			continue
		}
		if key := (inquiryKey{vote.ID.Attempt, inquiryProgress}); vote.CommitTimestamp == 0 {
			sweep.addDueVote(vote.ID, vs.now)
		} else if !vs.inquirer.hasInquiry(key) {
			vs.inquirer.addInquiry(&inquiry{
				inquiryKey: key, waiter: localPart{r, vote.ID}, participants: vote.ListParticipants(), commitTimestamp: vote.CommitTimestamp,
			})
		}
	}
	if len(sweep.due.IDs) > 0 && vs.now.Sub(sweep.dueSince) >= voteExpiryDelay && !r.isRemoved() {
		vs.writer.proposeResolutions(r, nil)
	}
}

func (s *voteSweep) addDueVote(id meta.PartID, now hlc.Instant) {
	s.isDue[id] = true
	if s.due.IDs = append(s.due.IDs, id); len(s.due.IDs) == 1 {
		s.dueSince = now
	}
}

func (vs *voteSweeper) handleProgress(q *inquiry, index int, answer inquiryKind) {
	if answer == inquiryDecided {
		if q.getAge(vs.now) < replicationTimeout {
			if q.lacksReplica == nil {
				q.lacksReplica = make([]bool, len(q.participants))
			}
			q.lacksReplica[index] = true
			return
		}
		q.isUnconfirmed = true
	}
	q.hasAnswered[index] = true
	if q.answerCount++; q.answerCount < len(q.participants) {
		return
	}
	vs.inquirer.endInquiry(q)
	for part := range vs.inquirer.visitWaiters(q) {
		sweep := part.replica.leader.voteSweep
		if sweep == nil || sweep.isDue[part.id] {
			continue
		}
		if sweep.addDueVote(part.id, vs.now); q.isUnconfirmed {
			sweep.due.UnconfirmedCommit = max(sweep.due.UnconfirmedCommit, q.commitTimestamp)
		}
	}
}

// getProgress answers an inquiryProgress on the leader of the part's range. It is true also if the leader has been replaced.
func (r *localReplica) getProgress(id meta.PartID, commitTimestamp hlc.Timestamp) (kind inquiryKind, isDecided bool) {
	transactions := r.machine.Transactions
	if transactions.FindPrepared(id) != nil || max(r.state.LastWrite, r.getClosed()) < commitTimestamp {
		return 0, false
	}
	isReplicated := transactions.GetCommitBounds().Unconfirmed < commitTimestamp
	if vote := transactions.FindVote(id); vote != nil {
		isReplicated = !slices.ContainsFunc(r.leader.followers, func(follower raftdriver.Follower) bool {
			return follower.Applied < vote.Index
		})
	}
	if isReplicated {
		return inquiryReplicated, true
	}
	return inquiryDecided, true
}
