package store

import (
	"encoding/binary"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// tombstones maps a range to the highest of its replica IDs that this node has destroyed.
// It mirrors the keys under keyTombstone, so that the store's thread never reads them from the disk.
type tombstones map[meta.RangeID]meta.ReplicaID

func loadTombstones(local localKeys) (tombstones, error) {
	loaded := tombstones{}
	return loaded, local.scanKeys([]byte{keyTombstone}, func(key, value []byte) error {
		decoder := wire.NewDecoder(value)
		loaded[meta.RangeID(binary.BigEndian.Uint64(key[1:]))] = wire.ReadInt[meta.ReplicaID](decoder)
		return decoder.Finish()
	})
}

func (t tombstones) saveTombstone(local localKeys, rangeID meta.RangeID, replicaID meta.ReplicaID) {
	t[rangeID] = replicaID
	local.setValue(makeRangeKey(keyTombstone, rangeID), wire.AppendInt(nil, replicaID))
}

// wasDestroyed reports whether this node has destroyed the given replica, or a later one of its range.
func (st *storage) wasDestroyed(rangeID meta.RangeID, replicaID meta.ReplicaID) bool {
	return replicaID <= st.tombstones[rangeID]
}
