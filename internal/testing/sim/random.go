package sim

import (
	"math/rand/v2"
	"time"
)

// Seed determines a whole run, for a given version of the code.
type Seed uint64

// random is the only source of chance in a run.
type random struct{ *rand.Rand }

func newRandom(seed Seed) random { return random{rand.New(rand.NewPCG(uint64(seed), 0))} }

// drawChance returns true with a probability of percent/100.
func (r random) drawChance(percent int) bool { return percent > 0 && r.IntN(100) < percent }

// drawDuration is uniform in [low, high].
func (r random) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(r.Int64N(int64(high-low)+1))
}

// drawSkewedDuration is in [0, high], and about as likely to be in any of the highest octaveCount octaves.
func (r random) drawSkewedDuration(high time.Duration, octaveCount int) time.Duration {
	return r.drawDuration(0, high>>r.IntN(octaveCount))
}

func drawElement[T any](r random, elements ...T) T { return elements[r.IntN(len(elements))] }
