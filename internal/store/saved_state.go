package store

import (
	"encoding/binary"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/engine"
	"github.com/tidemark-db/tidemark/internal/meta"
	"github.com/tidemark-db/tidemark/internal/mvcc"
	"github.com/tidemark-db/tidemark/internal/raftutil"
	"github.com/tidemark-db/tidemark/internal/replica"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// formatVersion covers the local keys, the log records and the commands in them.
const formatVersion = 1

// The store's local keys in the engine start with one of these bytes.
const (
	keyWatermark    = 'c' // + range ID: closedts.SavedWatermark
	keyIdentity     = 'i' // format version, node ID
	keyFirstSegment = 'l' // the log segment at which replay starts
	keyReplica      = 'r' // + range ID: replica ID, hard state, replica.State
	keyRequests     = 's' // + range ID + timestamp: a chunk of savedRequests
	keyTombstone    = 't' // + range ID: the highest replica ID destroyed on this node
)

func makeRangeKey(prefix byte, rangeID meta.RangeID) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefix}, uint64(rangeID))
}

// readLocal calls decode with the value of key, and reports whether the key exists.
func readLocal(data *mvcc.Store, key []byte, decode func(*wire.Decoder)) (exists bool, err error) {
	err = data.ScanLocal(key, func(_, value []byte) error {
		decoder := wire.NewDecoder(value)
		decode(decoder)
		exists = true
		return decoder.Finish()
	})
	return exists, err
}

// checkIdentity reports whether the engine has been bootstrapped, and fails if that was for another node or format.
func checkIdentity(data *mvcc.Store, nodeID meta.NodeID) (bool, error) {
	var version int
	var owner meta.NodeID
	exists, err := readLocal(data, []byte{keyIdentity}, func(decoder *wire.Decoder) {
		version, owner = wire.ReadInt[int](decoder), wire.ReadInt[meta.NodeID](decoder)
	})
	if exists && (version != formatVersion || owner != nodeID) {
		return true, fmt.Errorf("the engine holds node %d in format %d, not node %d in format %d", owner, version, nodeID, formatVersion)
	}
	return exists, err
}

// Bootstrap prepares an empty engine for Open, with the node's replicas of a new cluster's ranges, if any.
// It does nothing if the engine is already prepared.
func Bootstrap(storage engine.Engine, nodeID meta.NodeID, ranges []meta.RangeInfo) error {
	data := mvcc.NewStore(storage)
	if exists, err := checkIdentity(data, nodeID); exists || err != nil {
		return err
	}
	batch := data.NewBatch()
	for _, info := range ranges {
		member, isMember := info.Descriptor.FindNode(nodeID)
		if !isMember {
			return fmt.Errorf("range %d has no replica on node %d", info.Descriptor.RangeID, nodeID)
		}
		state := replica.NewState(info)
		batch.SetLocal(makeRangeKey(keyReplica, info.Descriptor.RangeID), encodeReplica(member.ID, raftpb.HardState{}, &state))
	}
	batch.SetLocal([]byte{keyIdentity}, wire.AppendInt(wire.AppendInt(nil, formatVersion), nodeID))
	if err := batch.Commit(); err != nil {
		return err
	}
	return storage.Flush()
}

// encodeReplica omits the commit index, which may name entries that are not yet durable.
func encodeReplica(id meta.ReplicaID, hardState raftpb.HardState, state *replica.State) []byte {
	hardState.Commit = 0
	return state.AppendTo(raftutil.AppendHardState(wire.AppendInt(make([]byte, 0, 160), id), hardState))
}

// saveState adds the applied state to the batch, so that replay starts after it. Writes alone do not
// need this, since replaying them is harmless; anything that deletes data or changes a span does.
func (r *localReplica) saveState() {
	batch := &r.store.pipeline.batch
	batch.SetLocal(makeRangeKey(keyReplica, r.getRangeID()), encodeReplica(r.group.GetID(), r.group.GetHardState(), r.state))
	r.saveRequests()
}

func (r *localReplica) deleteSavedState() {
	batch := &r.store.pipeline.batch
	r.deleteSavedRequests()
	batch.DeleteLocal(makeRangeKey(keyReplica, r.getRangeID()))
	batch.DeleteLocal(makeRangeKey(keyWatermark, r.getRangeID()))
	batch.SetLocal(makeRangeKey(keyTombstone, r.getRangeID()), wire.AppendInt(nil, r.group.GetID()))
}

// wasDestroyed reports whether this node has destroyed the given replica, or a later one of its range.
func (s *Store) wasDestroyed(rangeID meta.RangeID, replicaID meta.ReplicaID) bool {
	var destroyedID meta.ReplicaID
	_, err := readLocal(s.data, makeRangeKey(keyTombstone, rangeID), func(decoder *wire.Decoder) {
		destroyedID = wire.ReadInt[meta.ReplicaID](decoder)
	})
	s.recordFatalError(err)
	return err != nil || replicaID <= destroyedID
}
