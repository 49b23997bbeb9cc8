package tickloop

import (
	"math/rand/v2"
	"testing"
	"time"
)

// load describes a client, and the process that serves it.
type load struct {
	interval time.Duration
	// batchLength is the mean number of requests per interval.
	batchLength int
	// isClosedLoop means that the next batch follows the replies, so a tick has only one.
	isClosedLoop bool
	cores        float64
	// hasOtherMember is true if another connection has started a loop.
	isSlow, hasOtherMember bool
}

func drawArrivalCount(random *rand.Rand, meanCount float64) (count int) {
	for position := random.ExpFloat64(); position < meanCount; position += random.ExpFloat64() {
		count++
	}
	return count
}

// measurePolledPercent runs a policy for a virtual minute.
func measurePolledPercent(getLoad func(now time.Duration) load) float64 {
	var now, cpuTime, polledTime time.Duration
	p, random, isPolled := policy{readCPUTime: func() time.Duration { return cpuTime }}, rand.New(rand.NewPCG(1, 1)), false
	for now < time.Minute {
		l := getLoad(now)
		step, requestCount := l.interval, l.batchLength
		if isPolled {
			step, polledTime = tickInterval, polledTime+tickInterval
		}
		if !l.isClosedLoop {
			requestCount = drawArrivalCount(random, float64(l.batchLength)*step.Seconds()/l.interval.Seconds())
		}
		batch := Batch{RequestCount: requestCount}
		if p.takesGuests = func() bool { return l.hasOtherMember }; l.isSlow {
			batch.SlowCount = requestCount
		}
		now, cpuTime = now+step, cpuTime+time.Duration(l.cores*float64(step))
		if !isPolled {
			isPolled = requestCount > 0 && p.recordBatch(now, batch)
		} else if isPolled = p.recordTick(now, batch); !isPolled {
			p.recordExit(now, false)
		}
	}
	return 100 * polledTime.Seconds() / now.Seconds()
}

func TestOnlyConnectionsThatKeepTheirRateArePolled(t *testing.T) {
	for name, test := range map[string]struct {
		load
		minPercent, maxPercent float64
	}{
		"open loop":          {load{time.Millisecond, 5, false, 1, false, true}, 97, 100},
		"finely paced":       {load{100 * time.Microsecond, 1, false, 1, false, true}, 97, 100},
		"idle process":       {load{time.Millisecond, 5, false, 0.3, false, true}, 0, 0},
		"lone caller":        {load{50 * time.Microsecond, 1, true, 1, false, true}, 0, 0},
		"sparse batches":     {load{5 * time.Millisecond, 5, false, 1, false, true}, 0, 0},
		"large batches":      {load{time.Millisecond, 512, true, 1, false, true}, 0, 0},
		"sparse writes":      {load{7 * time.Millisecond, 1, false, 1, true, true}, 95, 100},
		"only sparse writes": {load{7 * time.Millisecond, 1, false, 1, true, false}, 0, 0},
		"rare writes":        {load{200 * time.Millisecond, 1, false, 1, true, true}, 0, 0},
		"closed loop":        {load{200 * time.Microsecond, 16, true, 1, false, true}, 0, 0.2},
		"slower closed loop": {load{700 * time.Microsecond, 16, true, 1, false, true}, 0, 1},
	} {
		if percent := measurePolledPercent(func(time.Duration) load { return test.load }); percent < test.minPercent || percent > test.maxPercent {
			t.Errorf("%s: polled for %.2f%% of the time, expected %v to %v", name, percent, test.minPercent, test.maxPercent)
		}
	}
}

func TestConnectionThatBecomesAClosedLoopLeavesWithinMaxMembership(t *testing.T) {
	percent := measurePolledPercent(func(now time.Duration) load {
		if now < time.Second {
			return load{time.Millisecond, 5, false, 1, false, true}
		}
		return load{100 * time.Microsecond, 5, true, 1, false, true}
	})
	if maxPercent := 100 * (maxMembership + time.Second).Seconds() / 60; percent < 1 || percent > maxPercent {
		t.Errorf("polled for %.1f%% of the time, expected 1 to %.1f", percent, maxPercent)
	}
}
