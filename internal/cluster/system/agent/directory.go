package agent

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/directory"
	"github.com/tidemark-db/tidemark/internal/cluster/system/internal/codec"
	"github.com/tidemark-db/tidemark/internal/cluster/system/internal/keyedqueue"
	"github.com/tidemark-db/tidemark/internal/cluster/system/protocol"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
)

const (
	maxBatchBytes      = 256 << 10
	maxBatchLookups    = 8000
	maxBatchKeyLookups = 32
)

// publisher queues an agent's directory work. One batch is in flight at a time, and is repeated until
// it is acknowledged. Each queue has at most one element per range.
type publisher struct {
	ranges       keyedqueue.Queue[meta.RangeID, meta.RangeInfo]
	lookups      keyedqueue.Queue[meta.RangeID, meta.DescriptorVersion]
	keyLookups   keyedqueue.Queue[string, struct{}]
	held         heldLeases
	mergeReports mergeReports
	// inFlight.id and deadline are zero if no batch is in flight.
	inFlight protocol.DirectoryBatch
	deadline hlc.Instant
	// timeout doubles with each attempt, because a busy leader answers late.
	timeout time.Duration
	// The node's pool of range IDs is [nextRangeID, endRangeID).
	nextRangeID, endRangeID meta.RangeID
}

// PublishRange implements store.Cluster.
func (a *Agent) PublishRange(info meta.RangeInfo) {
	if queued, isQueued := a.publisher.ranges.GetValue(info.Descriptor.RangeID); isQueued {
		info = directory.Combine(queued, info)
	}
	a.publisher.ranges.PutValue(info.Descriptor.RangeID, info)
}

// scheduleRepublication follows a change of the leader, which lacks the last hints of its predecessor. The random delay
// lets it first renew every epoch, and ends before it plans.
func (a *Agent) scheduleRepublication() {
	p, now := &a.publisher, a.dependencies.Time.ReadMonotonic()
	p.held.unsentCount = len(p.held.ranges)
	p.mergeReports.repeatEligible()
	p.held.sendAt = now.Add(a.config.HeartbeatInterval) + hlc.Instant(a.random.Int64N(int64(2*a.config.HeartbeatInterval)))
	p.deadline, p.timeout = 0, 0
}

// takeRange returns the next range to publish: a changed one, or else one that the leader has yet to be told of.
func (p *publisher) takeRange(nodeID meta.NodeID) meta.RangeInfo {
	if p.ranges.CountKeys() == 0 {
		return p.held.takeUnsent()
	}
	_, info := p.ranges.PopValue()
	p.held.recordRange(info, info.Leaseholder == nodeID)
	return info
}

func (p *publisher) hasRange(now hlc.Instant) bool {
	return p.ranges.CountKeys() > 0 || p.held.unsentCount > 0 && now >= p.held.sendAt
}

// LookUpRange implements store.Cluster.
func (a *Agent) LookUpRange(rangeID meta.RangeID) { a.LookUpNewerRange(rangeID, 0) }

// LookUpNewerRange implements store.Cluster.
func (a *Agent) LookUpNewerRange(rangeID meta.RangeID, knownVersion meta.DescriptorVersion) {
	if queued, isQueued := a.publisher.lookups.GetValue(rangeID); isQueued {
		knownVersion = min(knownVersion, queued)
	}
	a.publisher.lookups.PutValue(rangeID, knownVersion)
}

// LookUpKey implements store.Cluster.
func (a *Agent) LookUpKey(key []byte) { a.publisher.keyLookups.PutValue(string(key), struct{}{}) }

// AllocateRangeID implements store.Cluster.
func (a *Agent) AllocateRangeID() (meta.RangeID, bool) {
	p := &a.publisher
	if p.nextRangeID == p.endRangeID {
		return 0, false
	}
	p.nextRangeID++
	return p.nextRangeID - 1, true
}

func (a *Agent) processBatch(now hlc.Instant) {
	p := &a.publisher
	if p.inFlight.ID == 0 {
		needsRangeIDs := p.endRangeID-p.nextRangeID < state.RangeIDBlockSize/4
		if a.GetLiveness().Epoch == 0 || !needsRangeIDs && !p.hasRange(now) && !p.mergeReports.hasUnsent() && p.lookups.CountKeys()+p.keyLookups.CountKeys() == 0 {
			return
		}
		p.inFlight = protocol.DirectoryBatch{ID: protocol.BatchID(a.random.Uint64() | 1), Update: state.UpdateDirectoryCommand{AllocatesRangeIDs: needsRangeIDs}}
		p.inFlight.MergeReports = p.mergeReports.takeBatch()
		for sizeBytes := 0; sizeBytes < maxBatchBytes && p.hasRange(now); {
			info := p.takeRange(a.config.NodeID)
			p.inFlight.Update.Ranges = append(p.inFlight.Update.Ranges, info)
			sizeBytes += codec.EstimateRangeBytes(info)
		}
		for len(p.inFlight.Lookups) < maxBatchLookups && p.lookups.CountKeys() > 0 {
			rangeID, knownVersion := p.lookups.PopValue()
			p.inFlight.Lookups = append(p.inFlight.Lookups, protocol.RangeLookup{RangeID: rangeID, KnownVersion: knownVersion})
		}
		for len(p.inFlight.KeyLookups) < maxBatchKeyLookups && p.keyLookups.CountKeys() > 0 {
			key, _ := p.keyLookups.PopValue()
			p.inFlight.KeyLookups = append(p.inFlight.KeyLookups, key)
		}
	}
	if now >= p.deadline {
		// The jitter spreads the retries of nodes whose batches an overloaded leader dropped together.
		p.timeout = min(max(2*p.timeout, a.config.RequestTimeout), a.config.LivenessTTL)
		p.deadline = now.Add(p.timeout) + hlc.Instant(a.random.Int64N(int64(p.timeout)))
		a.sendRequest(a.route.getTarget(), &protocol.Request{Batch: p.inFlight})
	}
}

func (a *Agent) handleBatchReply(r *protocol.Reply) {
	p := &a.publisher
	if r.BatchID == 0 || r.BatchID != p.inFlight.ID || r.Term < a.route.term {
		return
	}
	for _, key := range p.inFlight.KeyLookups {
		for _, info := range r.KeyEntries {
			if info.Descriptor.Span.ContainsKey([]byte(key)) {
				a.store.HandleKeyEntry([]byte(key), info)
			}
		}
	}
	lookups, entries, unchangedIDs := p.inFlight.Lookups, r.Entries, r.UnchangedIDs
	p.inFlight, p.deadline, p.timeout = protocol.DirectoryBatch{}, 0, 0
	if r.FirstRangeID != 0 {
		p.nextRangeID, p.endRangeID = r.FirstRangeID, r.FirstRangeID+state.RangeIDBlockSize
	}
	// The answers are in the order of the lookups.
	for i, lookup := range lookups {
		switch {
		case i >= len(lookups)-int(r.OmittedCount):
			a.LookUpNewerRange(lookup.RangeID, lookup.KnownVersion)
		case len(unchangedIDs) > 0 && unchangedIDs[0] == lookup.RangeID:
			a.store.HandleUnchangedRange(lookup.RangeID)
			unchangedIDs = unchangedIDs[1:]
		case len(entries) == 0 || entries[0].Descriptor.RangeID != lookup.RangeID:
			a.store.HandleUnlistedRange(lookup.RangeID)
		default:
			a.store.HandleDirectoryEntry(entries[0])
			entries = entries[1:]
		}
	}
}

// HasDirectoryWork reports whether a changed range or a lookup is queued, or a batch is unacknowledged.
func (a *Agent) HasDirectoryWork() bool {
	p := &a.publisher
	return p.inFlight.ID != 0 || p.ranges.CountKeys()+p.lookups.CountKeys()+p.keyLookups.CountKeys() > 0
}
