package store

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/flowcontrol"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// roundTester writes numbers to ranges 1 and 4, which node 1 leads.
type roundTester struct {
	*virtualCluster
	results map[int]meta.WriteResult
	buffer  []byte
}

func newRoundTester(t *testing.T) *roundTester {
	t.Helper()
	return &roundTester{virtualCluster: startVirtualCluster(t, 4, clusterversion.Latest, func(*Config) {}), results: map[int]meta.WriteResult{}}
}

// startWrite reuses the memory of its call, as a connection does.
func (rt *roundTester) startWrite(rangeIndex, keyIndex, value int, previousCommit hlc.Timestamp) {
	key := formatVirtualKey(rangeIndex, keyIndex)
	rt.buffer = strconv.AppendInt(append(rt.buffer[:0], key...), int64(value), 10)
	rt.nodes[0].store.StartWrites([]meta.WriteCall{{
		RangeID:  meta.RangeID(rangeIndex + 1),
		Write:    meta.Write{Key: rt.buffer[:len(key)], Value: rt.buffer[len(key):], PreviousCommit: previousCommit},
		Callback: meta.NewWriteCallback(func(result meta.WriteResult) { rt.results[value] = result }),
	}})
	clear(rt.buffer)
}

func (rt *roundTester) expectCommitted(rangeIndex, keyIndex, value int) {
	rt.tb.Helper()
	rt.runUntil("the answer", func() bool { return rt.results[value].Callback.Receiver != nil })
	var stored replica.Counter
	result := rt.results[value]
	testkit.RequireNoError(rt.tb, rt.nodes[0].store.GetData().Get([][]byte{formatVirtualKey(rangeIndex, keyIndex)}, result.Timestamp, &stored))
	if result.Err != nil || stored.Value != int64(value) || stored.Timestamp != result.Timestamp {
		rt.tb.Errorf("the write of %d has the result %+v and the row %+v", value, result, stored)
	}
}

func TestWritesDuringASyncShareOneEntryPerRangeInTheirOrder(t *testing.T) {
	const writeCount = 10
	rt := newRoundTester(t)
	leader := rt.nodes[0].store.replicas.GetReplica(4)
	formerIndex := leader.group.GetLastIndex()
	rt.nodes[0].isSyncStalled = true
	rt.startWrite(0, 1, -1, 0)
	for value := range writeCount {
		rt.runStep()
		rt.startWrite(value%2*3, 0, value, 0)
	}
	rt.nodes[0].isSyncStalled = false
	for value := range writeCount {
		if rt.expectCommitted(value%2*3, 0, value); value >= 2 && rt.results[value].Timestamp <= rt.results[value-2].Timestamp {
			t.Errorf("write %d commits before write %d of its range", value, value-2)
		}
	}
	if entryCount := leader.group.GetLastIndex() - formerIndex; entryCount != 1 {
		t.Errorf("the writes of one range take %d entries, expected 1", entryCount)
	}
}

func TestWaitingWritesOutliveTheirRound(t *testing.T) {
	const writeCount = 4
	rt := newRoundTester(t)
	rt.nodes[0].isSyncStalled = true
	for value := range writeCount {
		rt.startWrite(0, value, value, 0)
		rt.runFor(2 * maxRoundDelay)
	}
	if waiting := rt.nodes[0].store.replicas.GetReplica(1).waiting; waiting == nil || len(waiting.writes) != writeCount-1 {
		t.Fatalf("the waiting requests are %+v, expected %d writes", waiting, writeCount-1)
	}
	rt.nodes[0].isSyncStalled = false
	for value := range writeCount {
		rt.expectCommitted(0, value, value)
	}
}

func TestBacklogIsProposedDuringASync(t *testing.T) {
	rt := newRoundTester(t)
	s := rt.nodes[0].store
	s.config.MaxWritesPerPass = 2
	leader := s.replicas.GetReplica(1)
	formerIndex := leader.group.GetLastIndex()
	rt.nodes[0].isSyncStalled = true
	for value := range 3 {
		rt.startWrite(0, value, value, 0)
		if value != 1 {
			rt.runFor(maxRoundDelay / 4)
		}
	}
	if entryCount := leader.group.GetLastIndex() - formerIndex; entryCount != 2 || leader.waiting != nil {
		t.Errorf("the range has %d new entries and the waiting requests %+v, expected 2 and none", entryCount, leader.waiting)
	}
	rt.nodes[0].isSyncStalled = false
	for value := range 3 {
		rt.expectCommitted(0, value, value)
	}
}

func TestPostponedWriteOutlivesItsRound(t *testing.T) {
	rt := newRoundTester(t)
	rt.startWrite(0, 1, 1, rt.ReadWall().Add(200*time.Millisecond))
	rt.runFor(10 * time.Millisecond)
	rt.startWrite(3, 2, 2, 0)
	rt.expectCommitted(3, 2, 2)
	if _, isAnswered := rt.results[1]; isAnswered {
		t.Fatal("the first write was not postponed")
	}
	rt.expectCommitted(0, 1, 1)
}

func TestAbandonedWriteReportsItsKey(t *testing.T) {
	rt := newRoundTester(t)
	rt.startWrite(0, 7, 1, 0)
	rt.runFor(10 * time.Millisecond)
	s := rt.nodes[0].store
	s.roles.stepDown(s.replicas.GetReplica(1))
	s.results.deliverResults()
	if result := rt.results[1]; result.Err == nil || result.Err.Code != meta.CodeOutcomeUnknown || !bytes.Equal(result.Key, formatVirtualKey(0, 7)) {
		t.Errorf("the result is %+v, expected an unknown outcome with the key", result)
	}
}

func TestBuffersAreReleasedAfterABurst(t *testing.T) {
	const writeCount = 2 * minBusyWriteCount
	rt := newRoundTester(t)
	wt := &rt.nodes[0].store.writer
	countBufferedElements := func() int {
		return cap(wt.inbox.open.writes) + cap(wt.inbox.taken.writes) + cap(wt.rounds.borrowed) + cap(wt.command.Writes) + cap(wt.results.pending)
	}
	for value := range writeCount {
		rt.startWrite(0, value%8, value, 0)
	}
	if count := countBufferedElements(); count < writeCount {
		t.Fatalf("the buffers have %d elements during the burst, expected at least %d", count, writeCount)
	}
	rt.expectCommitted(0, (writeCount-1)%8, writeCount-1)
	rt.runFor(time.Second)
	if count := countBufferedElements(); count != 0 {
		t.Errorf("the buffers have %d elements after the burst, expected 0", count)
	}

	// A release keeps the writes that wait in the inbox.
	rt.startWrite(0, 1, -1, 0)
	wt.rounds.wasBusy = true
	wt.releaseIdleBuffers()
	rt.expectCommitted(0, 1, -1)
}

func TestSlowDiskRefusesNoPlainWriteBelowItsFairShare(t *testing.T) {
	for _, isBelowFairShare := range []bool{false, true} {
		rt := newRoundTester(t)
		s := rt.nodes[0].store
		s.flow.window.AddEntry(inflightEntry{replica: s.replicas.GetReplica(4)}, s.config.MinWindowBytes, s.now)
		for range 10 {
			s.flow.window.RecordSync(time.Second)
		}
		if !s.flow.window.IsLimitedByDisk() {
			t.Fatal("the disk does not limit the window")
		}
		call := meta.WriteCall{
			RangeID: 1, Write: meta.Write{Key: formatVirtualKey(0, 0), IsBelowFairShare: isBelowFairShare},
			Callback: meta.NewWriteCallback(func(result meta.WriteResult) { rt.results[0] = result }),
		}
		_ = s.admission.Admit(flowcontrol.Request{SizeBytes: getAdmissionBytes(&call.Write), IsExempt: true})
		s.writer.submitPlainWrites([]meta.WriteCall{call}, s.now.Add(-maxThrottleDelay))
		s.writer.requestRound()
		s.writer.runRound(s.pipeline.processNow)
		rt.runUntil("the answer", func() bool { return len(rt.results) > 0 })
		if requestErr := rt.results[0].Err; (requestErr == nil) != isBelowFairShare {
			t.Errorf("an overdue write with IsBelowFairShare %t has the error %v", isBelowFairShare, requestErr)
		}
	}
}

// A new field of meta.Write must be added to inboxWrite or to isPlainWrite.
func TestInboxKeepsEveryFieldOfAPlainWrite(t *testing.T) {
	// These have a meaning only with a flag that makes the write not plain.
	ignoredFields := map[string]bool{"Delta": true, "EndKey": true}
	for _, field := range reflect.VisibleFields(reflect.TypeFor[meta.Write]()) {
		call := meta.WriteCall{Write: meta.Write{Key: []byte{}, Value: []byte{}}}
		switch value := reflect.ValueOf(&call.Write).Elem().FieldByIndex(field.Index); {
		case ignoredFields[field.Name]:
		case value.Kind() == reflect.Bool:
			value.SetBool(true)
		case value.Kind() == reflect.Slice:
			value.SetBytes([]byte(field.Name))
		case value.CanInt():
			value.SetInt(1)
		case value.CanUint():
			value.SetUint(1)
		default:
			value.Set(reflect.ValueOf(meta.RequestID{Digest: meta.RequestDigest{1}}))
		}
		var inbox inboxBuffer
		var restored meta.Write
		inbox.addPlainWrite(&call, 0)
		if inbox.writes[0].convertToPending(&pendingWrite{}, &restored); isPlainWrite(&call.Write) && !reflect.DeepEqual(restored, call.Write) {
			t.Errorf("the inbox changes a write with the field %s to %+v", field.Name, restored)
		}
	}
}

func TestRoundsOfAnySizeAreSorted(t *testing.T) {
	var rounds writeRounds
	for _, rangeCount := range []uint64{1, 1000, 1 << 20, 1 << 32} {
		rounds.order = rounds.order[:0]
		for index := range uint64(maxWritesPerRound) {
			rounds.order = append(rounds.order, rand.N(rangeCount)<<32|index)
		}
		expected := slices.Sorted(slices.Values(rounds.order))
		if rounds.sortOrder(); !slices.Equal(rounds.order, expected) {
			t.Errorf("the writes of %d ranges are not sorted", rangeCount)
		}
	}
}
