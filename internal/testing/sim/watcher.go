package sim

import (
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/watch"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

const (
	watcherCount = 2
	// maxWatchStepInterval bounds the time between two steps of the watchers.
	maxWatchStepInterval = 400 * time.Millisecond
)

// The counters of watches.
const (
	CounterWatchedChange     Counter = "change delivered by a watch"
	CounterWatchedExpiration Counter = "expiration delivered by a watch"
	CounterWatchRelease      Counter = "span released by a subscription"
	CounterWatchCatchUp      Counter = "catch-up of a watch in several pages"
)

// watchers play the gateways of watches. They have their own randomness and schedule no event, so they do not change a run.
type watchers struct {
	random     random
	all        [watcherCount]*watcher
	nextStepAt time.Duration
}

type watcher struct {
	session *watch.Session
	checker *oracle.WatchChecker
	sources []*watchSource
}

// watchSource is a subscription on one process. Its polls run as a coroutine, which can be suspended where it opens storage.
type watchSource struct {
	*watch.Source
	process *process
	// poll returns nil for a poll that is suspended, or has no batch.
	poll     func() (*watch.Batch, *meta.Error, bool)
	resumeAt time.Duration
	// isSuspended is true while a poll waits in storage.
	isSuspended bool
}

// advanceWatches follows an iteration of a store's thread.
func (s *simulation) advanceWatches() {
	r := s.watchers.random
	if s.now < s.watchers.nextStepAt || s.writeCount == 0 {
		return
	}
	s.watchers.nextStepAt = s.now + r.drawSkewedDuration(maxWatchStepInterval, 6)
	for _, p := range s.listProcesses() {
		if p.node != nil {
			p.getStore().GetFeed().Dispatch()
		}
	}
	for index, w := range s.watchers.all {
		if w == nil || !s.advanceWatcher(w) || s.isInjectingFaults && r.IntN(200) == 0 {
			w.cancelSources()
			s.watchers.all[index] = s.newWatcher()
		}
	}
}

func (s *simulation) newWatcher() *watcher {
	r, span := s.watchers.random, meta.Span{}
	if r.drawChance(50) {
		first := oracle.KeyIndex(r.IntN(s.parameters.keyCount))
		span = meta.Span{Start: first.GetKey(), End: (first + 1 + oracle.KeyIndex(r.IntN(6))).GetKey()}
	}
	after := max(s.readClusterTime().Add(-r.drawSkewedDuration(2*s.parameters.node.Store.Retention, 6)), 1)
	return &watcher{session: watch.NewSession(span, after), checker: s.model.BeginWatch(span, after)}
}

// stopWatches ends the current watches, as a recovery does.
func (s *simulation) stopWatches() {
	for _, w := range s.watchers.all {
		w.cancelSources()
	}
	clear(s.watchers.all[:])
}

func (w *watcher) cancelSources() {
	for w != nil && len(w.sources) > 0 {
		w.sources[0].Cancel()
	}
}

// locateWatchedKey is a range cache that is sometimes outdated.
func (s *simulation) locateWatchedKey(key []byte) (location watch.Location) {
	r := s.watchers.random
	for _, p := range s.listProcesses() {
		if p.node == nil {
			continue
		}
		if info, isLocal := p.getStore().FindRange(key); isLocal {
			location.End, location.NodeIDs = info.Descriptor.Span.End, append(location.NodeIDs, p.nodeID)
		}
	}
	r.Shuffle(len(location.NodeIDs), func(i, j int) { location.NodeIDs[i], location.NodeIDs[j] = location.NodeIDs[j], location.NodeIDs[i] })
	if location.IsFallback = r.drawChance(30); r.drawChance(20) {
		location.End = nil
	}
	return location
}

// advanceWatcher returns false once the watch has failed.
func (s *simulation) advanceWatcher(w *watcher) bool {
	r := s.watchers.random
	if s.isInjectingFaults && r.drawChance(2) {
		w.session.Rebalance(w.session.GetResolved(), s.locateWatchedKey)
	}
	for _, source := range w.session.AssignPieces(s.locateWatchedKey) {
		s.startWatchSource(w, source)
	}
	for _, source := range slices.Clone(w.sources) {
		switch {
		case source.process.machine.process != source.process || s.isInjectingFaults && r.drawChance(1):
			w.session.FailSource(source.Source)
		case s.isInjectingFaults && s.now < source.resumeAt:
		case s.isInjectingFaults && r.drawChance(2):
			source.resumeAt = s.now + r.drawSkewedDuration(10*time.Second, 4)
		case !s.pollWatchSource(w, source):
			return false
		}
	}
	w.checker.CheckResolved(w.session.GetResolved())
	return true
}

func (s *simulation) startWatchSource(w *watcher, assigned *watch.Source) {
	r, p := s.watchers.random, s.findProcess(assigned.NodeID)
	source, subscription := &watchSource{Source: assigned, process: p}, p.getStore().GetFeed().Subscribe(assigned.Pieces)
	poll, stop := iter.Pull2(func(yield func(*watch.Batch, *meta.Error) bool) {
		defer subscription.Close()
		for continues := true; continues; {
			if s.isInjectingFaults && r.drawChance(10) {
				p.engine.onNextIterator = func(open func()) {
					source.resumeAt = s.now + r.drawSkewedDuration(2*s.parameters.node.Store.Retention, 6)
					source.isSuspended = true
					yield(nil, nil)
					source.isSuspended = false
					open()
				}
			}
			batch, requestErr := subscription.Poll()
			p.engine.onNextIterator = nil
			continues = yield(batch, requestErr)
		}
	})
	source.poll, w.sources = poll, append(w.sources, source)
	source.Cancel = func() {
		w.sources = slices.DeleteFunc(w.sources, func(other *watchSource) bool { return other == source })
		stop()
	}
}

func (s *simulation) countSuspendedPolls(p *process) (pollCount int) {
	for _, w := range s.watchers.all {
		for i := 0; w != nil && i < len(w.sources); i++ {
			if w.sources[i].process == p && w.sources[i].isSuspended {
				pollCount++
			}
		}
	}
	return pollCount
}

func (s *simulation) pollWatchSource(w *watcher, source *watchSource) bool {
	// A further poll could queue in watch.LimitScans, which would block the simulation's only thread.
	if !source.isSuspended && s.countSuspendedPolls(source.process) >= watch.MaxConcurrentScans {
		return true
	}
	for pollCount := drawElement(s.watchers.random, 1, 4, 100); pollCount > 0; pollCount-- {
		batch, requestErr, _ := source.poll()
		if requestErr != nil && (requestErr.AwaitsClockDecision() || requestErr.Message == meta.NewUndecidedExpiryError(hlc.MaxTimestamp).Message) {
			s.counts[CounterUndecidedWatch]++
			break // The next poll stands for a new watch from the cursor.
		}
		if requestErr != nil {
			oracle.Require(requestErr.Code == meta.CodeHistoryCollected, "a watch on node %d fails: %v", source.NodeID, requestErr)
			w.checker.CheckResolved(w.session.GetResolved())
			w.checker.CheckCollected()
			return false
		}
		if batch == nil || !w.session.ApplyBatch(source.Source, batch) {
			break
		}
		if s.trace != nil {
			s.tracef("%v: watch batch %+v", source.process.machine, *batch)
		}
		for _, change := range batch.Changes {
			if w.checker.CheckChange(change); change.Kind == meta.ChangeExpire {
				s.counts[CounterWatchedExpiration]++
			}
		}
		s.counts[CounterWatchedChange] += uint64(len(batch.Changes))
		s.counts[CounterWatchRelease] += uint64(len(batch.Released))
		s.counts[CounterWatchCatchUp] += uint64(min(batch.Through, 1))
	}
	return true
}

// checkWatches returns an error until every watch has resolved timestamp.
func (s *simulation) checkWatches(timestamp hlc.Timestamp) error {
	for _, w := range s.watchers.all {
		if w != nil && w.session.GetResolved() < timestamp {
			return fmt.Errorf("a watch has resolved %d, expected %d", w.session.GetResolved(), timestamp)
		}
	}
	return nil
}
