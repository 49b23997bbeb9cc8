package node

import (
	"sync/atomic"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/nodelog"
)

// intakeLog bounds the Raft messages that the store takes in between two syncs of its log, until clusterversion.PeerCredits
// is active. A follower whose disk is slower than the others' would otherwise hold all that they commit meanwhile, and then apply it in one batch.
type intakeLog struct {
	nodelog.Log
	limitBytes    atomic.Int64
	receivedBytes atomic.Int64
}

// Sync implements nodelog.Log.
func (l *intakeLog) Sync(done func(meta.DiskCounter, error)) {
	l.Log.Sync(func(counter meta.DiskCounter, err error) {
		l.receivedBytes.Store(0)
		done(counter, err)
	})
}

// admitMessage counts a message, and reports whether the earlier ones have left capacity. It is safe for concurrent use.
func (l *intakeLog) admitMessage(sizeBytes int64) bool {
	return l.receivedBytes.Add(sizeBytes)-sizeBytes < l.limitBytes.Load()
}
