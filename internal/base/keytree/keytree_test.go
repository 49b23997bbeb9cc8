package keytree

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestKeyTreeMatchesABinarySearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, keyCount := range []int{0, 1, 2, 31, 32, 33, 1023, 1024, 1025, 33_000} {
		// The keys repeat, and are prefixes of each other. Parts of 70 bytes need lengths of two bytes.
		for _, partBytes := range []int{1, 70} {
			drawTreeKey := func() (key []byte) {
				for range random.IntN(10) {
					key = append(append(key, make([]byte, partBytes-1)...), byte(random.IntN(4)*85))
				}
				return key[:max(len(key)-random.IntN(2), 0)]
			}
			keys := make([][]byte, keyCount)
			for index := range keys {
				keys[index] = drawTreeKey()
			}
			slices.SortFunc(keys, bytes.Compare)
			tree, searched := Build(keyCount, func(index int) []byte { return keys[index] }), slices.Clone(keys)
			for range 2000 {
				searched = append(searched, drawTreeKey())
			}
			for index, expected := range keys {
				if actual := tree.GetKey(index); !bytes.Equal(actual, expected) {
					t.Fatalf("GetKey(%d) among %d keys returned %q, expected %q", index, keyCount, actual, expected)
				}
			}
			values := make([]uint32, keyCount)
			for _, key := range append(searched, bytes.Repeat([]byte{0xff}, 20)) {
				expected, _ := slices.BinarySearchFunc(keys, key, bytes.Compare)
				if actual := tree.FindKey(key, values); actual != expected {
					t.Fatalf("FindKey(%q) among %d keys returned %d, expected %d", key, keyCount, actual, expected)
				}
			}
		}
	}
}
