package transaction

import (
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// A put that begins after a commit's acknowledgement must get a higher timestamp, whatever the clocks say. An exclusive lock
// ensures that. A leaseholder that shares the lock must instead have moved its clock to the commit timestamp before the
// acknowledgement. Its vote usually shows that. Otherwise the coordinator sends it a confirmation, and waits for the answer.

// minSharingInterval is the narrowest interval of commit timestamps that leaves all parts room for their residue.
const minSharingInterval = 10 * time.Millisecond

// sharingPart is a part that may be prepared with a shared lock for a put.
type sharingPart struct {
	prepare *meta.StepRequest
	// stampedThrough is that of the part's vote, or zero without one.
	stampedThrough hlc.Timestamp
}

// ChooseSharing returns what the attempts of a call with header may share in a cluster with clusterversion.SharedWriteLocks.
func ChooseSharing(header *meta.Write) meta.LockSharing {
	switch {
	case header.MaxTimestamp != 0 && header.MaxTimestamp.Sub(header.MinTimestamp) < minSharingInterval:
		return meta.SharingNone
	case header.HasRequestID():
		return meta.SharingAdditions // Another call can acknowledge this one's commit, and would not know which parts to confirm.
	}
	return meta.SharingAllWrites
}

// SetSharing precedes the first attempt, and takes the result of ChooseSharing.
func (c *Coordinator) SetSharing(sharing meta.LockSharing) { c.sharing = sharing }

// trackSharingParts follows the creation of an attempt's requests. It keeps the parts of earlier attempts if one may have committed.
func (c *Coordinator) trackSharingParts() {
	if !c.isAmbiguous {
		c.sharingParts = nil
	}
	for i := range c.requests {
		if request := &c.requests[i]; request.Kind == meta.StepPrepare && c.sharing == meta.SharingAllWrites && hasPutOrDelete(&request.Part) {
			c.sharingParts = append(c.sharingParts, sharingPart{prepare: request})
		}
	}
}

func (c *Coordinator) recordStampedThrough(id meta.PartID, vote *meta.Vote) {
	index := slices.IndexFunc(c.sharingParts, func(part sharingPart) bool { return part.prepare.ID == id })
	if index < 0 {
		return
	}
	if c.sharingParts[index].stampedThrough = vote.StampedThrough; vote.StampedThrough == 0 {
		c.sharingParts[index].stampedThrough = hlc.MaxTimestamp
	}
}

// finishCommit returns the confirmations that must be answered before the call succeeds with timestamp.
func (c *Coordinator) finishCommit(timestamp hlc.Timestamp) (confirmations []*meta.StepRequest) {
	for _, part := range c.sharingParts {
		// An attempt that expires below timestamp is not the one that has committed.
		if id := part.prepare.ID; part.stampedThrough < timestamp && timestamp <= id.Attempt.Expiration {
			confirmations = append(confirmations, &meta.StepRequest{
				Header: meta.Write{Key: part.prepare.Header.Key},
				Step:   meta.Step{Kind: meta.StepQuery, ID: id, CommitTimestamp: timestamp},
			})
		}
	}
	if c.timestamp, c.unconfirmedCount = timestamp, len(confirmations); len(confirmations) == 0 {
		c.status = StatusDone
	}
	return confirmations
}

// handleConfirmation takes the end of any request while confirmations are outstanding. requestErr is nil for a vote.
func (c *Coordinator) handleConfirmation(request *meta.StepRequest, requestErr *meta.Error) {
	switch {
	case c.status != StatusWaiting || !request.IsConfirmation():
	case requestErr != nil:
		c.Abandon(requestErr)
	default:
		if c.unconfirmedCount--; c.unconfirmedCount == 0 {
			c.status = StatusDone
		}
	}
}
