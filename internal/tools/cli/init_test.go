package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/cluster/placement"
)

func TestParseSplitKeys(t *testing.T) {
	for name, content := range map[string]string{
		"plain":                 "a\nb,\"c\"\né\n",
		"unsorted and repeated": "é\n\n  a \nb,\"c\"\na",
		"spreadsheet":           "\ufeffa\r\n\"b,\"\"c\"\"\"\r\n\"\"\r\né\r\n",
		"carriage returns":      "a\rb,\"c\"\ré",
		"UTF-16":                "\xff\xfea\x00\r\x00\n\x00b\x00,\x00\"\x00c\x00\"\x00\n\x00\xe9\x00",
	} {
		keys, err := parseSplitKeys([]byte(content), encodingText)
		if actual, expected := fmt.Sprintf("%s", keys), `[a b,"c" é]`; err != nil || actual != expected {
			t.Errorf("%s: got %s, %v; expected %s", name, actual, err, expected)
		}
	}
	if keys, err := parseSplitKeys([]byte("/w==\nAA==\n"), encodingBase64); err != nil || fmt.Sprintf("%x", keys) != "[00 ff]" {
		t.Errorf("base64: got %x, %v", keys, err)
	}
}

func TestParseSplitKeysNamesTheLine(t *testing.T) {
	for content, encoding := range map[string]byteEncoding{
		"a\r\n" + strings.Repeat("k", 4097): encodingText,
		"a\nb\x00":                          encodingText,
		"AA==\n?":                           encodingBase64,
	} {
		if _, err := parseSplitKeys([]byte(content), encoding); err == nil || !strings.HasPrefix(err.Error(), "line 2") {
			t.Errorf("%.20q: got %v, expected an error in line 2", content, err)
		}
	}
}

func FuzzParseSplitKeys(f *testing.F) {
	f.Add([]byte("\ufeffb\r\n\"a\"\n\"\n"))
	f.Fuzz(func(t *testing.T, content []byte) {
		if keys, err := parseSplitKeys(content, encodingText); err == nil {
			if err := placement.ValidateSplitKeys(keys); err != nil {
				t.Error(err)
			}
		}
	})
}
