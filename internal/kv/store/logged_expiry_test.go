package store

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// A follower's log counts toward the majority of an acknowledged row, and the follower may be paused before it learns of the commit.
func TestReportedExpiryCoversAnUnappliedRow(t *testing.T) {
	const timestamp, ttl = hlc.Timestamp(1000), time.Hour
	s := openFollowerStore(t)
	r := s.replicas.GetReplica(1)
	command := replica.Command{Kind: replica.CommandWrite, Writes: []replica.StampedWrite{{Write: meta.Write{Key: []byte("a"), TTL: ttl}, Timestamp: timestamp}}}
	s.pipeline.ready.HardState = raftpb.HardState{Term: 2, Commit: uint64(replica.InitialIndex)}
	s.pipeline.ready.Entries = []raftpb.Entry{{Index: uint64(replica.InitialIndex) + 1, Term: 2, Data: command.AppendTo(nil)}}
	s.pipeline.persistReady(r, &s.pipeline.ready, nil)
	if reported := s.getReportedExpiry(); reported != 0 {
		t.Errorf("before the first sample, the reported expiry is %d, expected 0", reported)
	}
	clock := s.deps.Time
	now := clock.ReadMonotonic()
	clock.Synchronize(hlc.Sample{Reading: hlc.Reading{Time: timestamp, StepID: 1}, SentAt: now}, now)
	if reported, expected := s.getReportedExpiry(), timestamp.Add(ttl); reported != expected {
		t.Errorf("the reported expiry is %d, expected %d", reported, expected)
	}
}

// logRefusedPut returns a synchronized follower that has logged, but not applied, a put with a TTL whose condition fails.
func logRefusedPut(t *testing.T) (*Store, *localReplica) {
	t.Helper()
	s := openFollowerStore(t)
	r, now := s.replicas.GetReplica(1), s.deps.Time.ReadMonotonic()
	s.deps.Time.Synchronize(hlc.Sample{Reading: hlc.Reading{Time: 1000, StepID: 1}, SentAt: now}, now)
	write := meta.Write{Key: []byte("a"), TTL: time.Hour, HasCondition: true, IfTimestamp: 1}
	command := replica.Command{Kind: replica.CommandWrite, Writes: []replica.StampedWrite{{Write: write, Timestamp: 1000}}}
	s.pipeline.ready.HardState = raftpb.HardState{Term: 2, Commit: uint64(replica.InitialIndex)}
	s.pipeline.ready.Entries = []raftpb.Entry{{Index: uint64(replica.InitialIndex) + 1, Term: 2, Data: command.AppendTo(nil)}}
	s.pipeline.persistReady(r, &s.pipeline.ready, nil)
	return s, r
}

func TestReportedExpiryOmitsARefusedPut(t *testing.T) {
	s, r := logRefusedPut(t)
	s.pipeline.applier.applyEntries(r, replica.InitialIndex+1, &s.storage.batch, 1)
	s.storage.commitBatch()
	if reported := s.getReportedExpiry(); reported != 0 || r.state.AppliedIndex != replica.InitialIndex+1 {
		t.Errorf("the reported expiry is %d at applied index %d, expected 0 after the put", reported, r.state.AppliedIndex)
	}
}

func TestKnownIssueRefusedPutInFlightProlongsStepHolds(t *testing.T) {
	s, _ := logRefusedPut(t)
	var violation error
	if reported := s.getReportedExpiry(); reported != 0 {
		violation = fmt.Errorf("the reported expiry is %d, expected 0", reported)
	}
	testkit.RequireKnownIssue(t, violation)
}
