package system

import (
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// maxStepSizeCount bounds the length of state.stepSizes.
const maxStepSizeCount = 256

// stepSize is the distance from the highest expiration before a step of the cluster time to the end of that step.
type stepSize struct {
	end  hlc.Timestamp
	size time.Duration
}

// appendStepSize returns stepSizes with the step that ends at end, unless that is not after the last one.
func (s *state) appendStepSize(end hlc.Timestamp) []stepSize {
	steps := s.stepSizes
	if len(steps) > 0 && end <= steps[len(steps)-1].end {
		return steps
	}
	size := end.Sub(s.getHighestExpiration())
	if size < 0 {
		return []stepSize{{end: end}} // A heartbeat has followed the step, so its size is unknown.
	}
	return append(slices.Clip(steps[max(len(steps)+1-maxStepSizeCount, 0):]), stepSize{end, size})
}

// sumStepsAfter returns the total size of the steps after expiration, through the one that ends at lastEnd.
// isKnown is false if stepSizes begins after expiration.
func (s *state) sumStepsAfter(expiration, lastEnd hlc.Timestamp) (sum time.Duration, isKnown bool) {
	steps := s.appendStepSize(lastEnd)
	for _, step := range steps {
		if step.end > expiration {
			sum += step.size
		}
	}
	return sum, steps[0].end <= expiration
}
