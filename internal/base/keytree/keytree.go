// Package keytree searches ascending keys with few misses of the processor's cache.
package keytree

import (
	"bytes"
	"encoding/binary"

	"github.com/tidemark-db/tidemark/internal/base/prefetch"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

const (
	nodeBits    = 5
	keysPerNode = 1 << nodeBits
	// The inner nodes of a full table's index take about innerPrefetchBytes, and each leaf leafPrefetchBytes.
	innerPrefetchBytes, leafPrefetchBytes = 1536, 192
	childOffsetBytes                      = 4
)

// Tree is an immutable B-tree of ascending keys, which a search reaches in two rounds of memory accesses.
// A binary search over a terabyte's keys would miss the processor's cache at every step.
//
// An entry has the length of the prefix that its key shares with the previous key of its tree level, the length of the rest, and the rest.
// In an inner node, that is the last key of a child, whose offset follows. The leaves come first, and the root last.
type Tree struct {
	encoded                 []byte
	innerOffset, rootOffset uint32
	keyCount, innerDepth    int32
}

// Build returns a tree with copies of the keyCount keys that getKey returns.
func Build(keyCount int, getKey func(index int) []byte) Tree {
	tree := Tree{keyCount: int32(keyCount)}
	var encoded []byte
	var childOffsets []uint32
	for stride := 1; ; stride *= keysPerNode {
		var nodeOffsets []uint32
		var previous []byte
		tree.rootOffset = uint32(len(encoded))
		for index := 0; index*stride < keyCount; index++ {
			if index%keysPerNode == 0 {
				nodeOffsets = append(nodeOffsets, uint32(len(encoded)))
			}
			key := getKey(min((index+1)*stride, keyCount) - 1)
			sharedLength := getSharedLength(previous, key)
			encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(sharedLength)), uint64(len(key)-sharedLength))
			if encoded, previous = append(encoded, key[sharedLength:]...), key; stride > 1 {
				encoded = binary.LittleEndian.AppendUint32(encoded, childOffsets[index])
			}
		}
		if stride == 1 {
			tree.innerOffset = uint32(len(encoded))
		}
		if childOffsets = nodeOffsets; len(nodeOffsets) <= 1 {
			tree.encoded = bytes.Clone(encoded)
			return tree
		}
		tree.innerDepth++
	}
}

func getSharedLength(a, b []byte) (length int) {
	for length < len(a) && length < len(b) && a[length] == b[length] {
		length++
	}
	return length
}

// FindKey returns the index of the first key at or after key, or the number of keys.
// values is empty or has an element for each key. The one at that index is prefetched together with its leaf.
func (t *Tree) FindKey(key []byte, values []uint32) int {
	prefetch.LoadWholeSlice(t.encoded[max(int(t.innerOffset), len(t.encoded)-innerPrefetchBytes):])
	// The previous entry is below key, and shares matchedLength bytes with it.
	entries, depth, index, matchedLength := t.encoded[t.rootOffset:], t.innerDepth, 0, 0
	for len(entries) > 0 { // Only the root can end below key.
		sharedLength, restLength := int(entries[0]), int(entries[1])
		if sharedLength|restLength < 0x80 {
			entries = entries[2:]
		} else {
			sharedLength, entries = cutLength(entries)
			restLength, entries = cutLength(entries)
		}
		rest, isBelow := entries[:restLength], sharedLength > matchedLength
		if entries = entries[restLength:]; sharedLength == matchedLength {
			keyRest := key[matchedLength:]
			length := getSharedLength(rest, keyRest)
			if isBelow = length < len(keyRest) && (length == len(rest) || rest[length] < keyRest[length]); isBelow {
				matchedLength += length
			}
		}
		switch {
		case isBelow && depth > 0:
			index, entries = index+1, entries[childOffsetBytes:]
		case isBelow:
			index++
		case depth == 0:
			return index
		default:
			index, depth, entries = index*keysPerNode, depth-1, t.encoded[binary.LittleEndian.Uint32(entries):]
			if depth == 0 && len(values) > 0 {
				prefetch.LoadWholeSlice(entries[:min(len(entries), leafPrefetchBytes)])
				prefetch.LoadWholeSlice(values[index:min(len(values), index+keysPerNode+1)])
			}
		}
	}
	return int(t.keyCount)
}

// GetKey returns a copy of the key at index, which must be below the number of keys.
func (t *Tree) GetKey(index int) []byte {
	// key is the one before the next entry, in each level of the tree.
	key, entries := make([]byte, 0, 64), t.encoded[t.rootOffset:]
	for depth := int(t.innerDepth); ; depth-- {
		for position := index >> (depth * nodeBits) % keysPerNode; ; position-- {
			var sharedLength, restLength int
			sharedLength, entries = cutLength(entries)
			restLength, entries = cutLength(entries)
			if position == 0 && depth > 0 {
				entries = t.encoded[binary.LittleEndian.Uint32(entries[restLength:]):]
				break
			}
			if key, entries = append(key[:sharedLength], entries[:restLength]...), entries[restLength:]; position == 0 {
				return key
			}
			if depth > 0 {
				entries = entries[childOffsetBytes:]
			}
		}
	}
}

// AppendTo appends the encoding that Decode reads. Block files store it, so the layout of a tree is a disk format.
func (t *Tree) AppendTo(buffer []byte) []byte {
	buffer = wire.AppendInt(wire.AppendInt(buffer, t.innerOffset), t.rootOffset)
	return wire.AppendBytes(wire.AppendInt(wire.AppendInt(buffer, t.keyCount), t.innerDepth), t.encoded)
}

// Decode returns a tree that aliases the decoder's input. It does not check the entries.
func Decode(d *wire.Decoder) Tree {
	return Tree{
		innerOffset: wire.ReadInt[uint32](d), rootOffset: wire.ReadInt[uint32](d),
		keyCount: wire.ReadInt[int32](d), innerDepth: wire.ReadInt[int32](d), encoded: d.ReadBytes(),
	}
}

// GetSizeBytes returns the memory of the keys.
func (t *Tree) GetSizeBytes() int { return cap(t.encoded) }

func cutLength(encoded []byte) (length int, rest []byte) {
	value, byteCount := binary.Uvarint(encoded)
	return int(value), encoded[byteCount:]
}
