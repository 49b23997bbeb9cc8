package rowcache

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/storage/history"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

const keyBytes, valueBytes = len("shipment/0000000000"), 256

func appendKey(buffer []byte, index int) []byte {
	const firstNumber = 1_000_000_000
	return strconv.AppendInt(append(buffer, "shipment/"...), int64(firstNumber+index), 10)
}

// drawZipfKey returns one of the first keyCount keys, with Zipf 0.99 popularity and the popular ones scattered.
func drawZipfKey(random *rand.Rand, keyCount int) int {
	return int(math.Pow((math.Pow(float64(keyCount), 0.01)-1)*random.Float64()+1, 100)) * 2_654_435_761 % keyCount
}

// testCache writes values that start with their timestamp.
type testCache struct {
	*Cache
	now    hlc.Timestamp
	tasks  []func()
	writes []Write
	buffer []byte
}

func newTestCache(tb testing.TB, maxBytes int64) *testCache {
	tb.Helper()
	c := &testCache{now: hlc.Timestamp(time.Hour)}
	var err error
	c.Cache, err = New(maxBytes, func(task func()) { c.tasks = append(c.tasks, task) })
	testkit.RequireNoError(tb, err)
	return c
}

// writeKeys commits one version of each key, interval apart.
func (c *testCache) writeKeys(interval time.Duration, indexes ...int) {
	c.writes, c.buffer = c.writes[:0], c.buffer[:0]
	for _, index := range indexes {
		c.now = c.now.Add(interval)
		c.buffer = append(binary.BigEndian.AppendUint64(appendKey(c.buffer, index), uint64(c.now)), make([]byte, valueBytes-8)...)
		row := c.buffer[len(c.buffer)-keyBytes-valueBytes:]
		c.writes = append(c.writes, Write{Key: row[:keyBytes], Version: history.Version{Timestamp: c.now, Value: row[keyBytes:]}})
	}
	c.ApplyCommit(c.writes, nil)
}

func (c *testCache) runTasks() {
	for ; len(c.tasks) > 0; c.tasks = c.tasks[1:] {
		c.tasks[0]()
	}
}

// loadKeys writes the first keyCount keys, an hour before the next write.
func (c *testCache) loadKeys(keyCount int) {
	for index := range keyCount {
		c.writeKeys(1, index)
		c.runTasks()
	}
	c.now = c.now.Add(time.Hour)
}

// findTimestamp returns that of the visible version, or zero if it is not cached.
func (c *testCache) findTimestamp(t *testing.T, index int, at hlc.Timestamp) hlc.Timestamp {
	t.Helper()
	reader, lookups := c.OpenReader(), []Lookup{{Key: appendKey(nil, index), At: at}}
	defer reader.Close()
	if reader.FindVersions(lookups); !lookups[0].IsCached {
		return 0
	}
	value, timestamp, _ := lookups[0].GetRow()
	if stored := hlc.Timestamp(binary.BigEndian.Uint64(value)); stored != timestamp {
		t.Fatalf("key %d has the value of timestamp %d at timestamp %d", index, stored, timestamp)
	}
	return timestamp
}

func TestTableExpandsInATaskAndKeepsItsRows(t *testing.T) {
	const keyCount = 140_000
	c := newTestCache(t, 256<<20)
	for index := range keyCount {
		c.writeKeys(1, index)
	}
	if bucketCount := c.table.usedBucketCount.Load(); bucketCount != uint64(initialTableBytes/bucketBytes) || len(c.tasks) != 1 {
		t.Fatalf("the table has %d buckets and %d tasks, expected its initial size and one task", bucketCount, len(c.tasks))
	}
	rowCount := c.GetStats().RowCount
	c.runTasks()
	if int(c.table.usedBucketCount.Load()) != len(c.table.buckets) || c.GetStats().RowCount != rowCount {
		t.Fatalf("the table has %d buckets and %d rows, expected all %d and %d", c.table.usedBucketCount.Load(), c.GetStats().RowCount, len(c.table.buckets), rowCount)
	}
	testkit.RequireNoError(t, c.CheckInvariants())
}

// A tenth of the keys are overwritten until the cache's memory has been reused twice, as the others stay unread.
func TestNearlyFullCacheKeepsItsRowsAndTheirRecentVersions(t *testing.T) {
	const maxBytes, interval, readAge = 30 << 20, 4 * time.Millisecond, time.Second
	const keyCount = maxBytes * 10 / 13 / (keyBytes + valueBytes)
	c, random := newTestCache(t, maxBytes), rand.New(rand.NewPCG(1, 1))
	c.loadKeys(keyCount)
	var recentKeys []int
	missCount := 0
	for range 2 * keyCount {
		recentKeys = append(recentKeys, random.IntN(keyCount/10))
		c.writeKeys(interval, recentKeys[len(recentKeys)-1])
		if past := len(recentKeys) - int(readAge/interval); past > 0 && c.findTimestamp(t, recentKeys[past], c.now.Add(-readAge)) == 0 {
			missCount++
		}
	}
	if rowCount := c.GetStats().RowCount; rowCount < keyCount*998/1000 || missCount > keyCount/100 {
		t.Errorf("the cache holds %d of %d rows, and %d reads of the past missed", rowCount, keyCount, missCount)
	}
	testkit.RequireNoError(t, c.CheckInvariants())
}

func TestDirectoriesFindEveryVersionOfUnevenWrites(t *testing.T) {
	c, random := newTestCache(t, 64<<20), rand.New(rand.NewPCG(1, 1))
	var timestamps []hlc.Timestamp
	for range 10_000 {
		c.writeKeys(time.Duration(2+random.Int64N(1<<random.IntN(24))), 0)
		timestamps = append(timestamps, c.now)
	}
	for _, expected := range timestamps {
		if at := expected + hlc.Timestamp(random.IntN(2)); c.findTimestamp(t, 0, at) != expected {
			t.Fatalf("the version at %d has timestamp %d, expected %d", at, c.findTimestamp(t, 0, at), expected)
		}
	}
}

func TestLowerLimitReleasesMemoryAndKeepsRowsThatAreRead(t *testing.T) {
	const maxBytes, keyCount, hotKeyCount = 16 << 20, 40_000, 1000
	c := newTestCache(t, maxBytes)
	c.loadKeys(keyCount)
	countHits := func() (hitCount int) {
		for index := range hotKeyCount {
			if c.findTimestamp(t, index, c.now) != 0 {
				hitCount++
			}
		}
		return hitCount
	}
	countHits()
	c.SetLimit(maxBytes / 2)
	if residentBytes := c.GetStats().ResidentBytes; residentBytes > maxBytes/2 || countHits() != hotKeyCount {
		t.Errorf("%d bytes are resident and %d keys cached, expected at most %d and %d", residentBytes, countHits(), maxBytes/2, hotKeyCount)
	}
	if c.SetLimit(maxBytes); !c.HasCapacity() {
		t.Error("the cache has no capacity after its limit was raised")
	}
	testkit.RequireNoError(t, c.CheckInvariants())
}

// At this load, one bucket in a thousand overflows.
func TestFullBucketsLoseNoRow(t *testing.T) {
	c := newTestCache(t, 16<<20)
	keyCount := len(c.table.buckets) * slotsPerBucket * 7 / 16
	c.loadKeys(keyCount)
	for index := range keyCount {
		if c.findTimestamp(t, index, c.now) == 0 {
			t.Fatalf("key %d of %d is not cached", index, keyCount)
		}
	}
	testkit.RequireNoError(t, c.CheckInvariants())
}

// Hot keys need their superseded versions, while the cleaner compacts many old segments with little garbage.
func TestNearlyFullCacheKeepsRecentVersionsOfHotKeys(t *testing.T) {
	const maxBytes, interval, readAge = 30 << 20, 2 * time.Millisecond, 3 * time.Second
	const keyCount = maxBytes * 100 / 128 / (keyBytes + valueBytes)
	c, random := newTestCache(t, maxBytes), rand.New(rand.NewPCG(1, 1))
	c.loadKeys(keyCount)
	missCount := 0
	for range keyCount {
		c.writeKeys(interval, drawZipfKey(random, keyCount/10))
		if c.findTimestamp(t, drawZipfKey(random, keyCount/10), c.now.Add(-readAge)) == 0 {
			missCount++
		}
	}
	if missCount > keyCount/300 {
		t.Errorf("%d of %d reads missed, expected at most %d", missCount, keyCount, keyCount/300)
	}
}

func TestCacheKeepsOverwrittenVersionsOnlyForAShortRetention(t *testing.T) {
	const keyCount, interval, retention, duration = 1000, 100 * time.Microsecond, 2 * time.Second, 30 * time.Second
	c := newTestCache(t, 128<<20)
	c.SetRetention(retention)
	c.loadKeys(keyCount)
	for index := range int(duration / interval) {
		c.writeKeys(interval, index%keyCount)
		if oldest := c.now.Add(-retention); index%101 == 0 && c.findTimestamp(t, index%keyCount, oldest) == 0 && index > int(2*retention/interval) {
			t.Fatalf("after %d writes, the cache lacks the version at the start of the retention", index)
		}
	}
	const writtenBytes = int64(duration/interval) * int64(keyBytes+valueBytes)
	if residentBytes := c.GetStats().ResidentBytes; residentBytes > writtenBytes/2 {
		t.Errorf("the cache takes %d bytes after %d were written, expected at most half", residentBytes, writtenBytes)
	}
}

// The caller may copy the writes meanwhile on another thread, when it appends to their slice.
func TestApplyCommitDoesNotModifyItsWrites(t *testing.T) {
	cache := newTestCache(t, 1<<20)
	writes := []Write{{Key: []byte("key"), Version: history.Version{Timestamp: 1, Value: []byte("value")}}}
	expected := slices.Clone(writes)
	if cache.ApplyCommit(writes, nil); !reflect.DeepEqual(writes, expected) {
		t.Errorf("the writes are %+v after ApplyCommit, expected %+v", writes, expected)
	}
}
