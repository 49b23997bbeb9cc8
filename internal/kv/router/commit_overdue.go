package router

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router/connection"
	"github.com/tidemark-db/tidemark/internal/kv/transaction"
)

// An attempt that needs a range without a majority holds back the readers of its other ranges until that majority returns.
// A failure takes over half a second to confirm, so attempts already wait while an answer is merely overdue.

// voteTimeout is the time beyond its transfer after which a vote is overdue. It exceeds a consensus round between the most distant regions.
const voteTimeout = meta.RecoveryDelay / 2

// startVoteTimer must precede the first send of a meta.StepPrepare.
func (s *stepCall) startVoteTimer() {
	timeout := voteTimeout + time.Duration(s.request.Part.GetSizeBytes())*connection.UploadTimePerByte
	timeout += s.request.GetStartDelay(s.client.getReading(s.startedAt).Time)
	if leaseholder := s.client.nodes.FindNode(s.client.findRange(s.key, s.Route).Leaseholder); leaseholder != nil {
		timeout += leaseholder.GetRoundTrip()
	}
	s.voteTimer = time.AfterFunc(timeout, func() {
		s.client.commits.overdueRanges.LoadOrStore(s.getParticipantRangeID(), make(chan struct{}))
		if s.hasEnded.Load() {
			s.clearOverdueRange() // stopVoteTimer may have run first.
		}
	})
}

func (s *stepCall) stopVoteTimer() {
	s.hasEnded.Store(true)
	s.voteTimer.Stop()
	s.clearOverdueRange()
}

func (s *stepCall) getParticipantRangeID() RangeID {
	return s.request.Participants[s.request.ID.Index].RangeID
}

func (s *stepCall) clearOverdueRange() {
	if ended, isOverdue := s.client.commits.overdueRanges.LoadAndDelete(s.getParticipantRangeID()); isOverdue {
		close(ended.(chan struct{}))
	}
}

// waitForOverdueAnswers returns once each range of parts has answered or has failed. listProbes then finds the latter.
func (c *commitCall) waitForOverdueAnswers(parts []transaction.Part) *Error {
	for i := range parts {
		info := parts[i].Range
		ended, isOverdue := c.client.commits.overdueRanges.Load(info.Descriptor.RangeID)
		if isOverdue && !c.waitForSignal(c.deadline, ended.(chan struct{})) {
			return newRangeTimeoutError(info.Descriptor.RangeID)
		}
		for c.client.dependsOnNodes(info, c.client.isDownOrOverdue) && !c.client.dependsOnNodes(info, c.client.isDown) {
			if !c.waitUntil(c.client.time.ReadMonotonic().Add(connection.MaxCheckInterval), nil) {
				return newRangeTimeoutError(info.Descriptor.RangeID)
			}
		}
	}
	return nil
}

// dependsOnNodes reports whether isSelected holds for the leaseholder of info, or for so many voters that the others are no majority.
func (c *Client) dependsOnNodes(info meta.RangeInfo, isSelected func(*connection.Node) bool) bool {
	voterCount, selectedCount := 0, 0
	for _, member := range info.Descriptor.Replicas {
		if !member.IsVoter() {
			continue
		}
		voterCount++
		if voter := c.nodes.FindNode(member.NodeID); voter != nil && isSelected(voter) {
			if selectedCount++; member.NodeID == info.Leaseholder {
				return true
			}
		}
	}
	return 2*selectedCount >= voterCount
}

// isDown also probes a node that is down.
func (c *Client) isDown(n *connection.Node) bool {
	if n.GetOutage() == nil {
		return false
	}
	n.StartProbe(c.time.ReadMonotonic())
	return true
}

func (c *Client) isDownOrOverdue(n *connection.Node) bool { return n.IsOverdue() || c.isDown(n) }
