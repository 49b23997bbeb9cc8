// Package hotspots estimates the request rates of keys and clients by sampling, at a cost that does not grow with the load.
package hotspots

import (
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// WindowSeconds is the time that the rates cover.
	WindowSeconds = 10
	// samplesPerSecond is what a sampler aims for. Below that request rate, it counts every request.
	samplesPerSecond = 128
	maxWeight        = 1 << 30
)

// Load is the estimated traffic of one name.
type Load struct {
	ReadsPerSecond, WritesPerSecond float64
}

// bucket holds the samples of one second.
type bucket struct {
	second int64
	// loads has the second's share of the window's rates.
	loads       map[string]Load
	sampleCount int
	// drawCount estimates the number of requests from which the samples were drawn.
	drawCount int64
}

// Sampler is safe for concurrent use. It has no goroutine.
type Sampler struct {
	// One in weight requests is sampled. Every request loads it, so the padding keeps the fields below off its cache line.
	weight atomic.Int64
	_      [56]byte

	createdAt time.Time
	mutex     sync.Mutex
	buckets   [WindowSeconds + 1]bucket
}

// NewSampler returns a sampler without samples.
func NewSampler() *Sampler {
	s := &Sampler{createdAt: time.Now()}
	s.weight.Store(1)
	return s
}

// DrawWeight returns the number of requests that the current one stands for, or zero if it is not sampled.
func (s *Sampler) DrawWeight() int {
	if index, weight := s.DrawIndex(); index == 0 {
		return weight
	}
	return 0
}

// DrawIndex samples a batch with one random number: the requests at index, index+weight and so on each stand for weight.
func (s *Sampler) DrawIndex() (index, weight int) {
	weight = int(s.weight.Load())
	return rand.IntN(weight), weight
}

// RedrawWeight is DrawWeight for a sample that was drawn earlier with drawnWeight. Without it, a backlog of such samples
// would look like a rise of the load at every weight.
func (s *Sampler) RedrawWeight(drawnWeight int) int {
	weight := max(int(s.weight.Load()), drawnWeight)
	if rand.IntN(weight) >= drawnWeight {
		return 0
	}
	return weight
}

// AddSample takes counts that are already multiplied by their weight. It does not keep name.
func (s *Sampler) AddSample(name []byte, readCount, writeCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.advanceLocked(time.Since(s.createdAt))
	if current.loads == nil {
		current.loads = map[string]Load{}
	}
	load := current.loads[string(name)]
	load.AddLoad(Load{float64(readCount), float64(writeCount)}, 1.0/WindowSeconds)
	current.loads[string(name)] = load
	weight := s.weight.Load()
	current.drawCount += weight
	// After a sudden rise, the samples of this second grow only with the logarithm of the load.
	if current.sampleCount++; current.sampleCount >= 2*samplesPerSecond && current.sampleCount%(samplesPerSecond/8) == 0 {
		s.weight.Store(min(2*weight, maxWeight))
	}
}

// AdvanceBuckets must be called about once a second, or the weight would stay high after the load has fallen.
func (s *Sampler) AdvanceBuckets() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.advanceLocked(time.Since(s.createdAt))
}

// advanceLocked returns the bucket of the time at which the sampler has the given age.
func (s *Sampler) advanceLocked(age time.Duration) *bucket {
	second := int64(age / time.Second)
	current := &s.buckets[second%int64(len(s.buckets))]
	if current.second != second {
		*current = bucket{second: second}
		weight := int64(1)
		if previous := &s.buckets[(second-1)%int64(len(s.buckets))]; previous.second == second-1 {
			weight = min(1+previous.drawCount/samplesPerSecond, maxWeight)
		}
		s.weight.Store(weight)
	}
	return current
}

// GetLoads returns the mean rates of the last WindowSeconds by name.
func (s *Sampler) GetLoads() map[string]Load {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	windowStart, loads := time.Since(s.createdAt).Seconds()-WindowSeconds, map[string]Load{}
	for i := range s.buckets {
		// The oldest bucket lies only partly in the window.
		if share := math.Min(float64(s.buckets[i].second+1)-windowStart, 1); share > 0 {
			for name, load := range s.buckets[i].loads {
				total := loads[name]
				total.AddLoad(load, share)
				loads[name] = total
			}
		}
	}
	return loads
}

// AddLoad adds other, multiplied by factor.
func (l *Load) AddLoad(other Load, factor float64) {
	l.ReadsPerSecond += factor * other.ReadsPerSecond
	l.WritesPerSecond += factor * other.WritesPerSecond
}
