package httpapi

import (
	"encoding/base64"
	"encoding/binary"
	"math/bits"
	"strings"
	"unicode/utf8"
)

// Encoding is how keys and values appear in parameters and in JSON.
type Encoding string

// The encodings.
const (
	EncodingText   Encoding = "utf8"
	EncodingBase64 Encoding = "base64"
)

// ParseEncoding accepts the value of the parameter "encoding", which may be empty.
func ParseEncoding(text string) (Encoding, error) {
	switch text {
	case "", string(EncodingText):
		return EncodingText, nil
	case string(EncodingBase64):
		return EncodingBase64, nil
	}
	return "", newArgumentError("encoding is %.64q, expected base64 or utf8", text)
}

// base64Normalizer also accepts the URL alphabet, and a "+" that reached a query string unescaped.
var base64Normalizer = strings.NewReplacer("-", "+", " ", "+", "_", "/")

// Decode returns the bytes of the parameter or field with the given name.
func (e Encoding) Decode(name, text string) ([]byte, error) {
	if e != EncodingBase64 {
		if !utf8.ValidString(text) {
			return nil, newArgumentError("%s %.64q is not valid UTF-8; use encoding=base64", name, text)
		}
		return []byte(text), nil
	}
	data, err := base64.RawStdEncoding.DecodeString(base64Normalizer.Replace(strings.TrimRight(text, "=")))
	if err != nil {
		return nil, newArgumentError("%s %.64q is not valid base64", name, text)
	}
	return data, nil
}

// appendString appends data as a JSON string. It returns false if the encoding cannot represent data.
func (e Encoding) appendString(buffer, data []byte) ([]byte, bool) {
	buffer = append(buffer, '"')
	if e == EncodingBase64 {
		return append(base64.StdEncoding.AppendEncode(buffer, data), '"'), true
	}
	const hexDigits = "0123456789abcdef"
	rest := data
	for index := findEscape(rest); index < len(rest); index = findEscape(rest) {
		b := rest[index]
		buffer, rest = append(buffer, rest[:index]...), rest[index+1:]
		if b < ' ' {
			buffer = append(buffer, '\\', 'u', '0', '0', hexDigits[b>>4], hexDigits[b&0xf])
		} else {
			buffer = append(buffer, '\\', b)
		}
	}
	return append(append(buffer, rest...), '"'), utf8.Valid(data)
}

// countEncodedBytes returns the size of the JSON string of data, without its quotes.
func (e Encoding) countEncodedBytes(data []byte) int {
	if e == EncodingBase64 {
		return base64.StdEncoding.EncodedLen(len(data))
	}
	addedBytes, rest := 0, data
	for index := findEscape(rest); index < len(rest); index = findEscape(rest) {
		if addedBytes++; rest[index] < ' ' {
			addedBytes += len("0000")
		}
		rest = rest[index+1:]
	}
	return len(data) + addedBytes
}

// findEscape returns the index of the first byte that a JSON string must escape, or len(data). It tests eight bytes at a time.
func findEscape(data []byte) int {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	index := 0
	for ; index+8 <= len(data); index += 8 {
		// A byte below 0x80 gets its high bit from a subtraction that borrows, and the lowest such byte is a true match.
		word := binary.LittleEndian.Uint64(data[index:])
		borrows := (word - ' '*ones) | ((word ^ '"'*ones) - ones) | ((word ^ '\\'*ones) - ones)
		if matches := borrows &^ word & highBits; matches != 0 {
			return index + bits.TrailingZeros64(matches)/8
		}
	}
	for index < len(data) && data[index] >= ' ' && data[index] != '"' && data[index] != '\\' {
		index++
	}
	return index
}
