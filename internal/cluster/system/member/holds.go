package member

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/cluster/collection"
	"github.com/tidemark-db/tidemark/internal/cluster/system/leader"
)

// CreateHold proposes request under a new ID, unless it continues a shared hold. It follows the calling convention of SetMembership, as do the next three.
func (m *Member) CreateHold(request collection.CreateHold, done func(collection.HoldStatus, error)) {
	refuse := func(err error) { done(collection.HoldStatus{}, err) }
	if err := request.CheckArguments(); err != nil {
		refuse(err)
		return
	}
	m.runOnLeader(refuse, func(l *leader.Leader) { l.CreateHold(request, done) })
}

// RenewHold makes a hold last for at least ttl. It fails with meta.CodeConditionFailed if the hold does not exist.
func (m *Member) RenewHold(id collection.HoldID, ttl time.Duration, done func(collection.HoldStatus, error)) {
	request, refuse := collection.RenewHold{ID: id, TTL: ttl}, func(err error) { done(collection.HoldStatus{}, err) }
	if err := request.CheckArguments(); err != nil {
		refuse(err)
		return
	}
	m.runOnLeader(refuse, func(l *leader.Leader) { l.RenewHold(request, done) })
}

// ReleaseHold removes a hold, if it exists.
func (m *Member) ReleaseHold(id collection.HoldID, done func(error)) {
	m.runOnLeader(done, func(l *leader.Leader) { l.ReleaseHold(id, done) })
}

// ListHolds passes done the holds after a commit, so that a deposed leader omits none.
func (m *Member) ListHolds(done func([]collection.HoldStatus, error)) {
	m.runOnLeader(func(err error) { done(nil, err) }, func(l *leader.Leader) { l.ListHolds(done) })
}
