package history

import (
	"bytes"
	"errors"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

func FuzzKeyOrder(f *testing.F) {
	f.Add([]byte(""), int64(1), []byte("\x00"), int64(1))
	f.Add([]byte("a\x00\x01"), int64(5), []byte("a"), int64(0xfffe<<40))
	f.Add([]byte("sixsix"), int64(5), []byte("a"), int64(1))
	format := sortedRunID(1).getFormat()
	f.Fuzz(func(t *testing.T, keyA []byte, timestampA int64, keyB []byte, timestampB int64) {
		a := item{key: keyA, Version: Version{Timestamp: hlc.Timestamp(max(timestampA, 1))}}
		b := item{key: keyB, Version: Version{Timestamp: hlc.Timestamp(max(timestampB, 1))}}
		encoded, prefix := format.appendKey(nil, a.key, a.Timestamp), format.appendPrefix(nil, a.key)
		requireEqual(t, bytes.Compare(encoded, format.appendKey(nil, b.key, b.Timestamp)), compareItems(&a, &b))
		requireEqual(t, engine.GetPrefixLength(encoded), len(prefix))
		requireEqual(t, engine.GetPrefixLength(prefix), len(prefix))
	})
}

func FuzzDecodeEntry(f *testing.F) {
	f.Add(firstFormat.appendKey(nil, []byte("a\x00"), 7)[1:], []byte{tagValue, 'v'})
	f.Add([]byte("\x00\x00\x01\xff\xff\xff\xff\xff\xff\xff\x00"), []byte{tagTombstone})
	f.Fuzz(func(t *testing.T, keySuffix, engineValue []byte) {
		engineKey := append([]byte(firstFormat), keySuffix...)
		key, v, err := firstFormat.decodeEntry(engineKey, engineValue, new([]byte))
		if err != nil {
			requireEqual(t, errors.Is(err, ErrCorrupt), true)
			return
		}
		requireEqual(t, string(firstFormat.appendKey(nil, key, v.Timestamp)), string(engineKey))
		requireEqual(t, string(firstFormat.appendValue(nil, v)), string(engineValue))
	})
}
