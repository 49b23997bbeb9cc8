package checker

import (
	"bytes"
	"maps"
	"slices"
	"strconv"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// Group is one group of the answer to an aggregate.
type Group struct {
	Key   string `json:"key"`
	Count int64  `json:"count"`
	Sum   int64  `json:"sum"`
	Min   int64  `json:"min"`
	Max   int64  `json:"max"`
}

// CheckGroups compares an aggregate of the interval that starts at firstKey with its rows at the same timestamp.
func (r *Recorder) CheckGroups(firstKey []byte, timestamp hlc.Timestamp, grouping *meta.Grouping, groups []Group, rows []Row) {
	expected := ComputeGroups(grouping, rows)
	if len(rows) == 0 && grouping.SegmentCount == 0 {
		expected = []Group{{}}
	}
	if slices.Equal(groups, expected) {
		return
	}
	index := 0
	for index < min(len(groups), len(expected)) && groups[index] == expected[index] {
		index++
	}
	violation := newViolation(WrongGroups, "the aggregate at %v has %d groups, and a scan has %d; the first that differ are %v and %v",
		timestamp, len(groups), len(expected), groups[index:min(index+1, len(groups))], expected[index:min(index+1, len(expected))])
	violation.Key = string(firstKey)
	r.result.addViolation(*violation)
}

// ComputeGroups returns the groups of rows in key order. It shares no code with the product.
func ComputeGroups(grouping *meta.Grouping, rows []Row) []Group {
	byKey := map[string]Group{}
	for _, row := range rows {
		segments := bytes.SplitN(row.Key, grouping.Separator, grouping.SegmentCount+1)
		key := string(bytes.Join(segments[:min(grouping.SegmentCount, len(segments))], grouping.Separator))
		var number int64
		if grouping.ReadsValues {
			number, _ = strconv.ParseInt(string(row.Value), 10, 64) // The check of a counter reports any other value.
		}
		group, isKnown := byKey[key]
		if !isKnown {
			group = Group{Key: key, Min: number, Max: number}
		}
		byKey[key] = Group{Key: key, Count: group.Count + 1, Sum: group.Sum + number, Min: min(group.Min, number), Max: max(group.Max, number)}
	}
	var groups []Group
	for _, key := range slices.Sorted(maps.Keys(byKey)) {
		groups = append(groups, byKey[key])
	}
	return groups
}
