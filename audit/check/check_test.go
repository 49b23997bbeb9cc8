package check

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/audit/history"
)

// The fixture's times are milliseconds after its start.
func newInstant(milliseconds int) history.Instant {
	return history.Instant(time.Hour).Add(time.Duration(milliseconds) * time.Millisecond)
}

func newTimestamp(milliseconds int) history.Timestamp {
	return history.Timestamp(newInstant(milliseconds))
}

func createCall(start, timestamp int) history.Call {
	return history.Call{Start: newInstant(start), End: newInstant(start + 100), HTTPStatus: http.StatusOK, Timestamp: newTimestamp(timestamp)}
}

func createFailure(start int, code history.Code) history.Call {
	return history.Call{Start: newInstant(start), End: newInstant(start + 100), Code: code, HTTPStatus: httpStatuses[code], Message: "failed"}
}

func createGRPCFailure(status, message string) history.Call {
	call := createFailure(500, history.CodeUnavailable)
	call.Interface, call.HTTPStatus, call.GRPCStatus, call.Message = history.InterfaceGRPC, 0, status, message
	return call
}

// failAtAffectedNode makes the read during the failover fail, through the node that the phase affects.
func failAtAffectedNode(h *history.History, api history.Interface) {
	read := &h.Reads[failoverRead]
	read.Call = createFailure(21000, history.CodeUnavailable)
	read.Gateway, read.Interface = h.Phases[1].AffectedNodes[0], api
}

func createItem(key, value string, timestamp int) history.Item {
	return history.Item{Key: key, Value: value, Timestamp: newTimestamp(timestamp)}
}

var (
	initialA, initialB, initialC = createItem("a", "a0", 0), createItem("b", "b0", 0), createItem("c", "c0", 0)
	firstA, secondA              = createItem("a", "a1", 1050), createItem("a", "a2", 6050)

	follower    = history.Server{RangeID: 1, NodeID: 1, Region: "east", Role: roleFollower}
	leaseholder = history.Server{RangeID: 1, NodeID: 2, Region: "west", Role: roleLeaseholder}
)

// Indexes in the fixture's Writes.
const (
	repeatedPut = iota
	conditionalPut
	failedCondition
	refusedPut
	boundedPut
	ambiguousDelete
	failoverPut
	cutOffPut
	abandonedPut
)

// Indexes in the fixture's Reads.
const (
	staleRead = iota
	strongRead
	multiRangeRead
	laterPage
	export
	absentRead
	secondAbsentRead
	failoverRead
	cutOffRead
	heldRead
	hedgedRead
	transactRead
)

// hideWrite makes the read during the failover, at 21 s, miss the put that was acknowledged at 6.1 s.
func hideWrite(h *history.History) {
	h.Reads[failoverRead].Timestamp, h.Reads[failoverRead].Items[0] = newTimestamp(5000), firstA
}

// stopClock hides 15 s from the node at index 0.
func stopClock(h *history.History) {
	h.ClockStops = []history.ClockStop{{Nodes: []history.NodeIndex{0}, Start: newInstant(3000), End: newInstant(18000)}}
}

// createHistory returns a valid history with observations for every promise. Keys a and b share a range.
func createHistory() *history.History {
	conflict := createFailure(7000, history.CodeConditionFailed)
	conflict.Timestamp = secondA.Timestamp
	createRead := func(call history.Call, mode history.Mode, server history.Server, key string, items ...history.Item) history.Read {
		return history.Read{Call: call, Mode: mode, Route: history.RouteNearest, Keys: []string{key}, Items: items, ServedBy: []history.Server{server}}
	}
	h := &history.History{
		Ledger:     createLedger(),
		Retention:  time.Minute,
		Nodes:      []history.Node{{Region: "east", IDs: []history.NodeID{1}}, {Region: "west", IDs: []history.NodeID{2}}},
		Initial:    []history.Item{initialA, initialB, initialC},
		Boundaries: map[string]history.Instant{"c": 0},
		Writes: []history.Write{
			repeatedPut: {
				Key: "a", Value: "a1", Calls: []history.Call{createCall(1000, 1050), createCall(2000, 1050)},
				LocalReadCodes: []history.Code{history.CodeOK, history.CodeOK, history.CodeNotClosed},
			},
			conditionalPut:  {Key: "a", Value: "a2", IfTimestamp: new(firstA.Timestamp), Calls: []history.Call{createCall(6000, 6050)}},
			failedCondition: {Key: "a", Value: "a3", IfTimestamp: new(firstA.Timestamp), Calls: []history.Call{conflict}},
			refusedPut:      {Key: "a", Value: "a4", Calls: []history.Call{createFailure(500, history.CodeUnavailable)}},
			boundedPut:      {Key: "b", Value: "b1", MaxTimestamp: newTimestamp(9100), Calls: []history.Call{createCall(9000, 9050)}},
			ambiguousDelete: {Key: "c", Calls: []history.Call{createFailure(10000, history.CodeOutcomeUnknown)}},
			failoverPut:     {Key: "b", Value: "b2", Calls: []history.Call{createCall(25000, 25050)}},
			cutOffPut:       {Key: "b", Value: "b3", Calls: []history.Call{createFailure(31000, history.CodeUnavailable)}},
			abandonedPut:    {Key: "b", Value: "b4", Calls: []history.Call{createFailure(500, history.CodeNoResponse)}},
		},
		Reads: []history.Read{
			staleRead:        createRead(createCall(5000, 2000), history.ModeStaleness, follower, "a", firstA),
			strongRead:       createRead(createCall(8000, 8050), history.ModeStrong, leaseholder, "a", secondA),
			multiRangeRead:   createRead(createCall(8000, 7000), history.ModeTimestamp, follower, "a", secondA, initialC),
			laterPage:        createRead(createCall(8000, 7000), history.ModeCursor, follower, "b", initialB),
			export:           createRead(createCall(8000, 8000), history.ModeExport, follower, "a", history.Item{Key: "a", Value: "a2"}),
			absentRead:       createRead(createCall(11000, 11000), history.ModeStrong, leaseholder, "c"),
			secondAbsentRead: createRead(createCall(12000, 12000), history.ModeStrong, leaseholder, "c"),
			failoverRead:     createRead(createCall(21000, 18000), history.ModeStaleness, follower, "a", secondA),
			cutOffRead:       createRead(createCall(31000, 29000), history.ModeMaxStaleness, follower, "a", secondA),
			heldRead:         createRead(createCall(70000, 2000), history.ModeTimestamp, follower, "a", firstA),
			hedgedRead:       createRead(createCall(21000, 18000), history.ModeStaleness, follower, "a", secondA),
			transactRead:     createRead(createCall(8000, 8000), history.ModeTransact, follower, "a", secondA),
		},
		Watches: []history.Watch{{Keys: []string{"a"}, Batches: []history.WatchBatch{
			{ReceivedAt: newInstant(3000), Resolved: newTimestamp(2900)},
			{ReceivedAt: newInstant(6200), Changes: []history.Item{secondA}},
			{ReceivedAt: newInstant(9000), Changes: []history.Item{secondA}, Resolved: newTimestamp(7000)},
		}}},
		Phases: []history.Phase{
			{Expectation: history.Expectation{IsHealthy: true}, Start: newInstant(0), End: newInstant(15000)},
			{Expectation: history.Expectation{ResumeTime: time.Second, IsNodeDown: true}, AffectedNodes: []history.NodeIndex{1}, Start: newInstant(20000), End: newInstant(29000)},
			{Expectation: history.Expectation{IsCutOff: true}, AffectedNodes: []history.NodeIndex{0}, Start: newInstant(30000), End: newInstant(39000)},
		},
	}
	h.Reads[staleRead].Staleness, h.Reads[failoverRead].Staleness = followerStaleness, followerStaleness
	h.Reads[hedgedRead].Staleness, h.Reads[hedgedRead].Gateway, h.Reads[hedgedRead].Interface = followerStaleness, 1, history.InterfaceGo
	h.Reads[cutOffRead].Staleness = time.Minute
	h.Reads[multiRangeRead].Keys, h.Reads[multiRangeRead].ServedBy = []string{"a", "c"}, []history.Server{follower, follower}
	h.Reads[multiRangeRead].Bound, h.Reads[laterPage].Bound, h.Reads[laterPage].Limit = newTimestamp(7000), newTimestamp(7000), 1
	h.Reads[export].ServedBy, h.Reads[transactRead].ServedBy = nil, nil
	h.Reads[heldRead].Bound, h.Reads[heldRead].IsHeld = newTimestamp(2000), true
	h.WrongClockSamples = []history.ClockSample{{Node: 1, At: newInstant(40000), HasKeptEpoch: true}}
	h.Backups = []history.Read{h.Reads[export]}
	h.Backups[0].Items = []history.Item{{Key: "a", Value: "a2"}}
	h.DelayedCommands = []history.DelayedCommand{{Value: "1h", LaterValue: "2h", FinalValue: "2h"}}
	h.ReadsAfterReadiness = []history.Call{createCall(50000, 47000), createFailure(50000, history.CodeNoLocalReplica)}
	h.ReadsAfterRollback = []history.Call{createFailure(95000, history.CodeHistoryCollected)}
	h.MemorySamples = []history.MemorySample{{ResidentBytes: 5, LimitBytes: 5}}
	h.Recovery = &history.Recovery{LostAt: newInstant(80000), CompleteThrough: newTimestamp(79000), Snapshot: history.Read{
		Call: createCall(90000, 90000), Keys: []string{"a", "b", "c"}, Items: []history.Item{secondA, createItem("b", "b2", 25050)},
	}}
	return h
}

func TestValidHistoryPassesEveryCheck(t *testing.T) {
	for _, result := range VerifyPromises(createHistory()) {
		if result.ObservationCount == 0 || result.ViolationCount > 0 {
			t.Errorf("%+v; expected observations and no violation", result)
		}
	}
}

type record = history.History

// defects lists edits of the valid history, each with the prefix of a promise that it must violate.
var defects = []struct {
	promise, name string
	edit          func(*record)
}{
	{"P6 a scan", "half a commit", func(h *record) { h.Ledger.Scans[0].Items = h.Ledger.Scans[0].Items[:1] }},
	{"P6 a scan", "refused commit", func(h *record) {
		h.Ledger.Transactions[0].Calls = []history.Call{createFailure(1150, history.CodeUnavailable)}
	}},
	{"P6 a scan", "stale strong scan", func(h *record) { h.Ledger.Scans[0].Timestamp, h.Ledger.Scans[0].Items = newTimestamp(1100), nil }},
	{"P6 transfers", "half a commit after recover", func(h *record) { h.Ledger.Initial.Items = h.Ledger.Scans[0].Items[:1] }},
	{"P6 no lost update", "overwritten balance", newConcurrentCommit(firstAccount)},
	{"P6 no write skew", "changed read", newConcurrentCommit("duty/1")},
	{"P6 no phantom", "inserted row", newConcurrentCommit("slot/1")},
	{"an addition", "conflict", func(h *record) { h.Ledger.Transactions[3].Calls[0].Code = history.CodeConditionFailed }},
	{"an addition", "commit below an earlier one", func(h *record) { h.Ledger.Transactions[3].Calls[0].Timestamp = newTimestamp(1100) }},
	{"an aggregate", "lost addition", func(h *record) { h.Ledger.Aggregates[0].Groups[0].Min, h.Ledger.Aggregates[0].Groups[0].Max = -5, 5 }},
	{"an aggregate", "half a commit below the initial state", func(h *record) {
		h.Ledger.Initial.Timestamp, h.Ledger.Aggregates[0].Groups[0].Sum = newTimestamp(4000), 2
	}},
	{"P6 a repeated", "second timestamp", func(h *record) { h.Ledger.Transactions[0].Calls[1].Timestamp++ }},
	{"P1 a read", "lost write", func(h *record) { h.Reads[staleRead].Items[0] = initialA }},
	{"P1 an acknowledged", "one replica", func(h *record) { h.Writes[repeatedPut].LocalReadCodes[1] = history.CodeNotClosed }},
	{"P2 a follower", "version above the timestamp", func(h *record) { h.Reads[staleRead].Items[0] = secondA }},
	{"P2 a follower", "missing row", func(h *record) { h.Reads[staleRead].Items = nil }},
	{"P2 a follower", "value that nobody wrote", func(h *record) { h.Reads[staleRead].Items[0].Value = "x" }},
	{"P2 a leaseholder", "deleted key returns", func(h *record) { h.Reads[secondAbsentRead].Items = []history.Item{initialC} }},
	{"P2 a leaseholder", "refused delete takes effect", func(h *record) {
		h.Writes[ambiguousDelete].Calls[0] = createFailure(10000, history.CodeUnavailable)
	}},
	{"P2 a leaseholder", "delete seen before it was sent", func(h *record) { h.Writes[ambiguousDelete].Calls[0].Start = newInstant(11500) }},
	{"P3", "commit at a read of another key", func(h *record) { h.Writes[boundedPut].Calls[0].Timestamp = newTimestamp(8050) }},
	{"P3", "read before a split", func(h *record) {
		h.Boundaries["b"], h.Writes[boundedPut].Calls[0].Timestamp = newInstant(8500), newTimestamp(8050)
	}},
	{"P3", "read of another key above a held write", func(h *record) {
		h.Writes[boundedPut].Calls[0], h.Writes[boundedPut].HeldUntil = createCall(7500, 7550), newInstant(8500)
	}},
	{"P4", "remote read", func(h *record) { h.Reads[staleRead].ServedBy[0] = leaseholder }},
	{"P5 one timestamp across ranges", "one range is older", func(h *record) { h.Reads[multiRangeRead].Items[0] = firstA }},
	{"P5 one timestamp across ranges", "wrong order", func(h *record) { slices.Reverse(h.Reads[multiRangeRead].Items) }},
	{"P5 one timestamp across the pages", "new timestamp", func(h *record) { h.Reads[laterPage].Timestamp++ }},
	{"P5 one timestamp across the pages", "skipped row", func(h *record) { h.Reads[laterPage].Items = nil }},
	{"P5 strong reads", "old snapshot", func(h *record) {
		h.Reads[strongRead].Timestamp, h.Reads[strongRead].Items[0] = newTimestamp(5000), firstA
	}},
	{"P5 strong reads", "older than an earlier read", func(h *record) {
		h.Reads[secondAbsentRead].Timestamp, h.Reads[secondAbsentRead].Items = newTimestamp(9000), []history.Item{initialC}
	}},
	{"P5 writes", "below the previous write", func(h *record) { h.Writes[failoverPut].Calls[0].Timestamp = newTimestamp(9000) }},
	{"P5 writes", "shared timestamp", func(h *record) { h.Writes[failoverPut].Calls[0] = createCall(9000, 9050) }},
	{"P5 a repeated", "second timestamp", func(h *record) { h.Writes[repeatedPut].Calls[1].Timestamp++ }},
	{"P5 a repeated", "second effect", func(h *record) { h.Reads[staleRead].Items[0].Timestamp++ }},
	{"a refused write", "visible", func(h *record) { h.Reads[staleRead].Items[0] = createItem("a", "a4", 1500) }},
	{"if_timestamp", "commits on an old version", func(h *record) { h.Writes[conditionalPut].IfTimestamp = new(initialA.Timestamp) }},
	{"if_timestamp", "fails on the current version", func(h *record) { h.Writes[failedCondition].IfTimestamp = new(secondA.Timestamp) }},
	{"if_timestamp", "old current_timestamp", func(h *record) { h.Writes[failedCondition].Calls[0].Timestamp = initialA.Timestamp }},
	{"min_timestamp and", "above the maximum", func(h *record) { h.Writes[boundedPut].MaxTimestamp = newTimestamp(9049) }},
	{"min_timestamp and", "below the minimum", func(h *record) { h.Writes[boundedPut].MinTimestamp = newTimestamp(9051) }},
	{"the read mode", "staleness", func(h *record) { h.Reads[staleRead].Timestamp = newTimestamp(4000) }},
	{"the read mode", "0.7 s too recent in a healthy cluster", func(h *record) { h.Reads[staleRead].Timestamp = newTimestamp(2800) }},
	{"the read mode", "1.2 s too recent during a fault", func(h *record) {
		h.Phases[0].IsHealthy, h.Reads[staleRead].Timestamp = false, newTimestamp(3300)
	}},
	{"the read mode", "max_staleness", func(h *record) { h.Reads[cutOffRead].Staleness = time.Second }},
	{"the read mode", "timestamp", func(h *record) { h.Reads[multiRangeRead].Timestamp++ }},
	{"the read mode", "min_timestamp", func(h *record) {
		h.Reads[multiRangeRead].Mode, h.Reads[multiRangeRead].Bound = history.ModeMinTimestamp, newTimestamp(7001)
	}},
	{"routes", "local", func(h *record) { h.Reads[strongRead].Route = history.RouteLocal }},
	{"routes", "nearest_only", func(h *record) { h.Reads[strongRead].Route = history.RouteNearestOnly }},
	{"routes", "leaseholder", func(h *record) { h.Reads[staleRead].Route = history.RouteLeaseholder }},
	{"routes", "strong", func(h *record) { h.Reads[strongRead].ServedBy[0] = follower }},
	{"routes", "wrong region", func(h *record) { h.Reads[strongRead].ServedBy[0].Region = "east" }},
	{"error codes", "wrong status", func(h *record) { h.Writes[refusedPut].Calls[0].HTTPStatus = http.StatusInternalServerError }},
	{"error codes", "ambiguous read", func(h *record) { h.Reads[strongRead].Call = createFailure(8000, history.CodeOutcomeUnknown) }},
	{"versions stay", "collected early", func(h *record) { h.Reads[laterPage].Call = createFailure(8000, history.CodeHistoryCollected) }},
	{"a held timestamp", "collected", func(h *record) { h.Reads[heldRead].Call = createFailure(70000, history.CodeHistoryCollected) }},
	{"an export", "missing row", func(h *record) { h.Reads[export].Items = nil }},
	{"an export", "old snapshot", func(h *record) { h.Reads[export].Timestamp, h.Reads[export].Items[0].Value = newTimestamp(5000), "a1" }},
	{"3 s reads continue", "failure", func(h *record) { h.Reads[failoverRead].Call = createFailure(21000, history.CodeUnavailable) }},
	{"writes and strong reads resume", "failure", func(h *record) { h.Writes[failoverPut].Calls[0] = createFailure(25000, history.CodeUnavailable) }},
	{"writes and strong reads resume", "late answer", func(h *record) { h.Writes[failoverPut].Calls[0].End = newInstant(28000) }},
	{"a cut-off region", "acknowledged write", func(h *record) { h.Writes[cutOffPut].Calls[0] = createCall(31000, 31050) }},
	{"a cut-off region", "failed bounded read", func(h *record) { h.Reads[cutOffRead].Call = createFailure(31000, history.CodeUnavailable) }},
	{"P4", "misses of one interface among hits of another", func(h *record) {
		h.Reads = append(h.Reads, slices.Repeat(h.Reads[staleRead:staleRead+1], 200)...)
		h.Reads[staleRead].Interface, h.Reads[staleRead].ServedBy = history.InterfaceGo, []history.Server{leaseholder}
	}},
	{"P5 a repeated", "concurrent calls commit twice", func(h *record) { h.Writes[repeatedPut].Calls[1] = createCall(1001, 1051) }},
	{"error codes", "wrong gRPC status", func(h *record) { h.Writes[refusedPut].Calls[0] = createGRPCFailure("Internal", "unavailable: failed") }},
	{"error codes", "gRPC message without its code", func(h *record) { h.Writes[refusedPut].Calls[0] = createGRPCFailure("Unavailable", "failed") }},
	{"error codes", "missing callback", func(h *record) {
		h.Reads[staleRead].Call = history.Call{Interface: history.InterfaceGo, Code: history.CodeMalformed, Message: "0 callbacks"}
	}},
	{"a stale read", "hidden write", hideWrite},
	{"a stale read", "hidden write after a step of the cluster time", func(h *record) { hideWrite(h); h.TimeOfDayUntil = newInstant(1) }},
	{"a stale read", "hidden write through a node whose monotonic clock has stopped", func(h *record) { hideWrite(h); stopClock(h) }},
	{"a stale read", "the Go client follows a suspended node", func(h *record) {
		hideWrite(h)
		stopClock(h)
		h.Reads[failoverRead].Interface = history.InterfaceGo
	}},
	{"versions stay", "collected after a step of the cluster time", func(h *record) {
		h.TimeOfDayUntil, h.Reads[heldRead].BoundRequestedAt = newInstant(1), newInstant(10200)
		h.Reads[heldRead].Call = createFailure(70000, history.CodeHistoryCollected)
	}},
	{"one caller's", "another key, through gRPC after HTTP", func(h *record) {
		h.Writes[boundedPut].Calls[0].Timestamp, h.Writes[boundedPut].Calls[0].Interface = secondA.Timestamp, history.InterfaceGRPC
	}},
	{"a write does not start", "a paused gateway replays a put", func(h *record) {
		h.Reads[heldRead].Timestamp, h.Reads[heldRead].Keys = newTimestamp(69000), []string{"b"}
		h.Reads[heldRead].Items = []history.Item{createItem("b", "b4", 68000)}
	}},
	{"P5 a repeated", "lost result", func(h *record) { h.Writes[repeatedPut].Calls[1] = createFailure(2000, history.CodeOutcomeUnknown) }},
	{"P5 a repeated", "second timestamp after a day", func(h *record) { h.Writes[repeatedPut].Calls[1] = createCall(86_400_000, 86_400_050) }},
	{"an export", "failure without a majority", func(h *record) { h.Reads[export].Staleness, h.Reads[export].Code = time.Second, history.CodeNoResponse }},
	{"an export", "older than max_staleness", func(h *record) {
		h.Reads[export].Staleness, h.Reads[export].Timestamp, h.Reads[export].Items[0].Value = time.Second, newTimestamp(5000), "a1"
	}},
	{"a cut-off region", "strong read within the lease", func(h *record) { h.Reads[cutOffRead].Mode = history.ModeStrong }},
	{"3 s reads continue", "failure through a node with a wrong clock", func(h *record) {
		h.Phases[1].IsTolerated = true
		failAtAffectedNode(h, history.InterfaceHTTP)
	}},
	{"99% of the reads", "waits for the failed node", func(h *record) { h.Reads[hedgedRead].End = newInstant(21500) }},
	{"an exact staleness", "too recent after a step of the cluster time", func(h *record) {
		h.TimeOfDayUntil, h.Reads[staleRead].Timestamp = newInstant(1), newTimestamp(4500)
	}},
	{"one caller's", "a max_timestamp below the previous commit", func(h *record) {
		h.Writes[boundedPut].Calls[0].Timestamp, h.Writes[boundedPut].MaxTimestamp = firstA.Timestamp, firstA.Timestamp
	}},
	{"P5 strong reads", "old snapshot under a trusted lease, long after a suspension", func(h *record) {
		read := &h.Reads[strongRead]
		read.Timestamp, read.Items[0], read.TrustsLease = newTimestamp(5000), firstA, true
		h.ClockStops = []history.ClockStop{{Start: newInstant(1000), End: newInstant(4000)}}
	}},
	{"a cut-off region", "strong read that waits for its timeout", func(h *record) {
		read := &h.Reads[cutOffRead]
		read.Mode, read.Code, read.End = history.ModeStrong, history.CodeUnavailable, newInstant(36000)
	}},
	{"clients cannot", "above the limit", func(h *record) { h.MemorySamples[0].ResidentBytes++ }},
	{"recover keeps", "old complete_through", func(h *record) { h.Recovery.CompleteThrough = newTimestamp(20000) }},
	{"recover keeps", "old version", func(h *record) { h.Recovery.Snapshot.Items[0] = firstA }},
	{"recover keeps", "missing row", func(h *record) { h.Recovery.Snapshot.Items = h.Recovery.Snapshot.Items[1:] }},
	{"recover keeps", "refused put", func(h *record) { h.Recovery.Snapshot.Items[0] = createItem("a", "a4", 79500) }},
	{"recover keeps", "starts below a read", func(h *record) { h.Recovery.Snapshot.Timestamp = newTimestamp(26000) }},
	{"recover keeps", "starts below a write", func(h *record) { h.Writes[cutOffPut].Calls[0] = createCall(79900, 90050) }},
	{"3 s reads continue", "the Go client fails with the node that it dialed", func(h *record) { failAtAffectedNode(h, history.InterfaceGo) }},
	{"3 s reads continue", "failure at the end of a failed link", func(h *record) {
		h.Phases[1].IsLinkFailure, h.Phases[1].AffectedNodes = true, []history.NodeIndex{1, 0}
		h.Phases[1].IsNodeDown = false
		failAtAffectedNode(h, history.InterfaceHTTP)
	}},
	{"writes and strong reads resume", "answer a millisecond after the documented time", func(h *record) {
		h.Phases[1].ResumeTime, h.Writes[failoverPut].Calls[0].End = 8*time.Second, newInstant(28001)
	}},
	{"writes and strong reads resume", "failure through an affected node that runs", func(h *record) {
		h.Phases[1].IsNodeDown, h.Phases[1].AffectedNodes = false, []history.NodeIndex{0}
		h.Writes[failoverPut].Calls[0] = createFailure(25000, history.CodeUnavailable)
	}},
	{"a node reports", "healthy clock", func(h *record) { h.WrongClockSamples[0].IsClockHealthy = true }},
	{"a node reports", "lost epoch", func(h *record) { h.WrongClockSamples[0].HasKeptEpoch = false }},
	{"Transact", "old snapshot", func(h *record) {
		h.Reads[transactRead].Timestamp, h.Reads[transactRead].Items[0] = newTimestamp(5000), firstA
	}},
	{"Transact", "old row", func(h *record) { h.Reads[transactRead].Items[0] = firstA }},
	{"a watch from now", "missing put", func(h *record) { h.Watches[0].Batches[1].Changes, h.Watches[0].Batches[2].Changes = nil, nil }},
	{"a watch from now", "put after its resolved timestamp", func(h *record) {
		h.Watches[0].Batches[1] = history.WatchBatch{ReceivedAt: newInstant(6200), Resolved: secondA.Timestamp}
	}},
	{"a watch from now", "start above a later put", func(h *record) {
		h.Watches[0].Batches = []history.WatchBatch{{ReceivedAt: newInstant(5900), Resolved: secondA.Timestamp}}
	}},
	{"a watch delivers", "refused put", func(h *record) { h.Watches[0].Batches[1].Changes = []history.Item{createItem("a", "a4", 6100)} }},
	{"a watch delivers", "another key", func(h *record) { h.Watches[0].Batches[1].Changes = []history.Item{createItem("b", "b1", 9050)} }},
	{"a backup", "overwritten value", func(h *record) { h.Backups[0].Items[0].Value = "a1" }},
	{"a backup", "missed write", func(h *record) { h.Backups[0].Timestamp, h.Backups[0].Items[0].Value = newTimestamp(2000), "a1" }},
	{"a backup", "failed restore", func(h *record) { h.Backups[0].Code = history.CodeMalformed }},
	{"a delayed command", "earlier value", func(h *record) { h.DelayedCommands[0].FinalValue = "1h" }},
	{"a ready node", "lagging replica", func(h *record) { h.ReadsAfterReadiness[0].Code = history.CodeNotClosed }},
	{"a client stops", "answer", func(h *record) { h.ReadsAfterRollback[0].Code = history.CodeOK }},
	{"every replica serves", "no recovery", func(h *record) { h.Phases[1].RecoveryError = "not ready" }},
}

func TestEveryCheckRejectsItsDefects(t *testing.T) {
	testedPromises := map[string]bool{}
	for _, defect := range defects {
		h := createHistory()
		defect.edit(h)
		for _, result := range VerifyPromises(h) {
			if strings.HasPrefix(result.Promise, defect.promise) {
				testedPromises[result.Promise] = true
				if result.ViolationCount == 0 || len(result.Examples) == 0 {
					t.Errorf("%q accepts the defect %q", result.Promise, defect.name)
				}
			}
		}
	}
	for _, promise := range promises {
		if !testedPromises[promise.name] {
			t.Errorf("%q has no defect in this test", promise.name)
		}
	}
}

func TestDocumentedBehaviorIsNoViolation(t *testing.T) {
	for name, edit := range map[string]func(*record){
		"a commit below a read of another range": func(h *record) {
			h.Boundaries["b"], h.Writes[boundedPut].Calls[0].Timestamp = 0, newTimestamp(8040)
			h.Reads[export].Keys, h.Reads[export].Items = nil, nil
		},
		"recover gives up a write above complete_through": func(h *record) {
			h.Writes = append(h.Writes, history.Write{Key: "a", Value: "a5", Calls: []history.Call{createCall(79500, 79550)}})
		},
		"a gRPC failure": func(h *record) {
			h.Writes[refusedPut].Calls[0] = createGRPCFailure("Unavailable", "unavailable: failed")
		},
		"a failed node's gateway fails": func(h *record) { failAtAffectedNode(h, history.InterfaceGRPC) },
		"a decommissioned gateway fails while a link is cut": func(h *record) {
			failAtAffectedNode(h, history.InterfaceHTTP)
			h.Phases[1].IsLinkFailure, h.Phases[1].AffectedNodes = true, []history.NodeIndex{2, 3, 1}
			h.Phases[1].IsNodeDown = false
		},
		"an ambiguous put takes effect": func(h *record) {
			h.Writes[refusedPut].Calls[0] = createFailure(500, history.CodeOutcomeUnknown)
			h.Reads[staleRead].Timestamp, h.Reads[staleRead].Staleness = newTimestamp(600), 4400*time.Millisecond
			h.Reads[staleRead].Items[0] = createItem("a", "a4", 550)
		},
	} {
		h := createHistory()
		edit(h)
		for _, result := range VerifyPromises(h) {
			if result.ViolationCount > 0 {
				t.Errorf("%s: %+v; expected no violation", name, result)
			}
		}
	}
}
