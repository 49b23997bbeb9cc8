package router

import "testing"

func TestScanWidthFollowsTheMeanRangeForRowsAndTheLargestForBytes(t *testing.T) {
	// The last batch had 50 ranges with a mean of 2 rows, and 10 in the largest.
	sample := batchSample{partCount: 50, rowCount: 100, maxPartRowCount: 10}
	for name, test := range map[string]struct{ limit, byteCount, expectedWidth int }{
		"100 rows remain":              {200, 1000, 51},
		"the bytes of 100 rows remain": {MaxScanLimit, maxPageBytes / 2, 11},
	} {
		page := pageRead{limit: test.limit, byteCount: test.byteCount, maxBytes: maxPageBytes, rangeCount: 50, lastBatch: sample}
		page.result.Items = make([]Item, sample.rowCount)
		if width := page.estimateWidth(); width != test.expectedWidth {
			t.Errorf("%s: the width is %d, expected %d", name, width, test.expectedWidth)
		}
	}
}
