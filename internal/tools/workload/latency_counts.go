package workload

import "time"

// A latencyCounts has one bucket per millisecond up to fineBucketCount, and then one per coarseBucketWidth.
const (
	fineBucketCount   = 256
	coarseBucketWidth = 32 * time.Millisecond
)

// latencyCounts is a histogram that is small enough to keep for every second. It grows with the highest latency.
type latencyCounts []int

func (c *latencyCounts) growTo(length int) {
	if missingCount := length - len(*c); missingCount > 0 {
		*c = append(*c, make([]int, missingCount)...)
	}
}

func (c *latencyCounts) recordLatency(latency time.Duration) {
	index := int(max(latency, 0) / time.Millisecond)
	if index > fineBucketCount {
		index = fineBucketCount + int((min(latency, maxRecordedLatency)-fineBucketCount*time.Millisecond)/coarseBucketWidth)
	}
	c.growTo(index + 1)
	(*c)[index]++
}

func (c *latencyCounts) addCounts(other latencyCounts) {
	c.growTo(len(other))
	for index, count := range other {
		(*c)[index] += count
	}
}

// getP99Bound returns the upper bound of the bucket with the 99th percentile of totalCount latencies, or zero if there are none.
func (c *latencyCounts) getP99Bound(totalCount int) time.Duration {
	bucketCount := len(*c)
	for slowerCount := 0; bucketCount > 0; bucketCount-- {
		if slowerCount += (*c)[bucketCount-1]; slowerCount > totalCount/100 {
			break
		}
	}
	return time.Duration(min(bucketCount, fineBucketCount))*time.Millisecond + time.Duration(max(bucketCount-fineBucketCount, 0))*coarseBucketWidth
}
