package mvcc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/tidemark-db/tidemark/internal/engine"
	"github.com/tidemark-db/tidemark/internal/hlc"
	"github.com/tidemark-db/tidemark/internal/meta"
)

// A version's engine key is
//
//	engine.PrefixVersion, user key with 0x00 escaped as 0x00 0xff, engine.KeyTerminator, inverted timestamp
//
// so bytewise order is ascending by user key, then descending by timestamp. The part before the timestamp
// is the key's prefix. The engine value is tagTombstone, or tagValue followed by the value.
const (
	escapeByte   byte = 0xff
	tagTombstone byte = 0
	tagValue     byte = 1
)

// versionOverheadBytes is what the encoding adds to a key and value, escapes aside.
const versionOverheadBytes = 1 + len(engine.KeyTerminator) + engine.VersionSuffixBytes + 1

// ErrCorrupt reports an engine key or value that this package cannot have written.
var ErrCorrupt = errors.New("corrupt version in the storage engine")

// version is one write to a key.
type version struct {
	timestamp   hlc.Timestamp
	value       []byte
	isTombstone bool
}

// GetVersionSize returns the size of one version, in the unit of MeasureSpan and Garbage.Bytes.
// A deletion has a nil value.
func GetVersionSize(key, value []byte) int64 {
	return int64(len(key) + len(value) + versionOverheadBytes)
}

// appendPrefix appends the prefix of key, which sorts below its versions and above those of all lower keys.
func appendPrefix(buffer, key []byte) []byte {
	buffer = append(buffer, engine.PrefixVersion)
	for {
		index := bytes.IndexByte(key, 0)
		if index < 0 {
			return append(append(buffer, key...), engine.KeyTerminator...)
		}
		buffer = append(append(buffer, key[:index+1]...), escapeByte)
		key = key[index+1:]
	}
}

func appendTimestamp(prefix []byte, timestamp hlc.Timestamp) []byte {
	return binary.BigEndian.AppendUint64(prefix, ^uint64(max(timestamp, 0)))
}

func appendVersionKey(buffer, key []byte, timestamp hlc.Timestamp) []byte {
	return appendTimestamp(appendPrefix(buffer, key), timestamp)
}

func appendVersionValue(buffer []byte, v version) []byte {
	if v.isTombstone {
		return append(buffer, tagTombstone)
	}
	return append(append(buffer, tagValue), v.value...)
}

// encodeSpan returns the engine bounds of all versions in span.
func encodeSpan(span meta.Span) (lower, upper []byte) {
	if len(span.End) == 0 {
		return appendPrefix(nil, span.Start), []byte{engine.PrefixVersion + 1}
	}
	return appendPrefix(nil, span.Start), appendPrefix(nil, span.End)
}

// decodeVersion splits an engine entry. The results alias the arguments.
func decodeVersion(engineKey, engineValue []byte) (prefix []byte, v version, err error) {
	prefixLength := engine.GetPrefixLength(engineKey)
	if prefixLength == len(engineKey) {
		return nil, version{}, fmt.Errorf("%w: key %q has no timestamp", ErrCorrupt, engineKey)
	}
	v.timestamp = hlc.Timestamp(^binary.BigEndian.Uint64(engineKey[prefixLength:]))
	switch {
	case v.timestamp <= 0:
		return nil, version{}, fmt.Errorf("%w: key %q has timestamp %d", ErrCorrupt, engineKey, v.timestamp)
	case len(engineValue) == 1 && engineValue[0] == tagTombstone:
		v.isTombstone = true
	case len(engineValue) >= 1 && engineValue[0] == tagValue:
		v.value = engineValue[1:]
	default:
		return nil, version{}, fmt.Errorf("%w: the value of key %q has no valid tag", ErrCorrupt, engineKey)
	}
	return engineKey[:prefixLength], v, nil
}

// appendUserKey appends the user key of a prefix that decodeVersion returned.
func appendUserKey(buffer, prefix []byte) ([]byte, error) {
	escaped := prefix[1 : len(prefix)-len(engine.KeyTerminator)]
	for {
		index := bytes.IndexByte(escaped, 0)
		if index < 0 {
			return append(buffer, escaped...), nil
		}
		if index+1 == len(escaped) || escaped[index+1] != escapeByte {
			return nil, fmt.Errorf("%w: key %q has an unescaped zero byte", ErrCorrupt, prefix)
		}
		buffer = append(buffer, escaped[:index+1]...)
		escaped = escaped[index+2:]
	}
}

// cloneKey returns a copy that is not nil even for the empty key.
func cloneKey(key []byte) []byte { return append([]byte{}, key...) }
