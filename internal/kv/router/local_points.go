package router

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/rangecache"
)

// A gateway asks its own replicas for the keys of a request together, so that their cache misses overlap,
// and makes a call only for a key that they do not answer.

// maxLocalValueBytes bounds a value that is copied while the node's cache is held open.
const maxLocalValueBytes = 16 << 10

// canReadLocally reports whether an answer of the gateway's own replica would end a read.
func (c *Client) canReadLocally(plan *readPlan) bool {
	return c.gateway != nil && !plan.needsLeaseholder() && !plan.measurement.needsSample && plan.measurement.checkClock(c) == nil
}

func (c *Client) hasOwnReplica(entry *rangecache.Entry) bool {
	return slices.Contains(entry.GetVoters(), c.homeNodeID)
}

func (p *readPlan) newPointRead(rangeID RangeID, key []byte, index int) meta.PointRead {
	return meta.PointRead{RangeID: rangeID, Mode: p.mode, Timestamp: p.timestamp, Key: key, Index: index}
}

// NewLocalServedBy describes the answer of a gateway's own replica. Only Tidemark's server uses it.
func (c *Client) NewLocalServedBy(rangeID RangeID, result meta.ReadResult) ServedBy {
	role := RoleFollower
	if result.IsLeaseholder {
		role = RoleLeaseholder
	}
	return ServedBy{RangeID: rangeID, NodeID: c.homeNodeID, Region: c.config.Region, Role: role, IsFirstAttempt: true}
}

// readLocalPoints answers or starts the reads in localReads.
func (b *getBatch) readLocalPoints() {
	b.client.gateway.Local.ReadPoints(b.localReads, b)
	for i := range b.localReads {
		if read := &b.localReads[i]; read.IsAnswered {
			b.releaseReference()
		} else {
			b.reads[read.Index].convertToCall().dispatchIfValid(b.startedAt)
		}
	}
	b.localReads = b.localReads[:0]
}

// WritePoint implements meta.PointWriter.
func (b *getBatch) WritePoint(read *meta.PointRead, result meta.ReadResult, value []byte, timestamp hlc.Timestamp) bool {
	if len(value) > maxLocalValueBytes {
		return false
	}
	answer := GetResult{IsFound: timestamp != 0, ReadTimestamp: result.Timestamp, ServedBy: b.client.NewLocalServedBy(read.RangeID, result)}
	if answer.IsFound {
		answer.Item = Item{Key: read.Key, Value: value, Timestamp: timestamp}
	}
	b.done(read.Index, answer, nil)
	return true
}

// readLocalGroups answers groups of one key, and returns the remaining groups.
func (r *keyRead) readLocalGroups(groups []keyGroup) []keyGroup {
	if r.plan.mode != meta.ReadExact || !r.client.canReadLocally(&r.plan) {
		return groups
	}
	reads := make([]meta.PointRead, 0, len(groups))
	groups = slices.DeleteFunc(groups, func(group keyGroup) bool {
		isLocal := group.end == group.start+1 && r.client.hasOwnReplica(group.entry)
		if isLocal {
			reads = append(reads, r.plan.newPointRead(group.entry.RangeID, r.sortedKeys[group.start], group.start))
		}
		return isLocal
	})
	r.client.gateway.Local.ReadPoints(reads, r)
	for i := range reads {
		if !reads[i].IsAnswered {
			groups = append(groups, keyGroup{start: reads[i].Index, end: reads[i].Index + 1})
		}
	}
	return groups
}

// WritePoint implements meta.PointWriter. It leaves it to a call to report a limit.
func (r *keyRead) WritePoint(read *meta.PointRead, result meta.ReadResult, value []byte, timestamp hlc.Timestamp) bool {
	if timestamp != 0 {
		rowBytes := len(read.Key) + len(value)
		if len(value) > maxLocalValueBytes || r.responseBytes+rowBytes > meta.MaxResponseBytes || !r.memory.Reserve(rowBytes) {
			return false
		}
		r.responseBytes, r.heldBytes = r.responseBytes+rowBytes, r.heldBytes+rowBytes
		r.result.Items[r.requestIndexes[read.Index]] = Item{Key: read.Key, Value: slices.Clone(value), Timestamp: timestamp}
	}
	servedBy := r.client.NewLocalServedBy(read.RangeID, result)
	servedBy.IsFirstAttempt = !r.isRetried
	r.result.ReadTimestamp, r.result.ServedBy = result.Timestamp, append(r.result.ServedBy, servedBy)
	return true
}
