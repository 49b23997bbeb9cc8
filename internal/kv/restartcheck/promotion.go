package restartcheck

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// A quorum of voters on old disks may have promoted a learner or a non-voter, and have committed entries that only it keeps.
// A leader promotes only a replica that the directory lists, so the check knows every candidate, and asks it for its descriptors.
// See journal/bugs/forgotten-promotion.md.

// mayHaveLostState reports whether a verifier may be on an old disk, or has been written off with its disk.
func (c *Check) mayHaveLostState(nodeID meta.NodeID, getNode GetNodeFunc) bool {
	record, _ := getNode(nodeID)
	return c.isChecking(nodeID) || record.IsRevocationEffective()
}

// listPromotionCandidates returns nil unless the replica and the voters that may have lost their state are a quorum.
func (c *Check) listPromotionCandidates(getNode GetNodeFunc) (candidates []meta.Replica) {
	mayBeOld := func(member meta.Replica) bool {
		return member.NodeID == c.self.NodeID || c.mayHaveLostState(member.NodeID, getNode)
	}
	for _, descriptor := range c.listDescriptors() {
		for _, member := range descriptor.Replicas {
			if member.IsVoter() || slices.Contains(c.destroyedIDs, member.ID) || !descriptor.HasQuorum(mayBeOld) {
				continue
			}
			if record, _ := getNode(member.NodeID); !record.IsReadOnly {
				candidates = append(candidates, member)
			}
		}
	}
	return candidates
}

// RecordDestroyedReplica takes an answer in PhaseDestroyed. That ends the wait for a candidate, but not for a voter.
func (c *Check) RecordDestroyedReplica(id meta.ReplicaID) {
	if !slices.Contains(c.destroyedIDs, id) {
		c.destroyedIDs = append(c.destroyedIDs, id)
	}
}

// CountPromotionCandidates has a candidate asked at once. Even an excluded one counts as a further member of a quorum.
// A sole voter asks every node anyway.
func (c *Check) CountPromotionCandidates(getNode GetNodeFunc) {
	if !c.hasPromotionCandidate && c.applied.CountVoters() > 1 && len(c.listPromotionCandidates(getNode)) > 0 {
		c.hasPromotionCandidate, c.requestedAt = true, 0
		c.addRelayedTerms()
	}
}
