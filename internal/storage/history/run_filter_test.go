package history

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable"
)

func TestRunFilterAgreesWithPebble(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	for _, keyCount := range []int{1, 37, 1000, 20_000} {
		writer, keys := filterPolicy.NewWriter(sstable.TableFilter), make([][]byte, keyCount+20_000)
		for index := range keys {
			keys[index] = make([]byte, index%67)
			if _, _ = source.Read(keys[index]); index < keyCount {
				writer.AddKey(keys[index])
			}
		}
		encoded := writer.Finish(nil)
		filter := decodeRunFilter(encoded)
		for _, key := range keys {
			if expected := filterPolicy.MayContain(sstable.TableFilter, encoded, key); filter.mayContain(hashFilterKey(key)) != expected {
				t.Fatalf("in a filter of %d keys, mayContain of key %x is not %v", keyCount, key, expected)
			}
		}
	}
}
