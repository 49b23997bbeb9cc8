package memengine

import (
	"bytes"

	"github.com/tidemark-db/tidemark/internal/base/blockio"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

type iterator struct {
	view         *tree
	lower, upper []byte
	prefix       []byte // not empty after SeekPrefixGE
	pivot        entry  // reused by seeks
	position     *entry // nil when exhausted
}

func (i *iterator) SeekGE(key []byte) bool { return i.seekKey(key, 0) }

func (i *iterator) SeekPrefixGE(key []byte) bool { return i.seekKey(key, engine.GetPrefixLength(key)) }

func (*iterator) SetExpectsAbsence(bool) {}

func (*iterator) SetBlocks(*blockio.Set) {}

func (i *iterator) seekKey(key []byte, prefixLength int) bool {
	i.prefix = append(i.prefix[:0], key[:prefixLength]...)
	if bytes.Compare(key, i.lower) < 0 {
		key = i.lower
	}
	i.pivot.key = key
	return i.moveTo(&i.pivot)
}

func (i *iterator) EstimateKeyAt(key, limit []byte, entryOffset int) (estimate []byte, isKnown bool) {
	walker := iterator{view: i.view, lower: key, upper: limit}
	seek, step := walker.SeekGE, walker.Next
	if entryOffset < 0 {
		walker.lower, walker.upper, seek, step, entryOffset = limit, key, walker.SeekLT, walker.Prev, -entryOffset-1
	}
	for isValid := seek(key); isValid; isValid = step() {
		if entryOffset--; entryOffset < 0 {
			return walker.Key(), true
		}
	}
	return limit, true
}

func (i *iterator) Next() bool { return i.position != nil && i.moveTo(i.position) }

func (i *iterator) SeekLT(key []byte) bool {
	if bytes.Compare(key, i.upper) > 0 {
		key = i.upper
	}
	i.pivot.key, i.position = key, nil
	i.view.DescendLessOrEqual(&i.pivot, func(found *entry) bool {
		if bytes.Equal(found.key, key) {
			return true
		}
		if bytes.Compare(found.key, i.lower) >= 0 {
			i.position = found
		}
		return false
	})
	return i.position != nil
}

func (i *iterator) Prev() bool { return i.position != nil && i.SeekLT(i.position.key) }

func (i *iterator) Clone(lower, upper []byte) (engine.Iterator, error) {
	return &iterator{view: i.view, lower: bytes.Clone(lower), upper: bytes.Clone(upper)}, nil
}

// moveTo moves to the first entry at or after pivot that is not pivot itself.
func (i *iterator) moveTo(pivot *entry) bool {
	i.position = nil
	i.view.AscendGreaterOrEqual(pivot, func(found *entry) bool {
		if found == pivot {
			return true
		}
		hasPrefix := len(i.prefix) == 0 || bytes.Equal(found.key[:engine.GetPrefixLength(found.key)], i.prefix)
		if hasPrefix && bytes.Compare(found.key, i.upper) < 0 {
			i.position = found
		}
		return false
	})
	return i.position != nil
}

func (i *iterator) Key() []byte   { return i.position.key }
func (i *iterator) Value() []byte { return i.position.value }
func (i *iterator) Err() error    { return nil }
func (i *iterator) Close() error  { return nil }
