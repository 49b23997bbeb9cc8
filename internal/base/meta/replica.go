package meta

import "github.com/tidemark-db/tidemark/internal/base/wire"

// ReplicaRole says what a replica does for its range. Its values are stored in descriptors.
type ReplicaRole uint8

const (
	// RoleVoter counts towards quorums, and may hold the lease.
	RoleVoter ReplicaRole = iota
	// RoleLearner receives the log without voting, until it is promoted or removed.
	RoleLearner
	// RoleNonVoter receives the log and serves reads: as a standby, for a hot range or in a read-only region. To Raft it is a learner.
	RoleNonVoter
	replicaRoleCount
)

// Replica is one member of a range.
type Replica struct {
	NodeID NodeID
	Role   ReplicaRole
	ID     ReplicaID
}

// IsVoter reports whether the replica has RoleVoter. Decisions on quorums, elections and leases use it.
func (r Replica) IsVoter() bool { return r.Role == RoleVoter }

// IsLearner reports whether the replica has RoleLearner. Only decisions on a replica change in progress use it.
func (r Replica) IsLearner() bool { return r.Role == RoleLearner }

// IsNonVoter reports whether the replica has RoleNonVoter.
func (r Replica) IsNonVoter() bool { return r.Role == RoleNonVoter }

func decodeReplicaRole(decoder *wire.Decoder) ReplicaRole {
	role := wire.ReadInt[ReplicaRole](decoder)
	if role >= replicaRoleCount {
		decoder.Fail()
	}
	return role
}
