package transaction

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
)

// renewalInterval leaves most of meta.MinReservation for the round trip of a renewal.
const renewalInterval = 200 * time.Millisecond

// reservingCommitter sends the commits of one transaction. It asks for the shortest reservation and renews that,
// so that the keys are free soon after the client has died. Only if the renewals have lapsed does it ask for a longer one.
type reservingCommitter struct {
	client    Client
	startedAt hlc.Instant
	// renewal is that of the last commit, or nil if it has reserved nothing.
	renewal     *reservationRenewal
	hasReserved bool
}

type reservationRenewal struct {
	// renewedAt and endsAt are each an hlc.Instant.
	renewedAt, endsAt atomic.Int64
	cancel            context.CancelFunc
}

func (r *reservationRenewal) hasLapsed(now hlc.Instant) bool {
	return now.Sub(hlc.Instant(r.renewedAt.Load())) > meta.MinReservation
}

// sendCommit reserves nothing for a next run during which a row will expire. No reservation prevents an expiry,
// so one would stop the keys' writers for as long as such rows remain. The first is an exception, because the rows may only be renewed late.
func (r *reservingCommitter) sendCommit(ctx context.Context, request router.CommitRequest, hasExpiringRow bool) (hlc.Timestamp, error) {
	if hasExpiringRow && r.hasReserved {
		r.stopRenewal()
		r.renewal, request.ConflictCount = nil, 0
	}
	if request.ConflictCount < meta.MinReservingConflicts {
		return r.client.Commit(ctx, request)
	}
	now := r.client.ReadMonotonic()
	if r.stopRenewal(); r.renewal == nil || !r.renewal.hasLapsed(now) {
		request.ConflictCount = meta.MinReservingConflicts
	}
	renewalCtx, cancel := context.WithCancel(ctx)
	r.renewal, r.hasReserved = &reservationRenewal{cancel: cancel}, true
	r.renewal.renewedAt.Store(int64(now))
	r.renewal.endsAt.Store(int64(hlc.Never))
	go renewReservation(renewalCtx, r.client, r.renewal, request)
	timestamp, err := r.client.Commit(ctx, request)
	// A function that hangs keeps the keys only for as long again as the transaction has taken.
	now = r.client.ReadMonotonic()
	r.renewal.endsAt.Store(int64(now.Add(now.Sub(r.startedAt))))
	return timestamp, err
}

func (r *reservingCommitter) stopRenewal() {
	if r.renewal != nil {
		r.renewal.cancel()
	}
}

// renewReservation extends the reservation of commit until ctx or renewal ends, or a renewal fails or is late.
func renewReservation(ctx context.Context, client Client, renewal *reservationRenewal, commit router.CommitRequest) {
	request := commit
	request.MaxTimestamp, request.ConflictCount, request.Writes = meta.RenewalMaxTimestamp, meta.MinReservingConflicts, make([]router.CommitWrite, len(commit.Writes))
	for i := range commit.Writes {
		request.Writes[i] = router.CommitWrite{Key: commit.Writes[i].Key, IsDelete: true}
	}
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(renewalInterval):
		}
		if int64(client.ReadMonotonic()) >= renewal.endsAt.Load() {
			return
		}
		_, err := client.Commit(ctx, request)
		now := client.ReadMonotonic()
		if refusal, _ := errors.AsType[*meta.Error](err); refusal == nil || refusal.Code != meta.CodeTimestampRefused || renewal.hasLapsed(now) {
			return
		}
		renewal.renewedAt.Store(int64(now))
	}
}
