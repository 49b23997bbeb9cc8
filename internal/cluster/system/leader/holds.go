package leader

import (
	"github.com/tidemark-db/tidemark/internal/cluster/collection"
)

// RenewHold passes done the hold once request has committed.
func (l *Leader) RenewHold(request collection.RenewHold, done func(collection.HoldStatus, error)) {
	l.changeHold(request.ID, request, done)
}

// CreateHold proposes request under a new ID, unless it continues a shared hold.
func (l *Leader) CreateHold(request collection.CreateHold, done func(collection.HoldStatus, error)) {
	if id, isShared := l.state.Collection.FindSharedHold(request); isShared {
		l.changeHold(id, collection.RenewHold{ID: id, TTL: collection.InitialHoldTTL}, done)
		return
	}
	request.CanUseReserve = true
	request.ID = collection.HoldID(collection.MinClientHoldID + l.deps.Random.Uint64N(collection.MaxHoldID-collection.MinClientHoldID))
	l.changeHold(request.ID, request, done)
}

// ReleaseHold removes a hold, if it exists.
func (l *Leader) ReleaseHold(id collection.HoldID, done func(error)) {
	l.proposals.enqueueUrgently(l.createCollectionCommand(collection.ReleaseHold{ID: id}), done)
}

// ListHolds passes done the holds after a commit, so that a deposed leader omits none.
func (l *Leader) ListHolds(done func([]collection.HoldStatus, error)) {
	command := l.createCollectionCommand(collection.RaiseBound{})
	l.proposals.enqueueUrgently(command, func(err error) { done(l.state.Collection.ListHolds(), err) })
}

func (l *Leader) changeHold(id collection.HoldID, operation collection.Operation, done func(collection.HoldStatus, error)) {
	l.proposals.enqueueUrgently(l.createCollectionCommand(operation), func(err error) { done(l.state.Collection.FindHold(id), err) })
}
