package hotspots

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
	"testing/synctest"
	"time"
)

func TestSamplerFollowsTheLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sampler := NewSampler()
		// runLoad sends half of the requests to the key "hot", and each other one to a new key.
		runLoad := func(seconds, rate int) (sampleCount int) {
			for range seconds {
				sampler.AdvanceBuckets()
				for i := range rate {
					if weight := sampler.DrawWeight(); weight > 0 && i%2 == 0 {
						sampler.AddSample([]byte("hot"), 0, weight)
						sampleCount++
					} else if weight > 0 {
						sampler.AddSample(strconv.AppendUint(nil, rand.Uint64(), 10), weight, 0)
						sampleCount++
					}
				}
				time.Sleep(time.Second)
			}
			return sampleCount
		}
		if sampleCount := runLoad(WindowSeconds, 100_000); sampleCount > 2*WindowSeconds*samplesPerSecond {
			t.Errorf("the sampler took %d samples, expected about %d", sampleCount, WindowSeconds*samplesPerSecond)
		}
		// The standard error is about 4%.
		if rate := sampler.GetLoads()["hot"].WritesPerSecond; math.Abs(rate-50_000) > 15_000 {
			t.Errorf("the rate is %.0f, expected 50,000", rate)
		}
		runLoad(WindowSeconds+5, 2)
		if rate := sampler.GetLoads()["hot"].WritesPerSecond; math.Abs(rate-1) > 0.01 {
			t.Errorf("the rate at a low load is %.2f, expected exactly 1", rate)
		}
		if time.Sleep(WindowSeconds * time.Second); len(sampler.GetLoads()) > 0 {
			t.Errorf("an idle sampler reports %v", sampler.GetLoads())
		}
	})
}

func BenchmarkSampleRequest(b *testing.B) {
	sampler, key := NewSampler(), []byte("shipment/0000000001")
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			if weight := sampler.DrawWeight(); weight > 0 {
				sampler.AddSample(key, weight, 0)
			}
		}
	})
}
