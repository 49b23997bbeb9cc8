package workload

import (
	"cmp"
	"context"
	"slices"
	"time"
)

// maxPacerSleep bounds the time until a pacer notices the end of its context.
const maxPacerSleep = 100 * time.Millisecond

// pacer is one goroutine that sends the requests of open-loop lanes on their schedules, whatever
// the store does. Lanes share a pacer while it has capacity, because a wake-up costs more than
// the few requests of a tick.
type pacer struct {
	lanes []*lane
	// load is the sum of the lanes' loads, and at most 1 unless there is only one lane.
	load float64
}

// assignPacers packs lanes into pacers. It keeps a region's lanes together, so that their requests can share packets.
func assignPacers(lanes []*lane) []*pacer {
	slices.SortStableFunc(lanes, func(a, b *lane) int { return cmp.Compare(a.regionIndex, b.regionIndex) })
	var pacers []*pacer
	for _, l := range lanes {
		if len(pacers) == 0 || pacers[len(pacers)-1].load+l.load > 1 {
			pacers = append(pacers, &pacer{})
		}
		last := pacers[len(pacers)-1]
		last.lanes, last.load = append(last.lanes, l), last.load+l.load
	}
	return pacers
}

// runSchedules returns at the end of the run or of ctx. It wakes only at multiples of the pacing interval.
func (p *pacer) runSchedules(ctx context.Context, r *run) error {
	timer, err := newPreciseTimer()
	if err != nil {
		return err
	}
	defer timer.Close()
	tick := r.config.PacingInterval
	for ctx.Err() == nil {
		next := r.end
		for _, l := range p.lanes {
			next = min(next, l.sendDueRequests())
		}
		if next == r.end {
			break
		}
		if wait := (next + tick - 1).Truncate(tick) - r.getElapsed(); wait > 0 {
			if err := timer.sleepFor(min(wait, maxPacerSleep)); err != nil {
				return err
			}
		}
	}
	return nil
}
