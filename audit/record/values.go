package record

import (
	"strings"

	"github.com/tidemark-db/tidemark/audit/history"
)

// A large value is its name in the history, repeated. The history keeps only the name.
const (
	largeValueInterval = 200 // One put in this many has a large value.
	largeValueSuffix   = "-large;"
	// largeValueBytes exceeds the 128 KiB from which a gateway fetches a reply in a second round trip.
	largeValueBytes = 160 << 10
)

// expandValue returns the bytes to write for the value with that name.
func expandValue(name string) string {
	if !strings.HasSuffix(name, largeValueSuffix) {
		return name
	}
	return strings.Repeat(name, largeValueBytes/len(name))
}

// abbreviateValues replaces each intact large value by its name. A damaged one gets a name that no write has.
func abbreviateValues(items []history.Item) []history.Item {
	for i, item := range items {
		if prefix, _, isLarge := strings.Cut(item.Value, largeValueSuffix); isLarge {
			items[i].Value = prefix + largeValueSuffix
			if item.Value != expandValue(items[i].Value) {
				items[i].Value += "damaged"
			}
		}
	}
	return items
}
