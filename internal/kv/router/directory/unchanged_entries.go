package directory

import (
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/rangecache"
)

// ReloadInterval is how often unchangedEntries is emptied.
const ReloadInterval = time.Second

// unchangedEntries holds the cache entries that a recent request to the directory did not change. Calls do not wait for
// another request about them, so a replica that lags costs the directory one page per ReloadInterval, not one per call.
// The zero value is empty. It is safe for concurrent use.
type unchangedEntries struct {
	mutex     sync.Mutex
	entries   map[meta.RangeVersion]bool
	expiresAt hlc.Instant
}

func getRangeVersion(entry *rangecache.Entry) meta.RangeVersion {
	return meta.RangeVersion{RangeID: entry.RangeID, Version: entry.DescriptorVersion}
}

func (u *unchangedEntries) addEntry(entry *rangecache.Entry, now hlc.Instant) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if now >= u.expiresAt {
		u.entries, u.expiresAt = map[meta.RangeVersion]bool{}, now.Add(ReloadInterval)
	}
	u.entries[getRangeVersion(entry)] = true
}

func (u *unchangedEntries) containsEntry(entry *rangecache.Entry, now hlc.Instant) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return now < u.expiresAt && u.entries[getRangeVersion(entry)]
}
