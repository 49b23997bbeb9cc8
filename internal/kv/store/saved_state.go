package store

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/raftutil"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/storage/history"
)

// formatVersion covers the local keys, the log records and the commands in them.
const formatVersion = 2

// checkIdentity reports whether the engine has been bootstrapped, and fails if that was for another node or a later format.
func checkIdentity(local localKeys, nodeID meta.NodeID) (bool, error) {
	var version int
	var owner meta.NodeID
	exists, err := local.readValue([]byte{keyIdentity}, func(decoder *wire.Decoder) {
		version, owner = wire.ReadInt[int](decoder), wire.ReadInt[meta.NodeID](decoder)
	})
	if exists && (version > formatVersion || owner != nodeID) {
		return true, fmt.Errorf("the engine holds node %d in format %d, not node %d in format %d or below", owner, version, nodeID, formatVersion)
	}
	return exists, err
}

func saveIdentity(local localKeys, nodeID meta.NodeID) {
	local.setValue([]byte{keyIdentity}, wire.AppendInt(wire.AppendInt(nil, formatVersion), nodeID))
}

// Bootstrap prepares an empty engine for Open, with the node's replicas of a new cluster's ranges, if any.
// It does nothing if the engine is already prepared.
func Bootstrap(storage engine.Engine, nodeID meta.NodeID, ranges []meta.RangeInfo) error {
	versions, err := history.Open(storage, history.Config{})
	if err != nil {
		return err
	}
	local := localKeys{versions.GetUnversioned()}
	if exists, err := checkIdentity(local, nodeID); exists || err != nil {
		return err
	}
	for _, info := range ranges {
		member, isMember := info.Descriptor.FindNode(nodeID)
		if !isMember {
			return fmt.Errorf("range %d has no replica on node %d", info.Descriptor.RangeID, nodeID)
		}
		state := replica.NewState(info)
		local.setValue(makeRangeKey(keyReplica, info.Descriptor.RangeID), appendReplica(nil, member.ID, raftpb.HardState{}, &state))
	}
	saveIdentity(local, nodeID)
	return versions.FlushNow()
}

// appendReplica omits the commit index, which may name entries that are not yet durable.
func appendReplica(buffer []byte, id meta.ReplicaID, hardState raftpb.HardState, state *replica.State) []byte {
	hardState.Commit = 0
	return state.AppendTo(raftutil.AppendHardState(wire.AppendInt(buffer, id), hardState))
}

// saveState adds the applied state to the checkpoint that is about to be sealed.
func (st *storage) saveState(r *localReplica) {
	st.saveEncoded(makeRangeKey(keyReplica, r.getRangeID()), func(buffer []byte) []byte {
		return appendReplica(buffer, r.group.GetID(), r.group.GetHardState(), r.state)
	})
	st.saveRequests(r)
}

func (st *storage) deleteSavedState(r *localReplica) {
	local := st.local
	st.deleteSavedRequests(r)
	local.deleteKey(makeRangeKey(keyReplica, r.getRangeID()))
	local.deleteKey(makeRangeKey(keyWatermark, r.getRangeID()))
	st.tombstones.saveTombstone(local, r.getRangeID(), r.group.GetID())
}
