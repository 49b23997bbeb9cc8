package recovery

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const (
	// maxWriteBoundLead is how far Plan.WriteLowerBound is ahead of the wall clocks at most, unless the cluster time is ahead too.
	maxWriteBoundLead = 5 * time.Second
	// maxGenerationLead is how many seconds a generation can be ahead of correct wall clocks, after recoveries in quick succession.
	maxGenerationLead = 60
	// maxGenerationStep bounds what a recovery adds to a generation that is further ahead.
	maxGenerationStep = 1 << 16
)

// chooseGeneration returns a generation above those of the reports, which no other recovery of the same disks has chosen.
//
// Restored copies, and nodes that were once named as lost, have missed recoveries. The present in Unix seconds exceeds those generations.
// The median wall clock bounds it, because each restore of the same copies repeats a writeLowerBound that is ahead of the wall clocks.
func chooseGeneration(reports []*Report, writeLowerBound hlc.Timestamp) meta.ClusterGeneration {
	var lowest meta.ClusterGeneration
	var wallTimes []hlc.Timestamp
	for _, report := range reports {
		// A plan that only lost nodes have committed must not share its generation with this one.
		lowest = max(lowest, report.Generation+1, report.StagedGeneration+1)
		wallTimes = append(wallTimes, cmp.Or(report.WallTime, writeLowerBound))
	}
	slices.Sort(wallTimes)
	seconds := max(min(writeLowerBound, wallTimes[(len(wallTimes)-1)/2].Add(maxWriteBoundLead))/hlc.Timestamp(time.Second), 0)
	present := meta.ClusterGeneration(min(seconds, math.MaxUint32-sequenceMargin))
	if lowest <= present+maxGenerationLead {
		return max(lowest, present)
	}
	// Wrong clocks have chosen an earlier generation, so each restore of these disks has the same lowest.
	return lowest + present%min(maxGenerationStep, (math.MaxUint32-lowest)/16+1)
}
