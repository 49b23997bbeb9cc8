package codec

import (
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// The stored forms of a node have its revocation state, or IsRevoked, above these bits of its membership. Version 2 has zero there.
const membershipBitCount = 2

// startsRegionBit is above the two bits of the revocation state. Versions before 4 have zero there.
const startsRegionBit = 1 << (membershipBitCount + 2)

// DecodeMembership consumes the membership byte of a node that a version before 6 has stored.
func DecodeMembership(decoder *wire.Decoder) (_ meta.Membership, revocation uint8, startsRegion bool) {
	encoded := DecodeEnum(decoder, uint8(2*startsRegionBit-1))
	return meta.Membership(encoded & (1<<membershipBitCount - 1)), (encoded &^ startsRegionBit) >> membershipBitCount, encoded&startsRegionBit != 0
}
