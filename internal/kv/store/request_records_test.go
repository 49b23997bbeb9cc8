package store

import (
	"bytes"
	"slices"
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

// fakeDataPart has keys of equal size, in ascending order.
type fakeDataPart struct {
	keys        string
	bytesPerKey int64
}

func (p fakeDataPart) listKeys(span meta.Span) [][]byte {
	return slices.DeleteFunc(bytes.Fields([]byte(p.keys)), func(key []byte) bool { return !span.ContainsKey(key) })
}

func (p fakeDataPart) MeasureSpan(span meta.Span) (sizeBytes int64, middleKey []byte, err error) {
	keys := p.listKeys(span)
	if len(keys) > 1 {
		middleKey = keys[len(keys)/2]
	}
	return int64(len(keys)) * p.bytesPerKey, middleKey, nil
}

func (p fakeDataPart) FindFirstKey(span meta.Span) ([]byte, error) {
	return append(p.listKeys(span), nil)[0], nil
}

func TestSplitIsolatesTheOnlyKeyOfTheLargerPart(t *testing.T) {
	for _, test := range []struct{ smallKeys, largeKeys, expected string }{
		{"a b c m", "m", "m"},
		{"m x y z", "m", "n"},
		{"m", "m", ""},
		{"a b c m x y", "a b", "b"},
	} {
		small, large := fakeDataPart{test.smallKeys, 1}, fakeDataPart{test.largeKeys, 100}
		for _, parts := range [][]fakeDataPart{{small, large}, {large, small}} {
			if _, actual, err := measureData(parts[0], parts[1], meta.Span{}); err != nil || string(actual) != test.expected {
				t.Errorf("%v split at %q with error %v, expected %q", parts, actual, err, test.expected)
			}
		}
	}
}
