package olddisk

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/placement"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
)

// A disk that was copied while its node was one of at most two system voters knows no later node. But that node has logged every join itself,
// so a message from a node that it does not know proves that the disk is old. No such message may be answered:
// the sender would take this node's diverged logs for those of its verifier.

// AdmitSender reports whether a message may be handled although the agent's view, which lags, lacks its sender.
func (g *Guard) AdmitSender(sender meta.NodeID) bool {
	if !g.isUnknownToSoleVoter(sender) {
		return true
	}
	g.unknownSender = sender
	return false
}

// isUnknownToSoleVoter is false for the second of two voters during its disk check, so that a later node can be its verifier.
func (g *Guard) isUnknownToSoleVoter(sender meta.NodeID) bool {
	if !g.hasState() {
		return false
	}
	voters := g.replica.GetVoters().ListAll()
	if g.diskCheck != nil {
		voters = g.diskCheck.newest.Voters.ListAll()
	}
	if len(voters) >= placement.MinSystemVoterCount || !slices.Contains(voters, g.id) {
		return false
	}
	logged := g.buildLoggedState().GetView()
	return logged.IsUnknownToSoleNode(g.config.NodeID, sender) && (g.diskCheck == nil || logged.IsFirstRequiredMember(g.config.NodeID))
}

// checkUnknownSender waits for the member's verifiers, which may name later voters from which it can catch up.
func (g *Guard) checkUnknownSender() {
	if g.unknownSender == 0 || g.replica == nil || g.IsAwaitingVerifiers() {
		return
	}
	if g.isUnknownToSoleVoter(g.unknownSender) {
		g.deps.RecordFatalError(fmt.Errorf("%w: it was copied before node %d joined", system.ErrDiverged, g.unknownSender))
	}
	g.unknownSender = 0
}

// checkSoleVoterVersion stops a sole voter if one of its verifiers had later node records than ownVersion at its restart.
func (g *Guard) checkSoleVoterVersion(ownVersion system.ViewVersion) {
	if len(g.replica.GetVoters().ListAll()) == 1 && g.verifierViewVersion > ownVersion {
		g.deps.RecordFatalError(fmt.Errorf(`%w; start node %d on its current disk, or name it as lost to "tidemark recover"`, ErrSystemLogBehind, g.config.NodeID))
	}
}

// CheckLogBeforeCampaign stops a sole voter on an old disk before it commits an entry alone and sends it to its learners.
func (g *Guard) CheckLogBeforeCampaign() {
	if g.verifierViewVersion > g.replica.GetState().ViewVersion {
		g.checkSoleVoterVersion(g.buildLoggedState().ViewVersion)
	}
}

// checkVerifierViews repeats CheckLogBeforeCampaign, which has only an upper bound, with the version that the leader has applied.
func (g *Guard) checkVerifierViews() {
	if g.verifierViewVersion != 0 && g.replica != nil && g.replica.IsLeader() {
		g.checkSoleVoterVersion(g.replica.GetState().ViewVersion)
		g.verifierViewVersion = 0
	}
}

// recordJoiningNode ends the wait for an admitted node that has never started. It cannot answer a probe before it has its ID, which takes a leader.
func (g *Guard) recordJoiningNode(request system.JoinRequest) {
	if !g.hasState() || !g.IsAwaitingVerifiers() {
		return
	}
	c, s := g.diskCheck, g.replica.GetState()
	// The view can have a join that the restarted member has yet to apply again.
	for _, record := range slices.Concat(g.deps.GetView().Nodes, s.GetView().Nodes) {
		viewed, _ := g.deps.GetView().GetNode(record.ID)
		applied, _ := s.GetView().GetNode(record.ID)
		joining := s.FindStore(request.StoreID)
		isRequester := record.Address == request.Address || joining != nil && joining.ID == record.ID
		if isRequester && !viewed.CanBeVerifier() && !applied.CanBeVerifier() && !slices.Contains(c.joiningNodes, record.ID) {
			c.joiningNodes = append(c.joiningNodes, record.ID)
		}
	}
}

// ErrSystemLogBehind means that the group's only voter has lost entries, so that it would assign epochs and range IDs again.
var ErrSystemLogBehind = errors.New("the data directory is an old copy, and no other node holds the system group")
