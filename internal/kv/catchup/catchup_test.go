package catchup

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/raftutil"
	"github.com/tidemark-db/tidemark/internal/kv/snapshot"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/storage/engine/memengine"
	"github.com/tidemark-db/tidemark/internal/testing/golden"
)

const senderID, receiverID meta.NodeID = 1, 2

var follower = meta.Replica{NodeID: receiverID, ID: 2}

// testPair is a sender and a receiver, with their sources, destination, disk and network.
type testPair struct {
	t        rapid.TB
	sender   Sender
	receiver Receiver
	now      hlc.Instant
	tasks    []func()
	messages [][]byte
	limits   Limits
	disk     *memengine.Engine
	// historyID is that of the next sender.
	historyID []byte

	isLive, hasCapacity          bool
	corruptsReads, isSyncStalled bool
	lastID                       snapshot.TransferID
	sentBytes                    int
	// queued and applied hold each range's last index on the two nodes, and results the last call of FinishRange.
	queued, applied map[meta.RangeID]meta.LogIndex
	results         map[meta.RangeID]bool
}

func newTestPair(t rapid.TB) *testPair {
	p := &testPair{
		t: t, isLive: true, hasCapacity: true, queued: map[meta.RangeID]meta.LogIndex{}, applied: map[meta.RangeID]meta.LogIndex{},
		results: map[meta.RangeID]bool{}, limits: Limits{DiskBytes: math.MaxInt64, UnwrittenBytes: math.MaxInt64, ChunkBytes: 1 << 20},
	}
	environment := snapshot.Environment{
		GetTime: func() hlc.Instant { return p.now },
		Send: func(_ meta.NodeID, payload []byte) {
			p.messages, p.sentBytes = append(p.messages, payload), p.sentBytes+len(payload)
		},
		RunInBackground: func(_ string, work func() error, finish func()) {
			p.tasks = append(p.tasks, func() {
				if err := work(); err != nil {
					t.Fatalf("a background task has stopped the node: %v", err)
				}
				finish()
			})
		},
	}
	logger := slog.New(slog.DiscardHandler)
	p.receiver, p.disk = Receiver{Environment: environment, Destination: p, Logger: logger}, memengine.New()
	p.startSender(1)
	return p
}

// startSender replaces the sender's process.
func (p *testPair) startSender(generation meta.ClusterGeneration) {
	p.tasks, p.sender = nil, Sender{
		Environment: p.receiver.Environment, Source: p, Disk: p, Logger: p.receiver.Logger, Generation: generation, HistoryID: p.historyID,
		GetLimits: func() Limits { return p.limits },
		AfterSync: func(done func()) {
			if !p.isSyncStalled {
				done()
			}
		},
	}
	p.sender.RecoverQueues()
	for rangeID, index := range p.queued {
		p.sender.AssumeRange(rangeID, follower, index)
	}
}

func (*testPair) PrepareBatch(meta.NodeID, Batch) (Leader, Action) {
	return Leader{ID: 1, Term: math.MaxInt32}, ActionSend
}

func (p *testPair) FinishRange(rangeID meta.RangeID, _ meta.ReplicaID, isDelivered bool) {
	if p.results[rangeID] = isDelivered; isDelivered && p.applied[rangeID] != p.queued[rangeID] {
		p.t.Fatalf("range %d counts as delivered at index %d of %d", rangeID, p.applied[rangeID], p.queued[rangeID])
	}
}

func (p *testPair) NewTransferID() snapshot.TransferID {
	p.lastID++
	return p.lastID
}

func (p *testPair) IsLive(meta.NodeID) bool { return p.isLive }
func (*testPair) CanQueue(meta.NodeID) bool { return true }
func (*testPair) GetFreeBytes() int64       { return math.MaxInt64 }
func (p *testPair) HasCapacity() bool       { return p.hasCapacity }

func (p *testPair) DeliverAppend(_ meta.NodeID, a *Append, _ bool) bool {
	previousIndex := a.Entries[0].Index - 1
	for _, entry := range a.Entries {
		if expected := makeEntry(a.RangeID, entry.Index, len(entry.Data)); entry.Term != expected.Term || !bytes.Equal(entry.Data, expected.Data) {
			p.t.Fatalf("entry %d of range %d is not the queued one", entry.Index, a.RangeID)
		}
	}
	if expected := makeEntry(a.RangeID, previousIndex, 0).Term; uint64(a.PreviousTerm) != expected {
		p.t.Fatalf("entry %d of range %d has term %d, expected %d", previousIndex, a.RangeID, a.PreviousTerm, expected)
	}
	if meta.LogIndex(previousIndex) <= p.applied[a.RangeID] {
		p.applied[a.RangeID] = max(p.applied[a.RangeID], a.LastIndex)
	}
	return true
}

func (p *testPair) GetProgress(batch Batch) Progress {
	if p.applied[batch.RangeID] >= batch.LastIndex {
		return ProgressApplied
	}
	return ProgressRefused
}

type testFile struct {
	engine.ScratchFile
	pair *testPair
}

func (p *testPair) CreateScratchFile(name string) (engine.ScratchFile, error) {
	file, err := p.disk.CreateScratchFile(name)
	return testFile{file, p}, err
}

func (p *testPair) OpenScratchFiles() (map[string]engine.ScratchFile, error) {
	return p.disk.OpenScratchFiles()
}

func (p *testPair) countFiles() int {
	files, _ := p.OpenScratchFiles() // It cannot fail in memory.
	return len(files)
}

func (f testFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.ScratchFile.ReadAt(buffer, offset)
	if f.pair.corruptsReads && len(buffer) > blockHeaderBytes {
		buffer[len(buffer)-1]++
	}
	return count, err
}

func makeEntry(rangeID meta.RangeID, index uint64, sizeBytes int) raftpb.Entry {
	return raftpb.Entry{Index: index, Term: 1 + index/3, Data: bytes.Repeat([]byte{byte(uint64(rangeID) + index)}, sizeBytes)}
}

func (p *testPair) addEntries(rangeID meta.RangeID, count, sizeBytes int) {
	previousIndex := uint64(p.queued[rangeID])
	var entries []raftpb.Entry
	for i := range uint64(count) {
		entries = append(entries, makeEntry(rangeID, previousIndex+1+i, sizeBytes))
	}
	p.queued[rangeID] += meta.LogIndex(count)
	p.sender.AddEntries(rangeID, follower, meta.Term(makeEntry(rangeID, previousIndex, 0).Term), entries)
	clear(entries)
}

func (p *testPair) deliverMessage(payload []byte) {
	m, err := DecodeMessage(payload)
	switch {
	case err != nil || !IsMessage(payload):
		p.t.Fatalf("a message of %d bytes is not valid: %v", len(payload), err)
	case m.IsReply():
		p.sender.HandleReply(receiverID, m)
	default:
		p.receiver.HandleChunk(senderID, m)
	}
}

// runPass advances both nodes and their background tasks, and delivers no message.
func (p *testPair) runPass(elapsed time.Duration) {
	p.now = p.now.Add(elapsed)
	p.sender.AdvanceQueues()
	p.receiver.DeliverAppends()
	p.receiver.ReportProgress()
	tasks := p.tasks
	p.tasks = nil
	for _, task := range tasks {
		task()
	}
}

// runFor loses no message.
func (p *testPair) runFor(duration time.Duration) {
	for end := p.now.Add(duration); p.now < end; {
		p.runPass(20 * time.Millisecond)
		messages := p.messages
		p.messages = nil
		for _, payload := range messages {
			p.deliverMessage(payload)
		}
	}
}

// requireEnd requires that every range has left the queue with the given result, and that both nodes have freed everything.
func (p *testPair) requireEnd(isDelivered bool) {
	p.runFor(2 * time.Minute)
	for rangeID := range p.queued {
		if result, isFinished := p.results[rangeID]; !isFinished || result != isDelivered {
			p.t.Fatalf("range %d has isFinished %t and isDelivered %t, expected true and %t", rangeID, isFinished, result, isDelivered)
		}
	}
	if count := len(p.sender.queues) + len(p.sender.discarded) + len(p.receiver.streams); count > 0 || p.countFiles() != 0 {
		p.t.Fatalf("%d queues or streams and %d files are left", count, p.countFiles())
	}
}

func TestEveryEntryArrivesOverAnUnreliableNetwork(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := newTestPair(t)
		p.limits.ChunkBytes = rapid.SampledFrom([]int{100, 5000, 1 << 20}).Draw(t, "chunkBytes")
		for range 200 {
			switch action := rapid.IntRange(0, 11).Draw(t, "action"); {
			case action == 0:
				sizeBytes := rapid.SampledFrom([]int{0, 30, 3000, 30_000}).Draw(t, "sizeBytes")
				p.addEntries(rapid.SampledFrom([]meta.RangeID{1, 2, 3}).Draw(t, "rangeID"), rapid.IntRange(1, 8).Draw(t, "entryCount"), sizeBytes)
			case action == 1:
				p.isLive, p.hasCapacity = rapid.IntRange(0, 3).Draw(t, "isLive") > 0, rapid.IntRange(0, 3).Draw(t, "hasCapacity") > 0
			case action == 2:
				p.receiver.streams = nil // The receiver restarts.
			case action < 7 || len(p.messages) == 0:
				p.runPass(rapid.SampledFrom([]time.Duration{0, time.Millisecond, 700 * time.Millisecond}).Draw(t, "elapsed"))
			default:
				index := rapid.IntRange(0, len(p.messages)-1).Draw(t, "messageIndex")
				payload := p.messages[index]
				if isDuplicate := action == 7; !isDuplicate {
					p.messages = slices.Delete(p.messages, index, index+1)
				}
				if isLost := action == 8; !isLost {
					p.deliverMessage(payload)
				}
			}
		}
		p.isLive, p.hasCapacity = true, true
		p.requireEnd(true)
	})
}

func TestBusyReceiverGetsOneWindowOnce(t *testing.T) {
	p := newTestPair(t)
	p.hasCapacity = false
	p.addEntries(1, 1000, 10_000)
	p.runFor(time.Minute)
	if p.applied[1] != 0 || p.sentBytes < 4<<20 || p.sentBytes > 5<<20+64<<10 {
		t.Fatalf("index %d is applied and %d bytes are sent, expected 0 and a full window of 4 MiB, plus at most one chunk", p.applied[1], p.sentBytes)
	}
	p.hasCapacity = true
	p.requireEnd(true)
}

func TestBusyReceiverHoldsItsMemoryLimitForManySenders(t *testing.T) {
	const senderCount, memoryBytes = 20, 16 << 20
	pairs := make([]*testPair, senderCount)
	for i := range pairs {
		pairs[i] = newTestPair(t)
		pairs[i].addEntries(1, 600, 10_000)
	}
	first := pairs[0]
	first.hasCapacity, first.receiver.MemoryBytes = false, memoryBytes
	first.receiver.Send = func(to meta.NodeID, payload []byte) { pairs[to].deliverMessage(payload) }
	for range 100 {
		for i, p := range pairs {
			p.runPass(20 * time.Millisecond)
			for _, payload := range p.messages {
				m, err := DecodeMessage(payload)
				if err != nil {
					t.Fatal(err)
				}
				first.receiver.HandleChunk(meta.NodeID(i), m)
			}
			p.messages = nil
		}
	}
	totalBytes := 0
	for _, p := range pairs {
		totalBytes += p.sentBytes
	}
	if totalBytes < memoryBytes || totalBytes > memoryBytes*3/2 {
		t.Fatalf("%d senders have sent %d bytes, expected %d, plus at most one chunk each", senderCount, totalBytes, memoryBytes)
	}
}

// Each new connection delays its first chunk by several round trips.
func TestLateChunkDoesNotShrinkTheWindowForTheOthers(t *testing.T) {
	p := newTestPair(t)
	p.receiver.MemoryBytes, p.limits.WindowBytes = 64<<20, 64<<20
	p.addEntries(1, 4000, 10_000)
	for p.sentBytes < 2<<20 {
		p.runFor(20 * time.Millisecond)
	}
	p.runFor(20 * time.Millisecond) // The acknowledgements arrive.
	p.runPass(0)
	index := slices.IndexFunc(p.messages, func(payload []byte) bool { return messageKind(payload[0]) == kindChunk })
	late, st := p.messages[index], &p.sender.queues[0].stream
	p.messages = slices.Delete(p.messages, index, index+1)
	id, initialBytes := st.id, st.window.GetLimitBytes()
	p.runFor(600 * time.Millisecond)
	p.deliverMessage(late)
	p.runFor(60 * time.Millisecond)
	if limitBytes := st.window.GetLimitBytes(); st.id != id || limitBytes < 2*initialBytes {
		t.Fatalf("stream %d has a window of %d bytes, expected stream %d with at least twice %d", st.id, limitBytes, id, initialBytes)
	}
	p.requireEnd(true)
}

// The receiver takes a second for whatever it has, as when it also restarts many replicas.
func TestWindowGrowsForASlowReceiver(t *testing.T) {
	p := newTestPair(t)
	p.addEntries(1, 1000, 10_000)
	for range 12 {
		p.hasCapacity = true
		p.runFor(100 * time.Millisecond)
		p.hasCapacity = false
		p.runFor(900 * time.Millisecond)
	}
	if p.applied[1] < p.queued[1] {
		t.Fatalf("index %d of %d is applied after 12 s, expected all", p.applied[1], p.queued[1])
	}
}

func TestFilesAreRemovedAsTheyAreSent(t *testing.T) {
	p := newTestPair(t)
	p.isLive = false
	for range 2*minFileBytes>>20 + 1 {
		p.addEntries(1, 16, 64<<10)
		p.runPass(0)
	}
	initialCount := p.countFiles()
	for p.isLive = true; p.applied[1] < p.queued[1]*2/3; {
		p.runFor(time.Millisecond)
	}
	if initialCount != 3 || p.countFiles() != 2 {
		t.Fatalf("there were %d files, and are %d after two thirds of the stream; expected 3 and 2", initialCount, p.countFiles())
	}
	p.requireEnd(true)
}

func TestFailedQueueIsDiscarded(t *testing.T) {
	for name, injectFault := range map[string]func(*testPair){
		"corrupt block": func(p *testPair) { p.corruptsReads = true },
		"disk limit":    func(p *testPair) { p.limits.DiskBytes = 5000 },
		"slow disk":     func(p *testPair) { p.limits.UnwrittenBytes = 5000 },
	} {
		t.Run(name, func(t *testing.T) {
			p := newTestPair(t)
			injectFault(p)
			p.addEntries(1, 10, 1000)
			if p.requireEnd(false); p.sentBytes > 0 {
				t.Errorf("%d bytes were sent", p.sentBytes)
			}
		})
	}
}

func TestQueueContinuesAfterRestartsOfItsSender(t *testing.T) {
	p := newTestPair(t)
	p.isLive = false
	for range 3 {
		p.addEntries(1, 300, 10_000)
		p.addEntries(2, 1, 10)
		isWritten := false
		for p.sender.AfterWrites(func() { isWritten = true }); !isWritten; {
			p.runPass(0)
		}
		p.startSender(1)
	}
	p.isLive = true
	if p.requireEnd(true); p.sentBytes > 9_200_000 {
		t.Errorf("%d bytes were sent for 9 MB of entries", p.sentBytes)
	}
}

func TestRangesLeaveARecoveredQueueThatLacksTheirEntries(t *testing.T) {
	p := newTestPair(t)
	p.isLive = false
	p.addEntries(1, 300, 10_000)
	p.runFor(time.Second)
	p.disk.TruncateScratchFiles(func(sizeBytes int) int { return sizeBytes - 1 })
	p.queued[2] = 5
	p.startSender(1)
	p.isLive = true
	if p.requireEnd(false); p.applied[1] < 200 {
		t.Errorf("index %d is applied, expected the entries of the two intact blocks", p.applied[1])
	}
}

func TestRestartSendsNoEntryThatTheLogMayReplace(t *testing.T) {
	for name, test := range map[string]struct {
		isSyncStalled bool
		generation    meta.ClusterGeneration
	}{"unsynced commit index": {true, 1}, "new generation": {false, 2}} {
		p := newTestPair(t)
		p.isLive, p.isSyncStalled = false, test.isSyncStalled
		p.addEntries(1, 10, 100)
		p.runFor(time.Second)
		p.startSender(test.generation)
		p.isLive = true
		if p.runFor(time.Second); p.sentBytes > 0 || p.countFiles() > 0 {
			t.Errorf("%s: %d bytes were sent and %d files are left, expected none", name, p.sentBytes, p.countFiles())
		}
	}
}

func TestFileOfAnotherStoreIsNotSent(t *testing.T) {
	p := newTestPair(t)
	p.isLive = false
	p.addEntries(1, 10, 100)
	p.runFor(time.Second)
	p.historyID = []byte("another store")
	p.startSender(1)
	p.isLive = true
	if p.requireEnd(false); p.sentBytes > 0 {
		t.Errorf("%d bytes were sent, expected none", p.sentBytes)
	}
}

func TestRefusedRangeLeavesTheQueue(t *testing.T) {
	p := newTestPair(t)
	p.queued[1] = 5 // The follower lacks these entries.
	p.addEntries(1, 1000, 10_000)
	if p.requireEnd(false); p.sentBytes > 1<<20 {
		t.Errorf("%d bytes were sent to a replica with a gap", p.sentBytes)
	}
}

func TestMalformedChunkIsRejected(t *testing.T) {
	entries := raftutil.AppendEntries(nil, []raftpb.Entry{makeEntry(1, 6, 10)})
	valid := appendToChunk(nil, Leader{Term: 3}, &encodedBatch{Batch{LastIndex: 6}, entries})
	if _, err := decodeChunk(valid); err != nil {
		t.Fatal(err)
	}
	for name, chunk := range map[string][]byte{
		"truncated":                  valid[:len(valid)-1],
		"no entries":                 appendToChunk(nil, Leader{Term: 3}, &encodedBatch{Batch{}, raftutil.AppendEntries(nil, nil)}),
		"wrong last index":           appendToChunk(nil, Leader{Term: 3}, &encodedBatch{Batch{LastIndex: 7}, entries}),
		"entry above the given term": appendToChunk(nil, Leader{Term: 2}, &encodedBatch{Batch{LastIndex: 6}, entries}),
	} {
		if _, err := decodeChunk(chunk); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("%s: the error is %v, expected %v", name, err, wire.ErrMalformed)
		}
	}
}

func TestGoldenFormats(t *testing.T) {
	f := golden.Open(t)
	for _, kind := range []messageKind{kindChunk, kindAcknowledgement} {
		golden.AddFormat(f, fmt.Sprintf("message %d", kind), func(m *Message) []byte {
			m.kind = kind
			return m.appendTo(nil)
		})
	}
	golden.AddFormat(f, "append", func(a *Append) []byte {
		return appendToChunk(nil, a.Leader, &encodedBatch{a.Batch, raftutil.AppendEntries(nil, a.Entries)})
	})
}
