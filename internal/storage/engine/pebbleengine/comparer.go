package pebbleengine

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

// comparer orders keys bytewise. Split lets the bloom filters hold user keys instead of versions.
// An index key may end inside a version suffix, since the order does not depend on Split.
var comparer = &pebble.Comparer{
	Name:                 "tidemark.v1",
	Compare:              pebble.DefaultComparer.Compare,
	Equal:                pebble.DefaultComparer.Equal,
	AbbreviatedKey:       pebble.DefaultComparer.AbbreviatedKey,
	Split:                engine.GetPrefixLength,
	ComparePointSuffixes: bytes.Compare,
	CompareRangeSuffixes: bytes.Compare,
	Separator:            pebble.DefaultComparer.Separator,
	Successor:            pebble.DefaultComparer.Successor,
	ImmediateSuccessor:   appendNextPrefix,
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
