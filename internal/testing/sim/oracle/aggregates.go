package oracle

import (
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/aggregation"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// GetValueNumber returns the integer that stands for value in an aggregate. It has either sign, and differs between versions.
func GetValueNumber(value []byte) int64 { return int64(int32(crc32.ChecksumIEEE(value))) }

// checkGroups requires that the call's subtotals add up to the totals of the expected rows.
// Keys have one segment, so they form either one group or a group each.
func (c *ReadCall) checkGroups(expectedRows []row, at hlc.Timestamp) {
	var table aggregation.Table
	for _, subtotal := range c.rows {
		requestErr := table.AddSubtotal([]byte(subtotal.key), []byte(subtotal.value))
		Require(requestErr == nil, "an aggregate has an invalid subtotal: %v", requestErr)
	}
	var actual, expected []string
	for _, group := range table.TakeGroups() {
		sum, _ := group.GetSum()
		actual = append(actual, fmt.Sprint([]any{group.Key, group.Count, sum, group.Min, group.Max}))
	}
	grouping, groupSize := c.read.Grouping, max(len(expectedRows), 1)
	if grouping.SegmentCount > 0 {
		groupSize = 1
	}
	for rows := range slices.Chunk(expectedRows, groupSize) {
		numbers, sum := make([]int64, len(rows)), int64(0)
		for i := 0; i < len(rows) && grouping.ReadsValues; i++ {
			numbers[i] = GetValueNumber([]byte(rows[i].value))
			sum += numbers[i]
		}
		key := rows[0].key[:min(grouping.SegmentCount, 1)]
		expected = append(expected, fmt.Sprint([]any{key, len(rows), sum, slices.Min(numbers), slices.Max(numbers)}))
	}
	Require(slices.Equal(actual, expected), "P2: an aggregate of keys %v at %d returns %v, expected %v", c.keys, at, actual, expected)
}
