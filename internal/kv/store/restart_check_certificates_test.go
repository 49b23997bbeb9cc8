package store

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/peerhealth"
	"github.com/tidemark-db/tidemark/internal/kv/peers"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/kv/restartcheck"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestOnlyAReplicaWithoutACheckCertifies(t *testing.T) {
	s := openEmptyStore(t)
	r := s.lifecycle.addReplica(1, &replica.Machine{State: replica.NewState(meta.RangeInfo{Descriptor: &meta.Descriptor{
		RangeID: 1, Version: 1, Replicas: []meta.Replica{{NodeID: 1, ID: 1}, {NodeID: 2, ID: 2}},
	}})})
	s.views.publishView(r)
	s.certifier.held.AddCertificate(restartcheck.Subject{NodeID: 2, Epoch: 5}, 1, restartcheck.Certificate{Issuer: 3})
	countCertificates := func(to meta.ReplicaID, startEpoch meta.Epoch) int {
		status := s.checks.buildVerifierStatus(r, 2, &envelope{rangeID: 1, to: to, verifier: &restartCheckMessage{startEpoch: startEpoch}})
		if status.Phase != restartcheck.PhaseEnded {
			return -1
		}
		return len(status.Certificates)
	}
	actual := [4]int{countCertificates(1, 5), countCertificates(1, 6), countCertificates(4, 5)}
	r.check = &restartCheck{hasPassed: true}
	if actual[3] = countCertificates(1, 5); actual != [4]int{1, 0, -1, -1} {
		t.Errorf("the certificate counts for the subject, a later process, another replica and during a check are %v, expected [1 0 -1 -1]", actual)
	}
}

// openCertifyingStore has rangeCount ranges on nodes 1 to 3. It returns a sweep for node 2, and node 3 is live.
func openCertifyingStore(t testing.TB, rangeCount int) (*Store, *certificateSweep) {
	t.Helper()
	s := openEmptyStore(t)
	s.deps.Cluster, s.deps.Versions, s.health.verifiedAt = &absentNodeCluster{absentID: 2}, newLatestVersions(), 1
	for index := range rangeCount {
		s.views.publishView(s.lifecycle.addReplica(1, &replica.Machine{State: replica.NewState(meta.RangeInfo{Descriptor: &meta.Descriptor{
			RangeID: meta.RangeID(index + 1), Version: 1, Replicas: []meta.Replica{{NodeID: 1, ID: 1}, {NodeID: 2, ID: 2}, {NodeID: 3, ID: 3}},
			Span: meta.Span{Start: fmt.Appendf(nil, "%09d", index), End: fmt.Appendf(nil, "%09d", index+1)},
		}})}))
	}
	holder := s.peers.GetOrCreate(3)
	holder.StartEpoch = 1
	holder.SetState(peerhealth.StateLive, s.now)
	return s, &certificateSweep{subject: restartcheck.Subject{NodeID: 2, Epoch: 2}, receipts: map[certificateHolder]meta.Epoch{}}
}

func TestNoCertificateIsIssuedWhileTheLogMayLackSomething(t *testing.T) {
	appendEntry := func(r *localReplica, entry raftpb.Entry) {
		entry.Index, entry.Term = uint64(r.group.GetLastIndex()+1), 3
		testkit.RequireNoError(t, r.group.Append(raftpb.HardState{Term: 3}, []raftpb.Entry{entry}))
	}
	for name, test := range map[string]struct {
		prepareReplica func(s *Store, r *localReplica)
		isIssued       bool
	}{
		"an unapplied entry": {func(_ *Store, r *localReplica) { appendEntry(r, raftpb.Entry{}) }, true},
		"a restart check":    {func(_ *Store, r *localReplica) { r.check = &restartCheck{hasPassed: true} }, false},
		"an unapplied replica change": {func(_ *Store, r *localReplica) {
			command := replica.Command{Kind: replica.CommandChangeReplicas, Descriptor: r.state.Descriptor}
			data, err := (&raftpb.ConfChangeV2{Context: command.AppendTo(nil)}).Marshal()
			testkit.RequireNoError(t, err)
			appendEntry(r, raftpb.Entry{Type: raftpb.EntryConfChangeV2, Data: data})
		}, false},
		"an append of the subject that the log does not show yet": {func(s *Store, r *localReplica) {
			last := r.group.GetLastPosition()
			s.dispatcher.handleRaftMessage(r, meta.Replica{NodeID: 2, ID: 2}, &envelope{kind: envelopeRaft, message: raftpb.Message{
				Type: raftpb.MsgApp, From: 2, To: 1, Term: 3, LogTerm: uint64(last.Term), Index: uint64(last.Index),
				Entries: []raftpb.Entry{{Term: 3, Index: uint64(last.Index + 1)}},
			}})
		}, false},
	} {
		s, sweep := openCertifyingStore(t, 1)
		r := s.replicas.GetReplica(1)
		test.prepareReplica(s, r)
		if s.certifier.issueCertificates(sweep, r); sweep.hasSent != test.isIssued {
			t.Errorf("with %s, hasSent is %t, expected %t", name, sweep.hasSent, test.isIssued)
		}
	}
}

type discardingNetwork struct{}

func (discardingNetwork) Send(meta.NodeID, meta.Channel, []byte) {}

// BenchmarkCertificateSweep measures one interval's step among 250,000 ranges that are shared with the subject.
func BenchmarkCertificateSweep(b *testing.B) {
	const rangeCount = 250_000
	s, sweep := openCertifyingStore(b, rangeCount)
	s.outboxes.Network = discardingNetwork{}
	runSteps := func(b *testing.B) {
		var longest time.Duration
		for b.Loop() {
			startedAt := time.Now()
			sweep.nextAt = 0
			s.certifier.advanceSweep(sweep, s.peers.GetPeer(2))
			s.outboxes.FlushMessages(s.now, true)
			longest = max(longest, time.Since(startedAt))
		}
		b.ReportMetric(float64(longest.Microseconds()), "longest-µs")
	}
	b.Run("sending", runSteps)
	for index := range rangeCount {
		sweep.receipts[certificateHolder{meta.RangeID(index + 1), 3}] = 1
	}
	b.Run("reviewing", runSteps)
}

// A process that named its next epoch during the exclusion could get a delayed append past a certificate.
func TestReadmissionIsReportedOnlyAfterTheExclusion(t *testing.T) {
	s, _ := openCertifyingStore(t, 1)
	s.exclusions.ExcludeAllAbsent(1, s.deps.Cluster.GetNode)
	subject := s.peers.GetOrCreate(2)
	isReported := func() bool {
		s.certifier.reportReadmission(subject)
		return len(*s.outboxes.ReserveItem(subject, peers.UrgencyDeferred, 0)) > len(*s.outboxes.ReserveItem(s.peers.GetPeer(3), peers.UrgencyDeferred, 0))
	}
	if isReported() {
		t.Error("an excluded node is told that its epoch has started")
	}
	if s.exclusions.Readmit(2, meta.NodeRecord{ID: 2, Epoch: 2, IsLive: true}); !isReported() {
		t.Error("a readmitted node is not told that its epoch has started")
	}
}
