package store

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/hlc"
	"github.com/tidemark-db/tidemark/internal/meta"
	"github.com/tidemark-db/tidemark/internal/raftlog/memlog"
	"github.com/tidemark-db/tidemark/internal/replica"
	"github.com/tidemark-db/tidemark/internal/testkit"
)

// A snapshot from a restarted leader leaves such data, for which the log has no entry.
func TestRebuildRemovesDataAboveTheClosedTimestamp(t *testing.T) {
	s := openFollowerStore(t)
	log, batch := s.deps.Log.(*memlog.Log), &s.pipeline.batch
	log.OnSync = func() { log.CompleteSync() }
	keptKey, droppedKey := []byte("a"), []byte("x")
	for _, timestamp := range []hlc.Timestamp{10, 20, 30, 40} {
		batch.Put(keptKey, []byte("value"), timestamp)
		batch.Put(droppedKey, []byte("value"), timestamp)
		batch.WriteRequest(replica.RequestKey{Key: keptKey, Digest: meta.RequestDigest{byte(timestamp)}}, replica.RequestRecord{RecordedAt: timestamp})
	}
	s.commitBatch()
	testkit.RequireNoError(t, s.Rebuild(&Rebuild{Ranges: []RebuiltRange{{Info: s.replicas.getReplica(1).state.GetInfo(), Closed: 20}}}))

	for key, expected := range map[string]hlc.Timestamp{string(keptKey): 20, string(droppedKey): 0} {
		if actual, err := s.data.GetVersionTimestamp([]byte(key), hlc.MaxTimestamp); err != nil || actual != expected {
			t.Errorf("key %s has version %d (error %v), expected %d", key, actual, err, expected)
		}
	}
	for timestamp, expected := range map[byte]bool{20: true, 30: false} {
		if _, isFound, err := batch.FindRequest(replica.RequestKey{Key: keptKey, Digest: meta.RequestDigest{timestamp}}); err != nil || isFound != expected {
			t.Errorf("the request record at %d exists: %t (error %v), expected %t", timestamp, isFound, err, expected)
		}
	}
}
