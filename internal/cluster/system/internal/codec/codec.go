package codec

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// AppendList appends the length of items, then each item. appendItem has the shape of a method expression.
func AppendList[T any](buffer []byte, items []T, appendItem func(T, []byte) []byte) []byte {
	buffer = wire.AppendInt(buffer, len(items))
	for _, item := range items {
		buffer = appendItem(item, buffer)
	}
	return buffer
}

// DecodeList is the inverse of AppendList.
func DecodeList[T any](decoder *wire.Decoder, decodeItem func(*wire.Decoder) T) []T {
	// The bound keeps a corrupt count from allocating a multiple of the message's size.
	const maxPreallocatedCount = 1 << 14
	count := decoder.ReadCount()
	items := slices.Grow([]T(nil), min(count, maxPreallocatedCount))
	for ; count > 0 && decoder.Err() == nil; count-- {
		items = append(items, decodeItem(decoder))
	}
	return items
}

// DecodeEnum consumes a value from zero to last.
func DecodeEnum[T ~uint8](decoder *wire.Decoder, last T) T {
	value := wire.ReadInt[T](decoder)
	if value > last {
		decoder.Fail()
		return 0
	}
	return value
}

// DecodeNodeID consumes a nonzero node ID.
func DecodeNodeID(decoder *wire.Decoder) meta.NodeID {
	nodeID := wire.ReadInt[meta.NodeID](decoder)
	if nodeID == 0 {
		decoder.Fail()
	}
	return nodeID
}

// AppendInt is wire.AppendInt in the shape that AppendList takes.
func AppendInt[T wire.Integer](value T, buffer []byte) []byte { return wire.AppendInt(buffer, value) }

// EstimateRangeBytes is close to the size of the encoding of info.
func EstimateRangeBytes(info meta.RangeInfo) int {
	return 16 + len(info.Descriptor.Span.Start) + len(info.Descriptor.Span.End) + 4*len(info.Descriptor.Replicas)
}

// ParseNodeID requires a nonzero node ID.
func ParseNodeID(v *wire.Validator, nodeID uint32) meta.NodeID {
	v.Require(nodeID != 0)
	return meta.NodeID(nodeID)
}
