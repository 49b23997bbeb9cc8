package httpapi

import (
	"bytes"
	"testing"
)

func TestEveryByteIsEscapedAtEveryIndex(t *testing.T) {
	const length = 19
	for _, filler := range []byte{' ', '#', ']', 0x7f, 0x80, 0xff} {
		for value := range 256 {
			for index := range length {
				data, expected := bytes.Repeat([]byte{filler}, length), length
				if data[index] = byte(value); value < ' ' || value == '"' || value == '\\' {
					expected = index
				}
				if actual := findEscape(data); actual != expected {
					t.Fatalf("findEscape(%q) is %d, expected %d", data, actual, expected)
				}
			}
		}
	}
}
