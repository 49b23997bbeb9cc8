package system

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// ToProto omits the zero ID.
func (id StoreID) ToProto() []byte {
	if id == (StoreID{}) {
		return nil
	}
	return slices.Clone(id[:])
}

// ParseStoreID is the inverse of StoreID.ToProto.
func ParseStoreID(v *wire.Validator, encoded []byte) (id StoreID) {
	v.Require(len(encoded) == 0 || len(encoded) == len(id))
	copy(id[:], encoded)
	return id
}

// StoreID is a random identifier that a node draws for an empty data directory, before it has a NodeID.
type StoreID [16]byte
