package watch

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/storage/engine/memengine"
	"github.com/tidemark-db/tidemark/internal/storage/history"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// testNode plays the store of a feed. It is also its clock and its engine.
type testNode struct {
	engine.Engine
	feed     *Feed
	versions *history.Store
	replicas []Replica
	now      hlc.Timestamp
	// listedCount counts the replicas that the feed has listed.
	listedCount int
	// beforeIterator, if set, runs before the next iterator opens.
	beforeIterator func()
}

func newTestNode(t rapid.TB, memoryBytes, batchBytes int) *testNode {
	n := &testNode{Engine: memengine.New(), replicas: []Replica{{RangeID: 1}}, now: 1}
	var err error
	n.versions, err = history.Open(n, history.Config{BufferBytes: 1 << 16, MaxSortedRunCount: 1000})
	testkit.RequireNoError(t, err)
	n.feed = NewFeed(Config{Versions: n.versions.GetReader(), ListReplicas: n.listReplicas, Time: n, MemoryBytes: memoryBytes, BatchBytes: batchBytes})
	return n
}

func (n *testNode) ReadMonotonic() hlc.Instant                  { return hlc.Instant(n.now) }
func (n *testNode) GetReading(hlc.Instant) hlc.Reading          { return hlc.Reading{Time: n.now} }
func (*testNode) DetectSuspension(hlc.Instant)                  {}
func (*testNode) AdvanceExpiredReading(hlc.Instant) hlc.Reading { return hlc.Reading{} }

func (*testNode) MeasureUncertainty(hlc.Instant) hlc.Uncertainty { return hlc.Uncertainty{} }

func (n *testNode) NewIterator(lower, upper []byte) (engine.Iterator, error) {
	if hook := n.beforeIterator; hook != nil {
		n.beforeIterator = nil
		hook()
	}
	return n.Engine.NewIterator(lower, upper)
}

func (n *testNode) listReplicas(span meta.Span) []Replica {
	listed := slices.DeleteFunc(slices.Clone(n.replicas), func(r Replica) bool { return !r.Span.Overlaps(span) })
	n.listedCount += len(listed)
	return listed
}

// applyChange gives change the next timestamp.
func (n *testNode) applyChange(change meta.Change) meta.Change {
	n.now++
	change.Timestamp = n.now
	if n.feed.RecordWrite(n.now); n.feed.IsActive() {
		n.feed.RecordChange(change)
	}
	if change.Kind == meta.ChangeDeleteRange {
		n.versions.AddRangeTombstone(history.RangeTombstone{Span: change.GetDeletedSpan(), Timestamp: n.now})
	} else {
		n.versions.AddVersion(change.Key, history.Version{Timestamp: n.now, ExpiresAt: change.ExpiresAt, IsTombstone: change.Kind == meta.ChangeDelete})
	}
	n.versions.Commit()
	return change
}

func (n *testNode) closePresent() {
	if n.replicas[0].Closed = n.now; n.feed.IsActive() {
		n.feed.RecordView(n.replicas[0])
	}
	n.feed.Dispatch()
}

const modelKeys = "abcdefgh"

// sessionMachine runs a session on one node whose limits are so low that every buffer, page and schedule overflows.
type sessionMachine struct {
	node          *testNode
	session       *Session
	subscriptions map[*Source]*Subscription
	// written and delivered hold the changes of each of modelKeys.
	written, delivered [len(modelKeys)][]meta.Change
}

func appendPerKey(lists *[len(modelKeys)][]meta.Change, change meta.Change) {
	for index, key := range []byte(modelKeys) {
		if string(change.Key) == string(key) || change.Kind == meta.ChangeDeleteRange && change.GetDeletedSpan().ContainsKey([]byte{key}) {
			lists[index] = append(lists[index], meta.Change{Kind: change.Kind, Timestamp: change.Timestamp, ExpiresAt: change.ExpiresAt})
		}
	}
}

func drawKey(t *rapid.T) []byte { return []byte{rapid.SampledFrom([]byte(modelKeys)).Draw(t, "key")} }

func (m *sessionMachine) WriteKeys(t *rapid.T) {
	for range rapid.IntRange(1, 12).Draw(t, "count") {
		change := meta.Change{Kind: meta.ChangePut, Key: drawKey(t)}
		switch kind := rapid.IntRange(0, 7).Draw(t, "kind"); kind {
		case 5:
			change.Kind = meta.ChangeDelete
		case 6:
			change.Kind, change.End = meta.ChangeDeleteRange, []byte{change.Key[0] + 3}
		case 7:
		default: // Many rows expire at one timestamp.
			change.ExpiresAt = ((m.node.now+1)/10 + 1 + hlc.Timestamp(kind/3)) * 10
		}
		appendPerKey(&m.written, m.node.applyChange(change))
	}
}

func (m *sessionMachine) ClosePresent(*rapid.T) { m.node.closePresent() }

func (m *sessionMachine) DispatchIntake(*rapid.T) { m.node.feed.Dispatch() }

func (m *sessionMachine) FlushBuffer(t *rapid.T) {
	testkit.RequireNoError(t, m.node.versions.FlushNow())
}

func (m *sessionMachine) MoveSource(t *rapid.T) {
	m.session.FailSource(m.session.sources[0])
	m.assignPieces(drawKey(t))
}

func (m *sessionMachine) assignPieces(splitKey []byte) {
	for _, source := range m.session.AssignPieces(func(key []byte) Location {
		if string(key) < string(splitKey) {
			return Location{End: splitKey, NodeIDs: []meta.NodeID{1}}
		}
		return Location{NodeIDs: []meta.NodeID{2}}
	}) {
		m.subscriptions[source] = m.node.feed.Subscribe(source.Pieces)
		source.Cancel = m.subscriptions[source].Close
	}
}

func (m *sessionMachine) PollSources(t *rapid.T) {
	m.pollSources(t, rapid.SampledFrom([]int{1, 3, 1000}).Draw(t, "count"))
}

func (m *sessionMachine) pollSources(t *rapid.T, maxCount int) {
	for _, source := range m.session.sources {
		for range maxCount {
			if rapid.Bool().Draw(t, "lacksMemory") {
				// A batch that releases spans has no changes, and is never refused.
				if release, _ := m.subscriptions[source].pollIfAdmitted(func(*Batch) bool { return false }); release != nil {
					m.session.ApplyBatch(source, release)
					break
				}
			}
			batch, requestErr := m.subscriptions[source].Poll()
			if requestErr != nil {
				t.Fatal(requestErr)
			}
			if batch == nil || !m.session.ApplyBatch(source, batch) {
				break
			}
			for _, change := range batch.Changes {
				appendPerKey(&m.delivered, change)
			}
		}
	}
}

func (m *sessionMachine) Check(t *rapid.T) {
	for index, written := range m.written {
		var expected []meta.Change
		for i, change := range written {
			if expected = append(expected, change); change.ExpiresAt != 0 && (i+1 == len(written) || change.ExpiresAt <= written[i+1].Timestamp) {
				expected = append(expected, meta.Change{Kind: meta.ChangeExpire, Timestamp: change.ExpiresAt})
			}
		}
		count := min(len(m.delivered[index]), len(expected))
		if fmt.Sprint(m.delivered[index]) != fmt.Sprint(expected[:count]) || count < len(expected) && expected[count].Timestamp <= m.session.GetResolved() {
			t.Fatalf("key %c has %v through %d, expected %v", modelKeys[index], m.delivered[index], m.session.GetResolved(), expected)
		}
	}
	if buffered := m.node.feed.GetStats().BufferedBytes; buffered < 0 || buffered > m.node.feed.config.MemoryBytes {
		t.Fatalf("the feed buffers %d bytes", buffered)
	}
}

func TestSessionMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sizes := rapid.SampledFrom([]int{1, 300, 1500, 3000, 1 << 20})
		m := &sessionMachine{
			node:    newTestNode(t, sizes.Draw(t, "memoryBytes"), sizes.Draw(t, "batchBytes")),
			session: NewSession(meta.Span{}, 1), subscriptions: map[*Source]*Subscription{},
		}
		m.assignPieces(nil)
		t.Repeat(rapid.StateMachineActions(m))
		m.node.now += 100
		m.node.closePresent()
		m.pollSources(t, 100_000)
		if m.Check(t); m.session.GetResolved() != m.node.now {
			t.Fatalf("the session has resolved %d, expected %d", m.session.GetResolved(), m.node.now)
		}
	})
}
