package arena

import (
	"sync"
	"sync/atomic"
)

const (
	stripeCount = 64
	// paddingBytes keeps fields that different cores write out of one pair of cache lines.
	paddingBytes = 128
)

// pinCounters counts the readers, in two phases. New readers use the counters of phase. The others drain, and then the phases swap.
type pinCounters struct {
	phase   atomic.Uint32
	_       [paddingBytes]byte
	stripes [stripeCount]struct {
		readerCounts [2]atomic.Int32
		_            [paddingBytes - 8]byte
	}
}

// swapPhases swaps the phases if the inactive one has no reader. Two swaps in a row have seen every counter at zero.
func (p *pinCounters) swapPhases() bool {
	inactive := p.phase.Load() ^ 1
	for index := range p.stripes {
		if p.stripes[index].readerCounts[inactive].Load() != 0 {
			return false
		}
	}
	p.phase.Store(inactive)
	return true
}

// Pin keeps the memory of valid addresses readable until Release.
type Pin struct{ readerCount *atomic.Int32 }

var (
	// stripeIndexes gives each processor its own stripe, most of the time.
	stripeIndexes   = sync.Pool{New: func() any { return new(lastStripeIndex.Add(1) % stripeCount) }}
	lastStripeIndex atomic.Uint32
)

// Pin starts a read.
func (a *Arena) Pin() Pin {
	stripeIndex := stripeIndexes.Get().(*uint32)
	readerCount := &a.pins.stripes[*stripeIndex].readerCounts[a.pins.phase.Load()]
	stripeIndexes.Put(stripeIndex)
	readerCount.Add(1)
	return Pin{readerCount}
}

// Release ends the read.
func (p Pin) Release() { p.readerCount.Add(-1) }
