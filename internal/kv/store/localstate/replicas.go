package localstate

import (
	"fmt"
	"maps"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/closedts"
	"github.com/tidemark-db/tidemark/internal/kv/raftutil"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

// SaveState saves a replica's applied state. It omits the commit index, which may name entries that are not yet durable.
func (s *Store) SaveState(id meta.ReplicaID, hardState raftpb.HardState, state *replica.State) {
	hardState.Commit = 0
	s.saveEncoded(makeRangeKey(keyReplica, state.Descriptor.RangeID), func(buffer []byte) []byte {
		return state.AppendTo(raftutil.AppendHardState(wire.AppendInt(buffer, id), hardState))
	})
}

// SaveWatermark saves the closed timestamp of a replica whose state is saved too.
func (s *Store) SaveWatermark(rangeID meta.RangeID, watermark *closedts.SavedWatermark) {
	s.saveEncoded(makeRangeKey(keyWatermark, rangeID), watermark.AppendTo)
}

// DeleteReplica deletes all that is saved of a replica, and leaves a tombstone so that its ID is never used again.
func (s *Store) DeleteReplica(id meta.ReplicaID, machine *replica.Machine, saved *SavedRequests) {
	rangeID := machine.State.Descriptor.RangeID
	s.DeleteRequests(machine, saved)
	s.deleteKey(makeRangeKey(keyReplica, rangeID))
	s.deleteKey(makeRangeKey(keyWatermark, rangeID))
	s.tombstones[rangeID] = id
	s.setValue(makeRangeKey(keyTombstone, rangeID), wire.AppendInt(nil, id))
}

// WasDestroyed reports whether this node has destroyed the given replica, or a later one of its range.
func (s *Store) WasDestroyed(rangeID meta.RangeID, id meta.ReplicaID) bool {
	return id <= s.tombstones[rangeID]
}

// CopyTombstones returns, for each range, the highest replica ID that this node has destroyed.
func (s *Store) CopyTombstones() map[meta.RangeID]meta.ReplicaID { return maps.Clone(s.tombstones) }

// Destination is where LoadReplicas puts the rest of a replica.
type Destination struct {
	Machine   *replica.Machine
	Requests  *SavedRequests
	Watermark *closedts.SavedWatermark
}

// LoadReplicas calls add with the state of each replica, and then loads their request records and closed timestamps.
func (s *Store) LoadReplicas(add func(meta.ReplicaID, raftpb.HardState, replica.State) (Destination, error)) error {
	var destinations meta.RangeTable[Destination]
	err := s.scanRangeKeys(keyReplica, rangeKeyBytes, func(rangeID meta.RangeID, _, value []byte) (err error) {
		decoder := wire.NewDecoder(value)
		id, hardState, state := wire.ReadInt[meta.ReplicaID](decoder), raftutil.DecodeHardState(decoder), replica.DecodeState(decoder)
		if err = decoder.Finish(); err == nil {
			var destination Destination
			destination, err = add(id, hardState, state)
			destinations.SetValue(rangeID, destination)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("loading a replica: %w", err)
	}
	loadKeys := func(prefix byte, keyBytes int, load func(d Destination, suffix, value []byte) error) error {
		return s.scanRangeKeys(prefix, keyBytes, func(rangeID meta.RangeID, suffix, value []byte) error {
			if d := destinations.GetValue(rangeID); d != (Destination{}) {
				return load(d, suffix, value)
			}
			return fmt.Errorf("range %d has no replica", rangeID)
		})
	}
	if err := loadKeys(keyRequests, len(makeRequestsKey(0, 0)), Destination.loadRequests); err != nil {
		return fmt.Errorf("loading request records: %w", err)
	}
	if err := loadKeys(keyTransactions, rangeKeyBytes, Destination.loadTransactions); err != nil {
		return fmt.Errorf("loading transactions: %w", err)
	}
	if err := loadKeys(keyWatermark, rangeKeyBytes, Destination.loadWatermark); err != nil {
		return fmt.Errorf("loading a closed timestamp: %w", err)
	}
	return nil
}

func (d Destination) loadWatermark(_, value []byte) error {
	decoder := wire.NewDecoder(value)
	*d.Watermark = closedts.DecodeSavedWatermark(decoder)
	return decoder.Finish()
}
