package rowcache

import (
	"math/rand/v2"
	"testing"

	"github.com/tidemark-db/tidemark/internal/storage/history"
)

// readKey fills the row of a key that is not cached, and reports whether it was.
func (c *testCache) readKey(index int, isPopular bool) (isCached bool) {
	reader, lookups := c.OpenReader(), []Lookup{{Key: appendKey(nil, index), At: c.now}}
	reader.FindVersions(lookups)
	if reader.Close(); lookups[0].IsCached {
		return true
	}
	rows := c.AcquireRows(c.now)
	defer rows.Release()
	rows.IsPopular = isPopular
	rows.AddKey(lookups[0].Key)
	rows.AddVersion(history.Version{Timestamp: 1, Value: make([]byte, valueBytes)})
	c.TryFillRows(rows)
	c.runTasks()
	return false
}

func TestAdmissionLowersTheMissesOfASkewedLoad(t *testing.T) {
	const keyCount, readCount = 100_000, 150_000
	countMisses := func(skipsAdmission bool) (missCount int) {
		c, random := newTestCache(t, 2<<20), rand.New(rand.NewPCG(1, 1))
		for count := range 2 * readCount {
			if !c.readKey(drawZipfKey(random, keyCount), skipsAdmission) && count >= readCount {
				missCount++
			}
		}
		return missCount
	}
	if with, without := countMisses(false), countMisses(true); with*100 > without*93 {
		t.Errorf("%d reads miss with admission and %d without, expected 7%% fewer", with, without)
	}
}

func TestFullCacheTakesANewWorkingSetThatIsReadInACycle(t *testing.T) {
	const firstIndex, maxCycleCount = 1_000_000, 60
	c := newTestCache(t, 2<<20)
	for index := 0; c.HasCapacity() || c.admission.missCount < c.GetStats().RowCount; index++ {
		c.readKey(index, false)
	}
	cycleLength, hitCount := c.GetStats().RowCount*2/3, 0
	for range maxCycleCount {
		hitCount = 0
		for index := range cycleLength {
			if c.readKey(firstIndex+index, false) {
				hitCount++
			}
		}
	}
	if hitCount < cycleLength*99/100 {
		t.Errorf("%d of %d keys are cached after %d cycles, expected 99%%", hitCount, cycleLength, maxCycleCount)
	}
}

func TestFullCacheTakesAWriteOnlyAfterAMiss(t *testing.T) {
	const firstIndex, keyCount = 1_000_000, 100
	c := newTestCache(t, 2<<20)
	for index := 0; c.HasCapacity() || c.admission.missCount < 2*c.GetStats().RowCount; index++ {
		c.readKey(index, false)
	}
	var cachedCounts [2]int
	for index := firstIndex; index < firstIndex+2*keyCount; index++ {
		if index%2 == 1 {
			c.readKey(index, false)
		}
		if c.writeKeys(1, index); c.findTimestamp(t, index, c.now) == c.now {
			cachedCounts[index%2]++
		}
	}
	if expected := [2]int{0, keyCount}; cachedCounts != expected {
		t.Errorf("%v keys are cached without and with an earlier miss, expected %v", cachedCounts, expected)
	}
}
