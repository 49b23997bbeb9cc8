package router

import (
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/rangecache"
)

// reloadInterval is how often unchangedEntries is emptied.
const reloadInterval = time.Second

// unchangedEntries holds the cache entries that a recent request to the directory did not change. Calls do not wait for
// another request about them, so a replica that lags costs the directory one page per reloadInterval, not one per call.
// The zero value is empty. It is safe for concurrent use.
type unchangedEntries struct {
	mutex     sync.Mutex
	entries   map[meta.RangeGeneration]bool
	expiresAt hlc.Instant
}

func getRangeGeneration(entry *rangecache.Entry) meta.RangeGeneration {
	return meta.RangeGeneration{RangeID: entry.RangeID, Generation: entry.Generation}
}

func (u *unchangedEntries) addEntry(entry *rangecache.Entry, now hlc.Instant) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if now >= u.expiresAt {
		u.entries, u.expiresAt = map[meta.RangeGeneration]bool{}, now.Add(reloadInterval)
	}
	u.entries[getRangeGeneration(entry)] = true
}

func (u *unchangedEntries) containsEntry(entry *rangecache.Entry, now hlc.Instant) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return now < u.expiresAt && u.entries[getRangeGeneration(entry)]
}
