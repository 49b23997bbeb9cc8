package workload

import (
	"bytes"
	"cmp"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/tidemark-db/tidemark/internal/base/prefetch"
	"github.com/tidemark-db/tidemark/internal/tools/sample"
)

// maxNewKeyCount bounds the keys of ScopeNew.
const maxNewKeyCount = 1 << 26

// keySet is a union of index intervals, whose members are numbered consecutively from zero.
type keySet struct {
	intervals []keyInterval
	keyCount  int
	// stride is the distance between the numbers of consecutive ranks. It is coprime to keyCount.
	stride uint64
}

// keyInterval gives keyCount keys from firstKey the numbers from firstNumber.
type keyInterval struct {
	firstKey              sample.KeyIndex
	firstNumber, keyCount uint32
}

// compareToNumber returns zero if the interval contains number.
func (i keyInterval) compareToNumber(number uint32) int {
	if number-i.firstNumber < i.keyCount {
		return 0
	}
	return cmp.Compare(i.firstNumber, number)
}

func newKeySpan(firstKey, keyCount int) *keySet {
	set := &keySet{stride: 1}
	set.addInterval(sample.KeyIndex(firstKey), keyCount)
	return set
}

func (s *keySet) addInterval(firstKey sample.KeyIndex, keyCount int) {
	s.intervals = append(s.intervals, keyInterval{firstKey, uint32(s.keyCount), uint32(keyCount)})
	s.keyCount += keyCount
}

// scatterRanks sets a stride near keyCount divided by the golden ratio. Any number of leading
// ranks is then spread almost evenly over the set, so the hottest keys are in different ranges.
func (s *keySet) scatterRanks() {
	for s.stride = uint64(float64(s.keyCount)/math.Phi) + 1; ; s.stride++ {
		divisor, remainder := s.stride, uint64(s.keyCount)
		for remainder != 0 {
			divisor, remainder = remainder, divisor%remainder
		}
		if divisor == 1 {
			return
		}
	}
}

// keyPosition is a member of a keySet whose key has not been looked up yet.
type keyPosition struct {
	set    *keySet
	number uint32
	// estimatedIndex is the index of the member's interval if all intervals have the same size.
	estimatedIndex uint32
}

// locateRank maps the ranks [0, keyCount) one-to-one to the members. shift rotates that mapping.
// It prefetches what getKey reads, so a caller with many ranks locates them all first.
func (s *keySet) locateRank(rank int, shift uint64) keyPosition {
	number := (uint64(rank)*s.stride + shift) % uint64(s.keyCount)
	index := number * uint64(len(s.intervals)) / uint64(s.keyCount)
	prefetch.LoadObject(&s.intervals[index])
	return keyPosition{s, uint32(number), uint32(index)}
}

func (p keyPosition) getKey() sample.KeyIndex {
	intervals, index := p.set.intervals, int(p.estimatedIndex)
	if index -= intervals[index].compareToNumber(p.number); intervals[index].compareToNumber(p.number) != 0 {
		index, _ = slices.BinarySearchFunc(intervals, p.number, keyInterval.compareToNumber)
	}
	return intervals[index].firstKey + sample.KeyIndex(p.number-intervals[index].firstNumber)
}

// keySpace divides the keys into those of the written ranges and those of the idle ranges.
type keySpace struct {
	keyCount int
	// rangeStarts holds the first key of each range that has keys.
	rangeStarts            []sample.KeyIndex
	written, idle, newKeys *keySet
}

// newKeySpace chooses the written ranges at random, because every tenth range
// would coincide with the period of a round-robin placement.
func newKeySpace(spec Spec, keyCount int, rangeStartKeys [][]byte, seed uint64) *keySpace {
	space := &keySpace{
		keyCount: keyCount, rangeStarts: findRangeStarts(spec.Keys, keyCount, rangeStartKeys), written: &keySet{}, idle: &keySet{},
		newKeys: newKeySpan(keyCount, min(spec.Keys.GetCapacity()-keyCount, maxNewKeyCount)),
	}
	rangeCount := len(space.rangeStarts)
	writtenCount := max(int(math.Round(spec.WrittenRangeFraction*float64(rangeCount))), 1)
	rangeEnds := append(slices.Clone(space.rangeStarts[1:]), sample.KeyIndex(keyCount))
	for i, position := range rand.New(rand.NewPCG(seed, 0)).Perm(rangeCount) {
		set := space.idle
		if position < writtenCount {
			set = space.written
		}
		set.addInterval(space.rangeStarts[i], int(rangeEnds[i]-space.rangeStarts[i]))
	}
	space.written.scatterRanks()
	space.idle.scatterRanks()
	return space
}

// findRangeStarts returns the first key of each range that has one of keyCount keys, in ascending order.
func findRangeStarts(shape sample.KeyShape, keyCount int, rangeStartKeys [][]byte) []sample.KeyIndex {
	starts := []sample.KeyIndex{0}
	var key []byte
	for _, startKey := range rangeStartKeys {
		first := sort.Search(keyCount, func(i int) bool {
			key = shape.AppendKey(key[:0], sample.KeyIndex(i))
			return bytes.Compare(key, startKey) >= 0
		})
		starts = append(starts, sample.KeyIndex(first%keyCount))
	}
	slices.Sort(starts)
	return slices.Compact(starts)
}

// findRangeIndex returns the index in rangeStarts of the range that holds key.
func (s *keySpace) findRangeIndex(key sample.KeyIndex) int {
	index, isFound := slices.BinarySearch(s.rangeStarts, key)
	if isFound {
		return index
	}
	return index - 1
}

// keyBitmap is a set of keys that is safe for concurrent use.
type keyBitmap []atomic.Uint64

func newKeyBitmap(keyCount int) keyBitmap { return make(keyBitmap, (keyCount+63)/64) }

func (b keyBitmap) addKey(key sample.KeyIndex) { b[key/64].Or(1 << (key % 64)) }

// iterateKeys yields the members in ascending order.
func (b keyBitmap) iterateKeys(yield func(sample.KeyIndex) bool) {
	for i := range b {
		for word := b[i].Load(); word != 0; word &= word - 1 {
			if !yield(sample.KeyIndex(i*64 + bits.TrailingZeros64(word))) {
				return
			}
		}
	}
}
