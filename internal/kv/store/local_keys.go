package store

import (
	"encoding/binary"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/storage/history"
)

// The store's local keys start with one of these bytes.
const (
	keyAdoption     = 'a' // + range ID: the applied index of a staged snapshot that no checkpoint includes yet
	keyWatermark    = 'c' // + range ID: closedts.SavedWatermark
	keyIdentity     = 'i' // format version, node ID
	keyFirstSegment = 'l' // the log segment at which replay starts
	keyReplica      = 'r' // + range ID: replica ID, hard state, replica.State
	keyRequests     = 's' // + range ID + timestamp: a chunk of savedRequests
	keyTombstone    = 't' // + range ID: the highest replica ID destroyed on this node
)

// maxLocalKeyBytes is the capacity with which keys are built, so that they stay on the stack.
const maxLocalKeyBytes = 24

func makeRangeKey(prefix byte, rangeID meta.RangeID) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, maxLocalKeyBytes), prefix), uint64(rangeID))
}

// localKeys holds the store's own state, under engine.PrefixLocal. Changes take effect with the batch's next commit.
type localKeys struct{ keys history.Unversioned }

func addLocalPrefix(key []byte) []byte {
	return append(append(make([]byte, 0, maxLocalKeyBytes), engine.PrefixLocal), key...)
}

func (l localKeys) setValue(key, value []byte) { l.keys.Set(addLocalPrefix(key), value) }
func (l localKeys) deleteKey(key []byte)       { l.keys.Delete(addLocalPrefix(key)) }

// readValue calls decode with the value of key, and reports whether the key exists.
func (l localKeys) readValue(key []byte, decode func(*wire.Decoder)) (exists bool, err error) {
	value, exists, err := l.keys.Get(addLocalPrefix(key))
	if !exists || err != nil {
		return false, err
	}
	decoder := wire.NewDecoder(value)
	decode(decoder)
	return true, decoder.Finish()
}

// scanKeys visits, in order, the keys that start with prefix. key and value are valid only during the visit.
func (l localKeys) scanKeys(prefix []byte, visit func(key, value []byte) error) error {
	return l.keys.Scan(meta.NewPrefixSpan(addLocalPrefix(prefix)), func(key, value []byte) error { return visit(key[1:], value) })
}
