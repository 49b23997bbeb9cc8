package mvcc

import (
	"bytes"
	"cmp"

	"github.com/tidemark-db/tidemark/internal/engine"
	"github.com/tidemark-db/tidemark/internal/hlc"
	"github.com/tidemark-db/tidemark/internal/meta"
)

// maxStepCount is how many versions a cursor steps over before it seeks. A seek costs about that many steps.
const maxStepCount = 8

// cursor decodes the versions in one view of the engine: keys ascending, each key's newest version first.
// After an error it is not valid, and closeIterator returns the error.
type cursor struct {
	iterator engine.Iterator
	isValid  bool
	// isNewKey is true if the last move reached another key than the one before it.
	isNewKey bool
	// key and version are valid until the next move.
	key []byte
	version

	prefix     []byte // of key
	seekBuffer []byte
	err        error
}

func openCursor(storage engine.Engine, span meta.Span) (*cursor, error) {
	iterator, err := storage.NewIterator(encodeSpan(span))
	if err != nil {
		return nil, err
	}
	return &cursor{iterator: iterator}, nil
}

func (c *cursor) closeIterator() error { return cmp.Or(c.iterator.Close(), c.err) }

// getError returns the error, if any, that ended the iteration.
func (c *cursor) getError() error { return cmp.Or(c.iterator.Err(), c.err) }

// seekKey moves to the newest version of the first key at or after key.
func (c *cursor) seekKey(key []byte) {
	c.seekBuffer, c.prefix = appendPrefix(c.seekBuffer[:0], key), c.prefix[:0]
	c.finishMove(c.iterator.SeekGE(c.seekBuffer))
}

// seekVersion moves to key's newest version at or below at. Until the next seek, it sees no other key.
func (c *cursor) seekVersion(key []byte, at hlc.Timestamp) bool {
	c.seekBuffer, c.prefix = appendVersionKey(c.seekBuffer[:0], key, at), c.prefix[:0]
	return c.finishMove(c.iterator.SeekPrefixGE(c.seekBuffer))
}

// moveToNextVersion moves to the next older version, or else to the next key.
func (c *cursor) moveToNextVersion() bool { return c.finishMove(c.iterator.Next()) }

// moveToNextKey moves to the newest version of the next key.
func (c *cursor) moveToNextKey() { c.finishMove(c.iterator.NextPrefix()) }

// skipNewerVersions moves to the current key's newest version at or below at.
// If there is none, it moves to the next key and returns false.
func (c *cursor) skipNewerVersions(at hlc.Timestamp) bool {
	for stepCount := 0; c.timestamp > at; stepCount++ {
		if stepCount < maxStepCount {
			c.moveToNextVersion()
		} else {
			c.seekOlderVersion(at)
		}
		if !c.isValid || c.isNewKey {
			return false
		}
	}
	return true
}

// seekOlderVersion moves to the current key's newest version at or below at, or else to the next key.
func (c *cursor) seekOlderVersion(at hlc.Timestamp) {
	c.seekBuffer = appendTimestamp(append(c.seekBuffer[:0], c.prefix...), at)
	c.finishMove(c.iterator.SeekGE(c.seekBuffer))
}

func (c *cursor) finishMove(isValid bool) bool {
	c.isValid = false
	if !isValid || c.err != nil {
		return false
	}
	var prefix []byte
	if prefix, c.version, c.err = decodeVersion(c.iterator.Key(), c.iterator.Value()); c.err != nil {
		return false
	}
	if c.isNewKey = !bytes.Equal(prefix, c.prefix); c.isNewKey {
		c.prefix = append(c.prefix[:0], prefix...)
		c.key, c.err = appendUserKey(c.key[:0], prefix)
	}
	c.isValid = c.err == nil
	return c.isValid
}
