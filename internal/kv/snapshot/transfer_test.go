package snapshot

import (
	"bytes"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/kv/store/requeststore"
	"github.com/tidemark-db/tidemark/internal/storage/engine/memengine"
	"github.com/tidemark-db/tidemark/internal/storage/history"
	"github.com/tidemark-db/tidemark/internal/storage/mvcc"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

const (
	senderID, receiverID meta.NodeID = 1, 2
	valueBytes, stepTime             = 8 << 10, 10 * time.Millisecond
)

// pair connects a sender to a receiver by a link of bytesPerSecond. Each range is one key with versionCount versions.
type pair struct {
	t              *testing.T
	sender         Sender
	receiver       Receiver
	source, target *history.Store
	versionCount   int
	bytesPerSecond int64
	after          hlc.Timestamp
	// getParallelDelay, if it is set, returns the further delay of a message that may take a parallel link.
	getParallelDelay func(*Message) time.Duration

	now, linkFreeAt hlc.Instant
	messages        []timedMessage
	tasks           []func()
	lastID          TransferID
	received        []*Snapshot
}

type timedMessage struct {
	*Message
	dueAt hlc.Instant
}

func openHistory(t *testing.T) *history.Store {
	t.Helper()
	versions, err := history.Open(memengine.New(), history.Config{BufferBytes: 1 << 20})
	testkit.RequireNoError(t, err)
	return versions
}

func newPair(t *testing.T, versionCount int, bytesPerSecond, memoryBytes int64) *pair {
	t.Helper()
	p := &pair{t: t, source: openHistory(t), target: openHistory(t), versionCount: versionCount, bytesPerSecond: bytesPerSecond}
	environment := Environment{GetTime: func() hlc.Instant { return p.now }, Send: p.sendPayload, RunInBackground: func(_ string, work func() error, finish func()) {
		p.tasks = append(p.tasks, func() { testkit.RequireNoError(t, work()); finish() })
	}}
	versions := clusterversion.NewTracker(clusterversion.Range{Min: clusterversion.First, Max: clusterversion.Latest}, func(clusterversion.Version) error { return nil })
	p.sender = Sender{Environment: environment, Source: p, MaxChunkBytes: 1 << 20, ClusterVersions: versions}
	p.receiver = Receiver{
		Environment: environment, Destination: p, Stager: p.target.GetStager(), Unversioned: p.target.GetUnversioned(),
		MemoryBytes: memoryBytes, Logger: slog.New(slog.DiscardHandler),
	}
	p.sender.Throttle, p.receiver.Throttle = &Throttle{MinBytesPerSecond: 32 << 20}, &Throttle{}
	return p
}

func makeState(rangeID meta.RangeID, sizeBytes int64) replica.State {
	state := replica.NewState(meta.RangeInfo{Leaseholder: senderID, Descriptor: &meta.Descriptor{
		RangeID: rangeID, Span: meta.NewPrefixSpan([]byte{byte(rangeID)}), Replicas: []meta.Replica{{NodeID: senderID, ID: 1}},
	}})
	state.SizeBytes = sizeBytes
	return state
}

func makeValue(at hlc.Timestamp) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "%08d", at), valueBytes/8)
}

func (p *pair) getRangeBytes() int64 { return int64(p.versionCount * valueBytes) }

func (p *pair) addRange(rangeID meta.RangeID) {
	for at := hlc.Timestamp(1); int(at) <= p.versionCount; at++ {
		p.source.AddVersion([]byte{byte(rangeID)}, history.Version{Timestamp: at, Value: makeValue(at)})
	}
	p.source.Commit()
	p.sender.AddRequest(Request{RangeID: rangeID, Target: meta.Replica{NodeID: receiverID}}, p.getRangeBytes())
}

func (p *pair) sendPayload(to meta.NodeID, payload []byte) {
	m, err := DecodeMessage(payload)
	testkit.RequireNoError(p.t, err)
	dueAt := p.now
	if to == receiverID {
		p.linkFreeAt = max(p.linkFreeAt, p.now).Add(time.Duration(int64(len(payload)) * int64(time.Second) / p.bytesPerSecond))
		dueAt = p.linkFreeAt
	}
	if p.getParallelDelay != nil && len(payload) >= meta.MinParallelBytes {
		dueAt = dueAt.Add(p.getParallelDelay(m))
	}
	if m.mayBeEarly && !p.sender.ClusterVersions.IsActive(clusterversion.ParallelSnapshotLinks) {
		p.t.Fatal("mayBeEarly is set before its cluster version is active")
	}
	p.messages = append(p.messages, timedMessage{m, dueAt})
}

// runTransfers returns once every request has ended, and checks the receiver's memory meanwhile.
func (p *pair) runTransfers() {
	for ; len(p.sender.requested) > 0; p.now = p.now.Add(stepTime) {
		messages, tasks := p.messages, p.tasks
		p.messages, p.tasks = nil, nil
		for _, m := range messages {
			switch {
			case m.dueAt > p.now:
				p.messages = append(p.messages, m)
			case m.IsReply():
				p.sender.HandleReply(receiverID, m.Message)
			default:
				p.receiver.HandleMessage(senderID, m.Message)
			}
		}
		for _, task := range tasks {
			task()
		}
		for _, t := range p.receiver.transfers {
			if limitBytes := p.receiver.MemoryBytes/stagingDivisor + maxWindowBytes; int64(len(t.encoded)) > limitBytes {
				p.t.Fatalf("the receiver holds %d bytes of a snapshot, expected at most %d", len(t.encoded), limitBytes)
			}
		}
		p.receiver.DeliverSnapshots()
		p.receiver.ExpireTransfers()
		p.sender.ExpireTransfers()
		p.sender.AdvanceTransfers()
	}
}

func (p *pair) OpenSnapshot(request Request) (Offer, *Exporter) {
	machine := replica.Machine{State: makeState(request.RangeID, p.getRangeBytes())}
	exporter, err := NewExporter(&machine, mvcc.NewStore(p.source), requeststore.New(p.source.GetUnversioned()), clusterversion.Latest)
	testkit.RequireNoError(p.t, err)
	return Offer{State: machine.State}, exporter
}

func (p *pair) FinishRequest(_ Request, _ bool, err error) { testkit.RequireNoError(p.t, err) }
func (p *pair) RecordRefusal(Request)                      {}
func (p *pair) RecordSpareBytes(meta.NodeID, int64)        {}
func (p *pair) GetSpareBytes() int64                       { return 0 }
func (p *pair) IsSecondCopy(Request) bool                  { return false }
func (p *pair) NewTransferID() TransferID                  { p.lastID++; return p.lastID }
func (p *pair) HasReplica(*Offer) bool                     { return p.after != 0 }
func (p *pair) IsReadOnly(meta.NodeID) bool                { return false }
func (p *pair) IsLive(meta.NodeID) bool                    { return true }
func (p *pair) ReviewOffer(*Offer) (hlc.Timestamp, bool)   { return p.after, true }
func (p *pair) AfterInstallation(done func())              { p.tasks = append(p.tasks, done) }

func (p *pair) AcceptSnapshot(_ meta.NodeID, _ *Offer, complete *Snapshot) Verdict {
	p.received = append(p.received, complete)
	return VerdictAccepted
}

func TestTransfersFinishAtTheSpeedOfASlowLink(t *testing.T) {
	const rangeCount, bytesPerSecond = 6, 100_000
	p := newPair(t, 256, bytesPerSecond, 128<<20)
	for rangeID := range meta.RangeID(rangeCount) {
		p.addRange(rangeID + 1)
	}
	p.runTransfers()
	expected := time.Duration(rangeCount*p.getRangeBytes()/bytesPerSecond) * time.Second * 11 / 10
	if actual := p.now.Sub(0); len(p.received) != rangeCount || actual > expected {
		t.Errorf("%d snapshots arrived in %v, expected %d within %v", len(p.received), actual, rangeCount, expected)
	}
}

func TestLargeSnapshotIsStagedAndOmitsWhatTheReplicaHas(t *testing.T) {
	const versionCount = 2000
	for _, after := range []hlc.Timestamp{0, versionCount * 3 / 4} {
		p := newPair(t, versionCount, 1<<30, 1<<20)
		p.after = after
		p.addRange(1)
		p.runTransfers()
		p.requireStagedVersions()
	}
}

func (p *pair) requireStagedVersions() {
	t, after := p.t, p.after
	t.Helper()
	if len(p.received) != 1 || !p.received[0].IsStaged || p.received[0].After != after {
		t.Fatalf("%d snapshots arrived, expected one that is staged and follows timestamp %d", len(p.received), after)
	}
	batch := p.receiver.Stager.SealStages(p.received[0].Stage)
	testkit.RequireNoError(t, batch.Commit())
	p.received[0].Stage.Publish()
	c, err := p.target.GetReader().OpenCursor(meta.Span{})
	testkit.RequireNoError(t, err)
	expected := hlc.Timestamp(p.versionCount)
	for c.SeekKey(nil); c.IsValid && c.Timestamp == expected && bytes.Equal(c.Value, makeValue(expected)); c.MoveToNextVersion() {
		expected--
	}
	if c.IsValid || expected != after {
		t.Errorf("the correct versions end above timestamp %d, expected %d and no others", expected, after)
	}
	testkit.RequireNoError(t, c.Close())
}

func TestChunksOnParallelLinksAreStagedInOrder(t *testing.T) {
	for _, versionCount := range []int{600, 1000, 2000} {
		p := newPair(t, versionCount, 1<<30, 1<<20)
		testkit.RequireNoError(t, p.sender.ClusterVersions.Activate(clusterversion.ParallelSnapshotLinks))
		p.getParallelDelay = func(m *Message) time.Duration { return time.Duration(4-m.sequence%4) * 4 * stepTime }
		p.addRange(1)
		p.runTransfers()
		p.requireStagedVersions()
	}
}

func TestPrioritizedRequestIsSentFirst(t *testing.T) {
	p := newPair(t, 100, 1<<20, 128<<20)
	for rangeID := range meta.RangeID(3) {
		p.addRange(rangeID + 1)
	}
	p.sender.RaisePriority(Request{RangeID: 3, Target: meta.Replica{NodeID: receiverID}}, PriorityHigh)
	p.runTransfers()
	var actual []meta.RangeID
	for _, received := range p.received {
		actual = append(actual, received.State.Descriptor.RangeID)
	}
	if expected := []meta.RangeID{3, 1, 2}; !slices.Equal(actual, expected) {
		t.Errorf("the ranges arrived in the order %v, expected %v", actual, expected)
	}
}

func TestSmallSnapshotDoesNotWaitForALargeOne(t *testing.T) {
	p := newPair(t, 1000, 1<<20, 128<<20)
	p.addRange(1)
	p.sender.AddRequest(Request{RangeID: 2, Target: meta.Replica{NodeID: receiverID}}, 0)
	if p.runTransfers(); len(p.received) != 2 || p.received[0].State.Descriptor.RangeID != 2 {
		t.Errorf("%d snapshots arrived, expected the small one and then the large one", len(p.received))
	}
}

func TestBrokenTransferFreesItsMemoryAtOnce(t *testing.T) {
	for name, breakTransfer := range map[string]func(*Receiver){
		"failed sender": func(r *Receiver) { r.AbandonTransfers(senderID) },
		"lost chunk": func(r *Receiver) {
			var replies []messageKind
			r.Send = func(_ meta.NodeID, payload []byte) {
				reply, err := DecodeMessage(payload)
				testkit.RequireNoError(t, err)
				replies = append(replies, reply.kind)
			}
			if r.HandleMessage(senderID, &Message{kind: kindChunk, sequence: 2}); !slices.Equal(replies, []messageKind{kindRefuse}) {
				t.Errorf("chunk 2 after the offer gets replies of the kinds %v, expected one error", replies)
			}
		},
	} {
		r, unaffected := &newPair(t, 0, 1<<20, 1<<20).receiver, &incoming{sender: 3}
		r.transfers = []*incoming{{sender: senderID}, unaffected}
		if breakTransfer(r); len(r.transfers) != 1 || r.transfers[0] != unaffected {
			t.Errorf("%s: %d transfers remain, expected only that of node 3", name, len(r.transfers))
		}
	}
}

func FuzzMessage(f *testing.F) {
	offer := Message{kind: kindOffer, transferID: 1 << 33, offer: Offer{From: 1, To: 2, LeaderTerm: 3, State: makeState(3, 0)}}
	chunk := Message{kind: kindLastChunk, transferID: 1 << 33, sequence: 1, after: 7, chunk: []byte("chunk")}
	testkit.FuzzRoundTrip(f, func(encoded []byte) ([]byte, error) {
		m, err := DecodeMessage(encoded)
		return m.encodeMessage(), err
	}, offer.encodeMessage(), chunk.encodeMessage())
}

func FuzzSnapshot(f *testing.F) {
	seed := makeState(3, 0)
	testkit.FuzzRoundTrip(f, func(encoded []byte) ([]byte, error) {
		decoded, err := Decode(encoded)
		if err != nil {
			return nil, err
		}
		recoded := wire.AppendBytes(decoded.State.AppendTo(nil), decoded.Records)
		for _, block := range slices.Concat(decoded.VersionBlocks, [][]byte{nil}, decoded.RequestBlocks) {
			recoded = wire.AppendBytes(recoded, block)
		}
		return recoded, decoded.validateContent()
	}, wire.AppendBytes(wire.AppendBytes(seed.AppendTo(nil), ""), ""))
}
