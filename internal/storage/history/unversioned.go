package history

import (
	"bytes"
	"cmp"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// Unversioned is the store's keys that have only a current value. They are engine keys,
// and start with engine.PrefixLocal or engine.PrefixRequest. Changes take effect with Store.Commit.
type Unversioned struct{ store *Store }

// GetUnversioned is safe for concurrent use.
func (s *Store) GetUnversioned() Unversioned { return Unversioned{s} }

// Set copies its arguments.
func (u Unversioned) Set(key, value []byte) { u.addChange(key, Version{Value: value}) }

// Delete removes key, if it exists.
func (u Unversioned) Delete(key []byte) { u.addChange(key, Version{IsTombstone: true}) }

func (u Unversioned) addChange(key []byte, change Version) {
	u.store.lastChange++
	change.Timestamp = u.store.lastChange
	u.store.active.unversioned.addVersion(key, &change)
}

// ClearSpan removes the keys in span, which must lie within one prefix.
func (u Unversioned) ClearSpan(span meta.Span) { clearBuffer(u.store.active.unversioned, span) }

// Get returns a copy of key's value. It is safe for concurrent use.
func (u Unversioned) Get(key []byte) (value []byte, exists bool, err error) {
	c, err := u.openCursor(meta.Span{})
	if err != nil {
		return nil, false, err
	}
	if exists = c.SeekVersion(key, hlc.MaxTimestamp) && !c.IsTombstone; exists {
		value = bytes.Clone(c.Value)
	}
	return value, exists, c.Close()
}

// Scan visits the keys in span, in order, until visit returns an error. key and value are valid only during the visit.
// It is safe for concurrent use.
func (u Unversioned) Scan(span meta.Span, visit func(key, value []byte) error) error {
	iterator, err := u.NewIterator(span)
	if err != nil {
		return err
	}
	for isValid := iterator.Seek(span.Start); isValid; isValid = iterator.Next() {
		if err = visit(iterator.Key, iterator.Value); err != nil {
			break
		}
	}
	return cmp.Or(iterator.Close(), err)
}

// NewIterator returns an iterator over span, as of now. It is safe for concurrent use.
func (u Unversioned) NewIterator(span meta.Span) (UnversionedIterator, error) {
	c, err := u.openCursor(span)
	return UnversionedIterator{c}, err
}

func (u Unversioned) openCursor(span meta.Span) (*Cursor, error) {
	c, layers, err := u.store.openEngineView(span)
	if err != nil {
		return nil, err
	}
	for _, pair := range layers.buffers {
		c.layers = append(c.layers, pair.unversioned.getLayer())
	}
	c.layers = append(c.layers, tableLayer{unversionedFormat{}})
	return c, nil
}

// UnversionedIterator is a Cursor that is moved with Seek and Next, and stops only at current values.
type UnversionedIterator struct{ *Cursor }

// Seek moves to the first key at or after key.
func (i UnversionedIterator) Seek(key []byte) bool { return i.SeekKey(key) && i.skipDeleted() }

// Next moves to the next key.
func (i UnversionedIterator) Next() bool { return i.MoveToNextKey() && i.skipDeleted() }

func (i UnversionedIterator) skipDeleted() bool {
	for i.IsValid && i.IsTombstone {
		i.MoveToNextKey()
	}
	return i.IsValid
}
