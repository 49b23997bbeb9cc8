package testkit

import (
	"bytes"
	"testing"
)

// FuzzRoundTrip requires the seeds to survive recode unchanged, and recode to be idempotent on any input that it accepts.
func FuzzRoundTrip(f *testing.F, recode func([]byte) ([]byte, error), seeds ...[]byte) {
	for _, seed := range seeds {
		if recoded, err := recode(seed); err != nil || !bytes.Equal(recoded, seed) {
			f.Fatalf("seed %x became %x: %v", seed, recoded, err)
		}
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		canonical, err := recode(encoded)
		if err != nil {
			return
		}
		if again, err := recode(canonical); err != nil || !bytes.Equal(again, canonical) {
			t.Fatalf("%x became %x: %v", canonical, again, err)
		}
	})
}
