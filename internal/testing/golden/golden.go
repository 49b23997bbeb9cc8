// Package golden guards the formats that nodes store and exchange, by comparing encodings with a file in testdata.
package golden

import (
	"flag"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

var isUpdating = flag.Bool("update", false, "rewrite the golden files instead of comparing with them")

// File collects the lines of one test.
type File struct {
	t     *testing.T
	lines []string
	// typePrefixes is set by IgnoreExportOf.
	typePrefixes []string
}

// Open returns a file that is compared with testdata/TESTNAME.golden at the end of the test.
func Open(t *testing.T) *File {
	t.Helper()
	f := &File{t: t}
	t.Cleanup(f.compareLines)
	return f
}

// IgnoreExportOf derives the samples of exported structs whose qualified names start with one of typePrefixes from the
// unexported spelling of their fields. A format then keeps its line when its type moves to another package.
func (f *File) IgnoreExportOf(typePrefixes ...string) { f.typePrefixes = typePrefixes }

// AddLine formats a line as fmt.Sprintf does.
func (f *File) AddLine(format string, arguments ...any) {
	f.lines = append(f.lines, fmt.Sprintf(format, arguments...)+"\n")
}

// AddFormat adds the encoding of a T in which every field is set, and a checksum of the encodings of its variants.
// encode may modify its argument.
func AddFormat[T any](f *File, name string, encode func(sample *T) []byte) {
	samples, checksum := listSamples[T](f.typePrefixes), uint32(0)
	complete := encode(samples[0].value)
	for _, variant := range samples[1:] {
		// The sum depends neither on the order of the fields nor on those that are not encoded.
		if encoded := encode(variant.value); !slices.Equal(encoded, complete) {
			checksum += crc32.ChecksumIEEE(append(encoded, variant.zeroPath...))
		}
	}
	f.AddLine("%s: %x (variants %08x)", name, complete, checksum)
}

// RequireRoundTrip returns the encoding of value. It fails the test if that loses a field.
func RequireRoundTrip[T any](t *testing.T, value T, encode func(T) []byte, decode func([]byte) (T, error)) []byte {
	t.Helper()
	encoded := encode(value)
	if decoded, err := decode(encoded); err != nil || !reflect.DeepEqual(decoded, value) {
		t.Fatalf("decoded %+v (error %v), expected %+v", decoded, err, value)
	}
	return encoded
}

func (f *File) compareLines() {
	if f.t.Failed() {
		return
	}
	path := filepath.Join("testdata", f.t.Name()+".golden")
	if *isUpdating {
		testkit.RequireNoError(f.t, os.MkdirAll("testdata", 0o750))
		testkit.RequireNoError(f.t, os.WriteFile(path, []byte(strings.Join(f.lines, "")), 0o600))
	}
	content, err := os.ReadFile(path)
	testkit.RequireNoError(f.t, err)
	expected := slices.Collect(strings.Lines(string(content)))
	if !slices.Equal(f.lines, expected) {
		f.t.Errorf("%s differs. A change of a format needs a cluster version (CONTRIBUTING.md); then run this test with -update.\n"+
			"expected:\n%sactual:\n%s", path, subtractLines(expected, f.lines), subtractLines(f.lines, expected))
	}
}

func subtractLines(lines, others []string) string {
	return strings.Join(slices.DeleteFunc(slices.Clone(lines), func(line string) bool { return slices.Contains(others, line) }), "")
}
