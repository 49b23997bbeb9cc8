package rowcache

import (
	"fmt"

	"github.com/tidemark-db/tidemark/internal/storage/rowcache/arena"
)

// CheckInvariants compares the counters and indexes with all records. It is for tests, and needs no fill to be in progress.
func (c *Cache) CheckInvariants() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var rowCount, runCount, liveBytes int
	for _, s := range c.segments.all {
		start, earlierBytes := c.memory.GetStart(s.index), liveBytes
		for address := start; address < start+arena.Address(s.usedBytes); address += arena.Address(getRecord(c.memory, address).getSize()) {
			r := getRecord(c.memory, address)
			if !r.isLive() {
				continue
			}
			if liveBytes += r.getSize(); r.getKind() == kindRun {
				runCount++
			} else if rowCount++; c.table.findNewest(hashKey(r.getKey()), r.getKey()) != r {
				return fmt.Errorf("the hash table lacks the live version of key %q", r.getKey())
			} else if c.vacancies.containsKey(r.getKey()) {
				return fmt.Errorf("key %q has a row in a vacant span", r.getKey())
			}
		}
		if liveBytes-earlierBytes != s.liveBytes {
			return fmt.Errorf("segment %d counts %d live bytes, expected %d", s.index, s.liveBytes, liveBytes-earlierBytes)
		}
	}
	actual := [...]int{c.segments.rowCount, c.runs.current.Len(), c.segments.liveBytes, len(c.runFills)}
	if expected := [...]int{rowCount, runCount, liveBytes, 0}; actual != expected {
		return fmt.Errorf("the counts of rows, runs, live bytes and fills are %v, expected %v", actual, expected)
	}
	return nil
}
