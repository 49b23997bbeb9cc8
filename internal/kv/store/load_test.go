package store

import (
	"bytes"
	"testing"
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
