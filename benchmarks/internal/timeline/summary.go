package timeline

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	// End is a time after all samples.
	End time.Duration = math.MaxInt64
	// finishedFraction is the part of a node's progress after which it counts as finished.
	finishedFraction = 0.99
)

// listGrowth returns how much metric has grown by the time of each sample, counting only from the time from.
// A node that has not answered yet starts at zero, and so does one whose value falls, as after a restart.
func (t *Timeline) listGrowth(metric string, from time.Duration) (growth []Sample[float64]) {
	var previous, total float64
	for index, sample := range t.Metrics {
		if sample.Value == nil {
			continue
		}
		value := sample.Value.SumSeries(metric)
		if value < previous {
			previous = 0
		}
		if index > 0 && sample.Elapsed > from {
			total += value - previous
		}
		previous, growth = value, append(growth, Sample[float64]{sample.Elapsed, total})
	}
	return growth
}

// GetGrowth returns how much a counter has grown from the time from to the end.
func (t *Timeline) GetGrowth(metric string, from time.Duration) float64 {
	return t.GetGrowthBetween(metric, from, End)
}

// GetGrowthBetween is GetGrowth up to the first sample at or after the time to.
func (t *Timeline) GetGrowthBetween(metric string, from, to time.Duration) (growth float64) {
	for _, sample := range t.listGrowth(metric, from) {
		if growth = sample.Value; sample.Elapsed >= to {
			break
		}
	}
	return growth
}

// FindFinishTime returns when a counter had finishedFraction of its growth since the time from, or End if the node never answered.
func (t *Timeline) FindFinishTime(metric string, from time.Duration) time.Duration {
	threshold := finishedFraction * t.GetGrowth(metric, from)
	for _, sample := range t.listGrowth(metric, from) {
		if sample.Value >= threshold {
			return sample.Elapsed
		}
	}
	return End
}

// FindLastingTime returns the time from which isMet holds for all samples, or End if the last sample fails it.
func (t *Timeline) FindLastingTime(isMet func(Metrics) bool) time.Duration {
	result := End
	for _, sample := range slices.Backward(t.Metrics) {
		if !isMet(sample.Value) {
			break
		}
		result = sample.Elapsed
	}
	return result
}

// SumUsage adds the samples after the time from, through the time to.
func (t *Timeline) SumUsage(from, to time.Duration) (total Usage) {
	for _, sample := range t.Usage {
		if from < sample.Elapsed && sample.Elapsed <= to {
			total.Add(sample.Value)
		}
	}
	return total
}

// FormatStates returns the percentages of the samples that were runnable, blocked and idle.
func (u *Usage) FormatStates() string {
	percent := 100 / max(1, u.RunnableCount+u.BlockedCount+u.IdleCount)
	return fmt.Sprintf("%.0f; %.0f; %.0f%%", u.RunnableCount*percent, u.BlockedCount*percent, u.IdleCount*percent)
}

// SelectQuantiles returns the nodes with which half, 90% and all of nodes had finished. nodes must not be empty.
func SelectQuantiles[T any](nodes []T, getFinishTime func(T) time.Duration) (half, most, last T) {
	sorted := slices.SortedStableFunc(slices.Values(nodes), func(a, b T) int { return cmp.Compare(getFinishTime(a), getFinishTime(b)) })
	return sorted[(len(sorted)-1)/2], sorted[(len(sorted)*9-1)/10], sorted[len(sorted)-1]
}
