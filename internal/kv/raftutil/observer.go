package raftutil

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// SystemGroupID identifies the system group to an Observer. No range has this ID.
const SystemGroupID meta.RangeID = 0

// Observer shows the Raft replicas of one process to the simulation. A server has none.
// Its methods are called on the replica's thread, and must not change or keep their arguments.
type Observer interface {
	// ObserveSend is called before message reaches the network.
	ObserveSend(groupID meta.RangeID, message *raftpb.Message)
	// ObserveApply is called before entry is applied, also during recovery.
	ObserveApply(groupID meta.RangeID, entry *raftpb.Entry)
}
