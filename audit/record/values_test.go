package record

import (
	"testing"

	"github.com/tidemark-db/tidemark/audit/history"
)

func TestOnlyAnIntactLargeValueGetsItsName(t *testing.T) {
	const name = "value-7" + largeValueSuffix
	intact := expandValue(name)
	for value, isIntact := range map[string]bool{intact: true, name: false, intact[:len(intact)-1]: false, intact[:1000] + "?" + intact[1001:]: false} {
		if actual := abbreviateValues([]history.Item{{Value: value}})[0].Value; (actual == name) != isIntact {
			t.Errorf("a value of %d bytes is recorded as %q; expected its name only if it is intact (%t)", len(value), actual, isIntact)
		}
	}
}
