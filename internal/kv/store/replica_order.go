package store

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// A descriptor starts with its home voters: the replicas that vote while no node is down. Placement relies on that order
// to give a returned node its votes back. No safety property depends on it.
const homeVoterCount = meta.MinRedundantVoterCount

// removeReplica deletes next.Replicas[index]. If that was a home voter, a later voter succeeds it, from its region if possible.
func (mv *replicaMover) removeReplica(next *meta.Descriptor, index int) {
	region := mv.getRegion(next.Replicas[index].NodeID)
	if next.Replicas = slices.Delete(next.Replicas, index, index+1); index >= homeVoterCount || len(next.Replicas) < homeVoterCount {
		return
	}
	later := next.Replicas[homeVoterCount-1:]
	successor := slices.IndexFunc(later, func(member meta.Replica) bool { return member.IsVoter() && mv.getRegion(member.NodeID) == region })
	if successor < 0 {
		successor = max(0, slices.IndexFunc(later, meta.Replica.IsVoter))
	}
	later[0], later[successor] = later[successor], later[0]
}

// orderSwappedReplicas makes the incoming voter of next a home voter, if it replaces a live one that stays among nonVoters.
// A voter that is down keeps its index.
func (mv *replicaMover) orderSwappedReplicas(next *meta.Descriptor, nonVoters []meta.NodeID) {
	incoming := slices.IndexFunc(next.Replicas, func(member meta.Replica) bool { return member.ID == next.Incoming })
	outgoing := slices.IndexFunc(next.Replicas, func(member meta.Replica) bool { return member.ID == next.Outgoing })
	if outgoing >= incoming {
		return
	}
	if record, _ := mv.deps.Cluster.GetNode(next.Replicas[outgoing].NodeID); record.IsLive && slices.Contains(nonVoters, record.ID) {
		next.Replicas[incoming], next.Replicas[outgoing] = next.Replicas[outgoing], next.Replicas[incoming]
	}
}
