package store

import (
	"bytes"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func TestFindBalancedKey(t *testing.T) {
	for samples, expected := range map[string]string{
		"d c b a":         "c",
		"a a a a a a a a": "",
		"a h h h h h h z": "",
		"a a a h h h h h": "h",
		"a":               "",
	} {
		if key := findBalancedKey(bytes.Fields([]byte(samples))); string(key) != expected {
			t.Errorf("samples %q: split key %q, expected %q", samples, key, expected)
		}
	}
}

func TestScanBoundAboveTheKeyLimitIsNoSplitKey(t *testing.T) {
	bound := bytes.Repeat([]byte("b"), meta.MaxKeyBytes+1)
	if key := findBalancedKey([][]byte{[]byte("a"), []byte("a"), bound, []byte("c")}); string(key) != "c" {
		t.Errorf("the split key is %.8q with %d bytes, expected \"c\"", key, len(key))
	}
}
