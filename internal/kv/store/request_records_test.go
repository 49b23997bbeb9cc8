package store

import (
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func TestLeftHalfWithOneKeyEndsDirectlyAfterIt(t *testing.T) {
	longPrefix := strings.Repeat("a", meta.MaxKeyBytes-1)
	for _, test := range []struct {
		keys          []string
		end, expected string
	}{
		{[]string{"a", "c"}, "x", "x"},
		{[]string{"a"}, "x", "b"},
		{[]string{"a"}, "b", "b"},
		{[]string{"a"}, "a/9", "a\x00"},
		{[]string{"a", "a/1"}, "a/9", "a/9"},
		{[]string{"ÿ"}, "€", "ÿ\x00"},
		{[]string{"\xff"}, "\xff9", "\xff\x00"},
		{[]string{longPrefix + "a"}, "x", longPrefix + "b"},
		{nil, "x", "x"},
	} {
		actual, err := findEndOfLeftHalf(meta.Span{End: []byte(test.end)}, func(span meta.Span) ([]byte, error) {
			for _, key := range test.keys {
				if span.ContainsKey([]byte(key)) {
					return []byte(key), nil
				}
			}
			return nil, nil
		})
		if err != nil || string(actual) != test.expected {
			t.Errorf("the keys %.8q before %q end at %.8q with error %v, expected %.8q", test.keys, test.end, actual, err, test.expected)
		}
	}
}
