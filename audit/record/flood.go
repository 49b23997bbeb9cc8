package record

import (
	"context"
	"sync"
	"time"
)

// floodKeyCount values of paddingValueBytes are 12 MiB, so the load's writes wait behind them at the same leaseholder.
const floodKeyCount = 48

// runWithWorkers calls work on workerCount goroutines while the steps run, and then cancels them.
func (in *injection) runWithWorkers(workerCount int, work func(ctx context.Context, workerIndex int), steps ...func() error) error {
	ctx, cancel := context.WithCancel(in.ctx)
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	for workerIndex := range workerCount {
		group.Go(func() { work(ctx, workerIndex) })
	}
	return runSteps(steps...)
}

// runDuringFlood runs the steps while large writes saturate one range.
func (in *injection) runDuringFlood(steps ...func() error) error {
	return in.runWithWorkers(floodKeyCount, in.writePadding, steps...)
}

// pauseDuringFlood pauses the node and resumes it, before or after its liveness expires.
func (in *injection) pauseDuringFlood() error {
	delay := in.createDelay(time.Second, time.Second+pollInterval)
	return in.runDuringFlood(delay, in.pauseNodes, in.createDelay(time.Second, 5*time.Second), in.healNodes, delay)
}
