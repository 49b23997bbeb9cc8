package history

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable"
)

func TestPrefetchedLineHasAllBitsOfItsKey(t *testing.T) {
	source, writer := rand.NewChaCha8([32]byte{}), filterPolicy.NewWriter(sstable.TableFilter)
	keys := make([][]byte, 1000)
	for index := range keys {
		keys[index] = make([]byte, index%23)
		_, _ = source.Read(keys[index])
		writer.AddKey(keys[index])
	}
	filter := writer.Finish(nil)
	for _, key := range keys {
		masked, start := slices.Clone(filter), findFilterLine(filter, hashFilterKey(key))
		clear(masked[:start])
		clear(masked[start+filterLineBytes : len(masked)-filterTrailerBytes])
		if !filterPolicy.MayContain(sstable.TableFilter, masked, key) {
			t.Fatalf("key %x has bits outside the line at offset %d", key, start)
		}
	}
}
