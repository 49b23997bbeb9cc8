package workload

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/tools/sample"
)

// Distribution says how a rank is drawn.
type Distribution string

// The distributions.
const (
	DistributionZipf       Distribution = "zipf"
	DistributionUniform    Distribution = "uniform"
	DistributionSequential Distribution = "sequential"
)

// Scope says which keys the ranks stand for.
type Scope string

// The scopes.
const (
	// ScopeAll gives the leading ranks to the keys of the written ranges, and the rest to the other keys.
	ScopeAll     Scope = "all"
	ScopeWritten Scope = "written"
	ScopeIdle    Scope = "idle"
	// ScopeSpan is SpanKeyCount adjacent keys, ranked in key order.
	ScopeSpan Scope = "span"
	// ScopeNew is the keys after the last loaded one, ranked in key order.
	ScopeNew Scope = "new"
)

// Popularity is a probability distribution over keys.
type Popularity struct {
	Distribution Distribution `yaml:"distribution"`
	Exponent     float64      `yaml:"exponent"`
	Scope        Scope        `yaml:"scope"`
	// SpanStart is the position of ScopeSpan, as a fraction of all keys.
	SpanStart    float64 `yaml:"span_start"`
	SpanKeyCount int     `yaml:"span_keys"`
	// MoveEvery is the period after which the ranks move to other keys of the scope. Zero means never.
	MoveEvery time.Duration `yaml:"move_every"`
}

func (p Popularity) validateFields(path string) error {
	return errors.Join(
		checkChoice(path+"distribution", p.Distribution, DistributionZipf, DistributionUniform, DistributionSequential),
		checkBounds(path+"exponent", p.Exponent, 0, 10),
		checkChoice(path+"scope", p.Scope, ScopeAll, ScopeWritten, ScopeIdle, ScopeSpan, ScopeNew),
		checkBounds(path+"span_start", p.SpanStart, 0, 1),
		checkBounds(path+"span_keys", p.SpanKeyCount, 0, sample.MaxKeyCount-1),
		checkBounds(path+"move_every", p.MoveEvery, 0, maxDuration))
}

// keySampler draws the keys of one RequestSpec. It is safe for concurrent use.
type keySampler struct {
	spec  *RequestSpec
	space *keySpace
	shard Shard
	// sets holds the keys in rank order, and rankCount is the sum of their sizes.
	sets      []*keySet
	rankCount int
	// keyEnd bounds a run of consecutive keys.
	keyEnd   sample.KeyIndex
	zipf     zipf
	nextRank atomic.Int64
}

func newKeySampler(spec *RequestSpec, space *keySpace, shard Shard) (*keySampler, error) {
	sampler := &keySampler{spec: spec, space: space, shard: shard, keyEnd: sample.KeyIndex(space.keyCount)}
	switch spec.Popularity.Scope {
	case ScopeAll:
		sampler.sets = []*keySet{space.written, space.idle}
	case ScopeWritten:
		sampler.sets = []*keySet{space.written}
	case ScopeIdle:
		sampler.sets = []*keySet{space.idle}
	case ScopeSpan:
		firstKey := min(int(spec.Popularity.SpanStart*float64(space.keyCount)), space.keyCount-1)
		keyCount := min(cmp.Or(spec.Popularity.SpanKeyCount, space.keyCount), space.keyCount-firstKey)
		sampler.sets = []*keySet{newKeySpan(firstKey, keyCount)}
	case ScopeNew:
		sampler.sets = []*keySet{space.newKeys}
		sampler.keyEnd += sample.KeyIndex(space.newKeys.keyCount)
	}
	for _, set := range sampler.sets {
		sampler.rankCount += set.keyCount
	}
	if sampler.rankCount == 0 {
		return nil, fmt.Errorf("operation %q has the scope %q, which holds no key in this cluster", spec.Name, spec.Popularity.Scope)
	}
	sampler.zipf = newZipf(spec.Popularity.Exponent, sampler.rankCount)
	return sampler, nil
}

// drawKeys fills buffer with the ascending, distinct keys of one request,
// and reports whether the first key that it drew is known to be in an idle range.
func (s *keySampler) drawKeys(buffer []sample.KeyIndex, random *rand.Rand, elapsed time.Duration) (keys []sample.KeyIndex, isIdle bool) {
	keys = buffer[:0]
	keyCount := s.spec.KeyCount.drawValue(random)
	if s.spec.IsConsecutive || keyCount == 1 {
		first, isIdle := s.drawKey(random, elapsed, keyCount)
		keyCount = min(keyCount, int(s.keyEnd))
		first = min(first, s.keyEnd-sample.KeyIndex(keyCount))
		for i := range sample.KeyIndex(keyCount) {
			keys = append(keys, first+i)
		}
		return keys, isIdle
	}
	// A skewed distribution repeats keys. After maxRounds the batch stays shorter than keyCount.
	const maxRounds = 16
	first, isIdle := s.drawKey(random, elapsed, 1)
	keys = append(keys, first)
	for round := 0; round < maxRounds && len(keys) < keyCount; round++ {
		for len(keys) < keyCount {
			key, _ := s.drawKey(random, elapsed, 1)
			keys = append(keys, key)
		}
		slices.Sort(keys)
		keys = slices.Compact(keys)
	}
	return keys, isIdle
}

// drawKey returns the first of runLength consecutive keys.
func (s *keySampler) drawKey(random *rand.Rand, elapsed time.Duration, runLength int) (key sample.KeyIndex, isIdle bool) {
	position, isIdle := s.drawPosition(random, elapsed, runLength)
	return position.getKey(), isIdle
}

func (s *keySampler) drawPosition(random *rand.Rand, elapsed time.Duration, runLength int) (position keyPosition, isIdle bool) {
	popularity := &s.spec.Popularity
	var rank int
	switch popularity.Distribution {
	case DistributionZipf:
		rank = s.zipf.drawRank(random)
	case DistributionUniform:
		rank = random.IntN(s.rankCount)
	case DistributionSequential:
		// The generators of one run take turns.
		rank = int(s.nextRank.Add(int64(runLength))) - runLength
		rank = (rank*s.shard.Count + s.shard.Index*runLength) % s.rankCount
	}
	var shift uint64
	if popularity.MoveEvery > 0 {
		shift = rand.NewPCG(uint64(elapsed/popularity.MoveEvery), 0).Uint64() >> 32
	}
	set := s.sets[0]
	if rank >= set.keyCount {
		rank, set = rank-set.keyCount, s.sets[1]
	}
	return set.locateRank(rank, shift), set == s.space.idle
}

// operationMix is a weighted choice among the components of the read mix or the write mix.
type operationMix struct {
	samplers    []*keySampler
	totalWeight float64
}

func (m *operationMix) addComponent(spec *RequestSpec, space *keySpace, shard Shard) error {
	sampler, err := newKeySampler(spec, space, shard)
	m.samplers, m.totalWeight = append(m.samplers, sampler), m.totalWeight+spec.Weight
	return err
}

func (m *operationMix) drawComponent(random *rand.Rand) int {
	remainder := random.Float64() * m.totalWeight
	for i, sampler := range m.samplers {
		if remainder -= sampler.spec.Weight; remainder < 0 {
			return i
		}
	}
	return 0
}
