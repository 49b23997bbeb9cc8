package agent

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
)

// route is how an agent reaches the leader. Heartbeats always go to the last known leader. While that
// does not answer, they also go to a relay: another member, which passes them on and names its leader.
type route struct {
	leader meta.NodeID
	term   meta.Term
	relay  meta.NodeID
	// untriedRelays is the rest of the current round of candidates.
	untriedRelays []meta.NodeID
	// deadline is when the next relay is tried. It is zero unless a heartbeat is unanswered.
	deadline hlc.Instant
}

// updateLeader reports whether leader replaces the known one.
func (r *route) updateLeader(leader meta.NodeID, term meta.Term) bool {
	if leader == 0 || term <= r.term {
		return false
	}
	r.leader, r.term = leader, term
	if r.relay == leader {
		r.relay = 0
	}
	return true
}

// recordAnswer notes that the outcome of a heartbeat has arrived from the leader or a relay.
func (r *route) recordAnswer(from meta.NodeID) {
	r.deadline = 0
	if from == r.leader {
		r.relay, r.untriedRelays = 0, nil
	} else if r.relay != 0 {
		r.relay = from // Its answer may have taken longer than its timeout.
	}
}

// chooseRelay tries the members in random order, those that are live first. Each round ends with
// one other node, which knows the new members if all that this node remembers have been replaced.
func (r *route) chooseRelay(view *system.View, random *rand.Rand) {
	if len(r.untriedRelays) == 0 {
		var liveMembers, otherMembers, nonMembers []meta.NodeID
		for _, index := range random.Perm(len(view.Nodes)) {
			switch record := &view.Nodes[index]; {
			case record.ID == r.leader || record.Membership == meta.MembershipRemoved:
			case record.IsSystemMember && record.IsLive:
				liveMembers = append(liveMembers, record.ID)
			case record.IsSystemMember:
				otherMembers = append(otherMembers, record.ID)
			case len(nonMembers) == 0:
				nonMembers = append(nonMembers, record.ID)
			}
		}
		r.untriedRelays = slices.Concat(liveMembers, otherMembers, nonMembers)
	}
	if r.relay = 0; len(r.untriedRelays) > 0 {
		r.relay, r.untriedRelays = r.untriedRelays[0], r.untriedRelays[1:]
	}
}

// getTarget returns the one node to which a directory batch goes.
func (r *route) getTarget() meta.NodeID { return cmp.Or(r.relay, r.leader) }
