package store

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

// Each write expires before the next, but a follower that catches up has no closed timestamp for the halves yet.
// So it keeps the records of every split that a current replica's logs still have.
func TestLogsKeepOnlyTheSplitsWhoseRetryRecordsFitInACatchUp(t *testing.T) {
	const splitCount, firstRightID = 200, 10
	s := openFollowerStore(t)
	s.deps.Cluster, s.config.CopiedRecordBytes = &lookupRecorder{}, 1000
	r := s.replicas.GetReplica(1)
	for i := range splitCount {
		timestamp, rightID := hlc.Timestamp(10*i+1), meta.RangeID(firstRightID+i)
		write := meta.Write{Key: fmt.Appendf(nil, "a%03d", i), Nonce: meta.Nonce(i + 1), Expiration: timestamp + 5}
		commitCommand(t, s, r, replica.Command{Kind: replica.CommandWrite, Writes: []replica.StampedWrite{{Write: write, Timestamp: timestamp}}})
		split := replica.Split{Key: fmt.Appendf(nil, "a%03d", i+1), RightID: rightID, Timestamp: timestamp + 1}
		commitCommand(t, s, r, replica.Command{Kind: replica.CommandSplit, Split: split})
		r = s.replicas.GetReplica(rightID)
		s.retention.runMaintenance()
		s.compactor.limitRetainedLog()
	}
	var sizeBytes int64
	s.replicas.visitAll(func(r *localReplica) {
		if r.group.Log.GetCompactedIndex() < r.state.AppliedIndex {
			sizeBytes += int64(r.machine.Retries.GetSizeBytes())
		}
	})
	if limitBytes := s.config.CopiedRecordBytes; sizeBytes > limitBytes || sizeBytes < limitBytes/2 {
		t.Errorf("the splits in the logs copy %d bytes, expected at most and nearly CopiedRecordBytes %d", sizeBytes, limitBytes)
	}
}
