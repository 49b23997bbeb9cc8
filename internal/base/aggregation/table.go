package aggregation

import (
	"slices"
	"strings"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const (
	// maxKeyBytes bounds the keys of all groups, so that a gRPC message holds the result.
	maxKeyBytes = meta.MaxRequestBytes
	// groupOverheadBytes is about what a group takes in a Table and in the result, besides its key.
	groupOverheadBytes = 192
)

// Group is the totals of all rows of a group.
type Group struct {
	Key string
	Totals
}

// Table adds subtotals in any order. The zero value is empty.
type Table struct {
	groups []Group
	// indexes locates each key in groups.
	indexes  map[string]int
	keyBytes int
}

// AddSubtotal takes a row that ReadGroups has written. It keeps neither argument.
func (t *Table) AddSubtotal(key, value []byte) *meta.Error {
	subtotal, err := decodeTotals(value)
	if err != nil {
		return meta.NewError(meta.CodeUnavailable, "subtotal of group %.64q: %v", key, err)
	}
	if index, isKnown := t.indexes[string(key)]; isKnown {
		t.groups[index].addTotals(subtotal)
		return nil
	}
	const advice = "lower group_segments, or select fewer keys"
	if len(t.groups) == meta.MaxGroupCount {
		return meta.NewError(meta.CodeInvalidArgument, "the result has over %d groups; %s", meta.MaxGroupCount, advice)
	}
	if t.keyBytes += len(key); t.keyBytes > maxKeyBytes {
		return meta.NewError(meta.CodeInvalidArgument, "the keys of the groups exceed %d bytes; %s", maxKeyBytes, advice)
	}
	if t.indexes == nil {
		t.indexes = map[string]int{}
	}
	group := Group{Key: string(key), Totals: subtotal}
	t.indexes[group.Key], t.groups = len(t.groups), append(t.groups, group)
	return nil
}

// GetSizeBytes returns about how much memory the table and its result take.
func (t *Table) GetSizeBytes() int { return 2*t.keyBytes + groupOverheadBytes*len(t.groups) }

// TakeGroups empties the table, and returns its groups in key order.
func (t *Table) TakeGroups() []Group {
	groups := t.groups
	*t = Table{}
	slices.SortFunc(groups, func(a, b Group) int { return strings.Compare(a.Key, b.Key) })
	return groups
}
