package record

import (
	"context"
	"sync"
	"time"
)

// floodKeyCount values of paddingValueBytes are 12 MiB, so the load's writes wait behind them at the same leaseholder.
const floodKeyCount = 48

// pauseDuringFlood pauses the node and resumes it, before or after its liveness expires, while large writes saturate one range.
func (in *injection) pauseDuringFlood() error {
	ctx, cancel := context.WithCancel(in.ctx)
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	for keyIndex := range floodKeyCount {
		group.Go(func() { in.writePadding(ctx, keyIndex) })
	}
	sleepFor(ctx, time.Second)
	if err := in.pauseNodes(); err != nil {
		return err
	}
	sleepFor(ctx, chooseDuration(in.random, time.Second, 5*time.Second))
	if err := in.healNodes(); err != nil {
		return err
	}
	sleepFor(ctx, time.Second)
	return nil
}
