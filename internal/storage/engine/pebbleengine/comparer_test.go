package pebbleengine

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

func TestSeparatorNeverEndsInsideASuffix(t *testing.T) {
	const prefix = string(rune(engine.PrefixHistory)) + "key" + engine.KeyTerminator
	const lower = prefix + "11111111"
	for upper, expected := range map[string]string{prefix + "11511111": lower, prefix[:1] + "z": prefix[:1] + "l"} {
		if separator := string(comparer.Separator(nil, []byte(lower), []byte(upper))); separator != expected {
			t.Errorf("the separator of %q and %q is %q, expected %q", lower, upper, separator, expected)
		}
	}
}
