package store

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// Each write expires before the next, but a follower that catches up has no closed timestamp for the halves yet.
func TestKnownIssueCatchUpKeepsTheRetryRecordsOfEverySplit(t *testing.T) {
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
	}
	var violation error
	if sizeBytes := s.retention.measureCopiedRecords(); sizeBytes > 2*s.config.CopiedRecordBytes {
		violation = fmt.Errorf("the copied records take %d bytes, and CopiedRecordBytes is %d", sizeBytes, s.config.CopiedRecordBytes)
	}
	testkit.RequireKnownIssue(t, violation)
}
