package tickloop

import (
	"math/rand/v2"
	"testing"
	"time"
)

// client describes the requests of a connection, and the process that serves it.
type client struct {
	interval time.Duration
	// batchLength is the mean number of requests per interval.
	batchLength int
	// isClosedLoop means that the next batch follows the replies, so a tick has at most one.
	isClosedLoop, isSlow bool
	processLoad
}

func drawArrivalCount(random *rand.Rand, meanCount float64) (count int) {
	for position := random.ExpFloat64(); position < meanCount; position += random.ExpFloat64() {
		count++
	}
	return count
}

// measurePolledPercent runs a policy for a virtual minute.
func measurePolledPercent(getClient func(now time.Duration) client) float64 {
	var now, polledTime, lastBatchAt time.Duration
	p := policy{updateLoad: func(now time.Duration, _ int) processLoad { return getClient(now).processLoad }}
	for random, isPolled := rand.New(rand.NewPCG(1, 1)), false; now < time.Minute; {
		c := getClient(now)
		step := min(c.interval, tickInterval)
		if isPolled {
			step = chooseInterval([]*membership{{role: p.role, needsShortTicks: p.needsShortTicks}})
			polledTime += step
		}
		var batch Batch
		if now += step; !c.isClosedLoop {
			batch.RequestCount = drawArrivalCount(random, float64(c.batchLength)*step.Seconds()/c.interval.Seconds())
		} else if now-lastBatchAt >= c.interval {
			batch.RequestCount, lastBatchAt = c.batchLength, now
		}
		if c.isSlow {
			batch.SlowCount = batch.RequestCount
		}
		if !isPolled {
			isPolled = batch.RequestCount > 0 && p.recordBatch(now, batch)
		} else if isPolled = p.recordTick(now, batch); !isPolled {
			p.recordExit(now, false)
		}
	}
	return 100 * polledTime.Seconds() / now.Seconds()
}

func TestOnlyConnectionsThatKeepTheirRateArePolled(t *testing.T) {
	const microsecond, millisecond = time.Microsecond, time.Millisecond
	idle, alone, busy := processLoad{cores: 0.3}, processLoad{cores: 1}, processLoad{cores: 1, hasDenseMember: true}
	crowded := processLoad{cores: 1, sparseRate: 50_000}
	saturated := processLoad{cores: 1, saturation: 1, sparseRate: 50_000}
	for name, test := range map[string]struct {
		client
		minPercent, maxPercent float64
	}{
		"open loop":                         {client{millisecond, 5, false, false, alone}, 97, 100},
		"finely paced":                      {client{100 * microsecond, 1, false, false, alone}, 97, 100},
		"idle process":                      {client{millisecond, 5, false, false, idle}, 0, 0},
		"lone caller":                       {client{50 * microsecond, 1, true, false, alone}, 0, 0},
		"lone caller beside many":           {client{50 * microsecond, 1, true, false, saturated}, 0, 0},
		"paced lone caller":                 {client{10 * millisecond, 1, true, false, busy}, 0, 0},
		"large batches":                     {client{millisecond, 512, true, false, alone}, 0, 0},
		"closed loop":                       {client{200 * microsecond, 16, true, false, alone}, 0, 0.2},
		"slower closed loop":                {client{700 * microsecond, 16, true, false, alone}, 0, 1},
		"sparse writes":                     {client{7 * millisecond, 1, false, true, busy}, 95, 100},
		"only sparse writes":                {client{7 * millisecond, 1, false, true, alone}, 0, 0},
		"rare writes":                       {client{time.Second, 1, true, true, busy}, 0, 0},
		"one of many paced callers":         {client{7 * millisecond, 1, false, false, crowded}, 95, 100},
		"waiting caller, saturated process": {client{2 * millisecond, 1, true, false, saturated}, 97, 100},
		"one of many quiet callers":         {client{50 * millisecond, 1, false, false, crowded}, 80, 100},
		"one of many waiting callers":       {client{2 * millisecond, 1, true, false, crowded}, 0, 0},
		"sparse batches beside dense ones":  {client{3 * millisecond, 1, false, false, busy}, 90, 100},
	} {
		percent := measurePolledPercent(func(time.Duration) client { return test.client })
		if percent < test.minPercent || percent > test.maxPercent {
			t.Errorf("%s: polled for %.2f%% of the time, expected %v to %v", name, percent, test.minPercent, test.maxPercent)
		}
	}
}

func TestCallerWithBurstsOfConsecutiveReadsIsNotPolled(t *testing.T) {
	percent := measurePolledPercent(func(now time.Duration) client {
		c := client{200 * time.Microsecond, 1, true, false, processLoad{cores: 1, sparseRate: 50_000}}
		if now%(100*time.Millisecond) >= 2*time.Millisecond {
			c.batchLength = 0
		}
		return c
	})
	if percent > 0 {
		t.Errorf("polled for %.1f%% of the time, expected never", percent)
	}
}

func TestClosedLoopThatStartsSlowlyIsPolledOnlyBriefly(t *testing.T) {
	percent := measurePolledPercent(func(now time.Duration) client {
		c := client{400 * time.Microsecond, 64, true, false, processLoad{cores: 1}}
		if now <= rateWindow {
			c.interval = tickInterval
		}
		return c
	})
	if maxPercent := 100 * 2 * checkWindow.Seconds() / 60; percent == 0 || percent > maxPercent {
		t.Errorf("polled for %.1f%% of the time, expected up to %.1f", percent, maxPercent)
	}
}

func TestConnectionThatBecomesAClosedLoopLeavesWithinMaxMembership(t *testing.T) {
	percent := measurePolledPercent(func(now time.Duration) client {
		if now < 10*time.Second {
			return client{time.Millisecond, 5, false, false, processLoad{cores: 1}}
		}
		return client{100 * time.Microsecond, 5, true, false, processLoad{cores: 1}}
	})
	if maxPercent := 100 * (maxMembership + 11*time.Second).Seconds() / 60; percent < 1 || percent > maxPercent {
		t.Errorf("polled for %.1f%% of the time, expected 1 to %.1f", percent, maxPercent)
	}
}

func TestTicksAreLongOnlyBesideADenseMemberAndWithoutFastSparseOnes(t *testing.T) {
	join := func(interval time.Duration, batch Batch) *membership {
		p := policy{updateLoad: func(time.Duration, int) processLoad { return processLoad{cores: 1, hasDenseMember: true} }}
		for now := interval; !p.recordBatch(now, batch); now += interval {
			if now > time.Minute {
				t.Fatalf("a connection with %+v every %s does not join", batch, interval)
			}
		}
		return &membership{role: p.role, needsShortTicks: p.needsShortTicks}
	}
	dense := join(time.Millisecond, Batch{RequestCount: 5})
	fast, slow := join(7*time.Millisecond, Batch{RequestCount: 2}), join(7*time.Millisecond, Batch{RequestCount: 1, SlowCount: 1})
	for name, test := range map[string]struct {
		members  []*membership
		expected time.Duration
	}{
		"dense":                {[]*membership{dense}, longTickInterval},
		"slow and dense":       {[]*membership{slow, dense}, longTickInterval},
		"slow":                 {[]*membership{slow}, tickInterval},
		"fast, slow and dense": {[]*membership{fast, slow, dense}, tickInterval},
	} {
		if interval := chooseInterval(test.members); interval != test.expected {
			t.Errorf("%s: the interval is %s, expected %s", name, interval, test.expected)
		}
	}
}
