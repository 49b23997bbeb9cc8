package golden

import (
	"bytes"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// FuzzCodec checks that the seeds, and whatever else decodes, have a stable encoding.
func FuzzCodec[T any](f *testing.F, encode func(T) []byte, decode func([]byte) (T, error), seeds ...T) {
	f.Helper()
	requireRoundTrip := func(t testing.TB, value T) {
		t.Helper()
		decoded, err := decode(encode(value))
		testkit.RequireNoError(t, err)
		if !bytes.Equal(encode(decoded), encode(value)) {
			t.Fatalf("%+v was decoded as %+v", value, decoded)
		}
	}
	for _, seed := range seeds {
		requireRoundTrip(f, seed)
		f.Add(encode(seed))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		if value, err := decode(input); err == nil {
			requireRoundTrip(t, value)
		}
	})
}
