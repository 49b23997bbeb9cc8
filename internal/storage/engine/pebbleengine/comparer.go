package pebbleengine

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

// comparer orders keys bytewise. Split lets the bloom filters hold user keys instead of versions.
var comparer = &pebble.Comparer{
	Name:                 "tidemark.v1",
	Compare:              pebble.DefaultComparer.Compare,
	Equal:                pebble.DefaultComparer.Equal,
	AbbreviatedKey:       pebble.DefaultComparer.AbbreviatedKey,
	Split:                engine.GetPrefixLength,
	ComparePointSuffixes: bytes.Compare,
	CompareRangeSuffixes: bytes.Compare,
	Separator:            appendSeparator,
	Successor:            pebble.DefaultComparer.Successor,
	ImmediateSuccessor:   appendNextPrefix,
}

// appendSeparator shortens lower only within its prefix. Split would take a key that ends inside a suffix for another prefix.
func appendSeparator(buffer, lower, upper []byte) []byte {
	extended := pebble.DefaultComparer.Separator(buffer, lower, upper)
	if len(extended)-len(buffer) > engine.GetPrefixLength(lower) {
		return append(buffer, lower...)
	}
	return extended
}

// appendNextPrefix appends a bound above all keys that have prefix and below all higher prefixes.
func appendNextPrefix(buffer, prefix []byte) []byte {
	buffer = append(buffer, prefix...)
	if bytes.HasSuffix(prefix, []byte(engine.KeyTerminator)) && engine.HasVersions(prefix[0]) {
		buffer[len(buffer)-1]++
		return buffer
	}
	return append(buffer, 0)
}
