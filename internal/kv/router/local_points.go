package router

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/prefetch"
	"github.com/tidemark-db/tidemark/internal/kv/rangecache"
)

// A gateway asks its own replicas for the keys of a request together, so that their cache misses overlap,
// and makes a call only for a key that they do not answer.

const (
	// maxLocalValueBytes bounds a value that is copied while the node's cache is held open.
	maxLocalValueBytes = 16 << 10
	// More than maxLocalGroupLength keys of one range are as cheap in a call.
	maxLocalGroupLength = 16
)

// canReadLocally reports whether an answer of the gateway's own replica would end a read.
func (c *Client) canReadLocally(plan *readPlan) bool {
	return c.gateway != nil && !plan.needsLeaseholder() && !plan.measurement.needsSample && plan.measurement.checkClock(c) == nil
}

func (c *Client) hasOwnReplica(entry *rangecache.Entry) bool {
	return slices.Contains(entry.GetReplicas(), c.homeNodeID)
}

func (p *readPlan) newPointRead(rangeID RangeID, key []byte, index int) meta.PointRead {
	return meta.PointRead{RangeID: rangeID, Mode: p.mode, Timestamp: p.timestamp, Key: key, Index: index}
}

// PlanLocalPoints reports whether the gateway's own replicas can answer GetMany with one point read per key, and then
// fills in reads, which is as long as keys. Only Tidemark's server uses it.
func (c *Client) PlanLocalPoints(reads []meta.PointRead, keys [][]byte, options ReadOptions) bool {
	plan, err := c.planRead(&options, c.time.ReadMonotonic(), 0)
	// Bounded point reads would each choose their own timestamp.
	if err != nil || !c.canReadLocally(&plan) || len(keys) == 0 || len(keys) > 1 && plan.mode != meta.ReadExact || meta.ValidateKeys(keys) != nil {
		return false
	}
	var entries [prefetch.GroupSize]*rangecache.Entry
	for index, key := range keys {
		if index%len(entries) == 0 {
			c.ranges.FindMany(entries[:], keys[index:min(index+len(entries), len(keys))])
		}
		entry := c.correctEntry(entries[index%len(entries)], key, plan.route)
		if !c.hasOwnReplica(entry) {
			return false
		}
		reads[index] = plan.newPointRead(entry.RangeID, key, index)
	}
	return true
}

// NewLocalServedBy describes the answer of a gateway's own replica. Only Tidemark's server uses it.
func (c *Client) NewLocalServedBy(rangeID RangeID, result meta.PointResult) ServedBy {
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
func (b *getBatch) WritePoint(read *meta.PointRead, result meta.PointResult, value []byte, timestamp, expiresAt hlc.Timestamp) bool {
	if len(value) > maxLocalValueBytes {
		return false
	}
	answer := GetResult{IsFound: timestamp != 0, ReadTimestamp: result.Timestamp, ServedBy: b.client.NewLocalServedBy(read.RangeID, result)}
	answer.source = readGeneration{result.Generation, true}
	if answer.IsFound {
		answer.Item = Item{Key: read.Key, Value: value, Timestamp: timestamp, ExpiresAt: expiresAt}
	}
	b.done(read.Index, answer, nil)
	return true
}

// readLocally reports whether the gateway's own replica has answered.
func (r *singleResult) readLocally(client *Client, plan *readPlan, key []byte) bool {
	if !client.canReadLocally(plan) || meta.ValidateKey(key) != nil {
		return false
	}
	if entry := client.ranges.Find(key); client.hasOwnReplica(entry) {
		r.client, r.localReads[0] = client, plan.newPointRead(entry.RangeID, key, 0)
		client.gateway.Local.ReadPoints(r.localReads[:], r)
	}
	return r.localReads[0].IsAnswered
}

// WritePoint implements meta.PointWriter.
func (r *singleResult) WritePoint(read *meta.PointRead, result meta.PointResult, value []byte, timestamp, expiresAt hlc.Timestamp) bool {
	if len(value) > maxLocalValueBytes {
		return false
	}
	if timestamp != 0 {
		row := slices.Concat(read.Key, value)
		r.items[0] = Item{Key: row[:len(read.Key):len(read.Key)], Value: row[len(read.Key):], Timestamp: timestamp, ExpiresAt: expiresAt}
	}
	r.timestamp, r.servedBy[0] = result.Timestamp, r.client.NewLocalServedBy(read.RangeID, result)
	r.source = readGeneration{result.Generation, true}
	return true
}

// localGroupRead is the meta.PointWriter of one readLocalGroups.
type localGroupRead struct {
	*keyRead
	// isLeaseholder is indexed like sortedKeys.
	isLeaseholder []bool
}

// readLocalGroups returns the groups that the gateway's own replicas do not answer in full.
func (r *keyRead) readLocalGroups(groups []keyGroup) []keyGroup {
	if r.plan.mode != meta.ReadExact || !r.client.canReadLocally(&r.plan) {
		return groups
	}
	isLocal := func(group keyGroup) bool {
		return group.end-group.start <= maxLocalGroupLength && r.client.hasOwnReplica(group.entry)
	}
	var reads []meta.PointRead
	for _, group := range groups {
		for index := group.start; index < group.end && isLocal(group); index++ {
			if reads == nil {
				reads = make([]meta.PointRead, 0, len(r.sortedKeys)-index)
			}
			read := r.plan.newPointRead(group.entry.RangeID, r.sortedKeys[index], index)
			read.IsContinuation = index > group.start
			reads = append(reads, read)
		}
	}
	if reads == nil {
		return groups
	}
	local := &localGroupRead{keyRead: r, isLeaseholder: make([]bool, len(r.sortedKeys))}
	r.client.gateway.Local.ReadPoints(reads, local)
	remaining := groups[:0]
	for _, group := range groups {
		var groupReads []meta.PointRead
		if isLocal(group) {
			groupReads, reads = reads[:group.end-group.start], reads[group.end-group.start:]
		}
		if groupReads == nil || !local.finishGroup(groupReads) {
			remaining = append(remaining, group)
		}
	}
	return remaining
}

// WritePoint implements meta.PointWriter. It leaves it to a call to report a limit or a second generation.
func (r *localGroupRead) WritePoint(read *meta.PointRead, result meta.PointResult, value []byte, timestamp, expiresAt hlc.Timestamp) bool {
	if r.checkGeneration(result.Generation) != nil {
		return false
	}
	r.isLeaseholder[read.Index] = result.IsLeaseholder
	if timestamp == 0 {
		return true
	}
	rowBytes := len(read.Key) + len(value)
	if len(value) > maxLocalValueBytes || r.responseBytes+rowBytes > meta.MaxResponseBytes || !r.memory.Reserve(rowBytes) {
		return false
	}
	r.responseBytes, r.heldBytes = r.responseBytes+rowBytes, r.heldBytes+rowBytes
	r.result.Items[r.requestIndexes[read.Index]] = Item{Key: read.Key, Value: slices.Clone(value), Timestamp: timestamp, ExpiresAt: expiresAt}
	return true
}

// finishGroup records who answered the reads of a group. If one is not answered, it drops all their rows and returns false.
func (r *localGroupRead) finishGroup(reads []meta.PointRead) bool {
	if slices.ContainsFunc(reads, func(read meta.PointRead) bool { return !read.IsAnswered }) {
		for i := range reads {
			item := &r.result.Items[r.requestIndexes[reads[i].Index]]
			r.responseBytes -= len(item.Key) + len(item.Value)
			*item = Item{}
		}
		return false
	}
	servedBy := r.client.NewLocalServedBy(reads[0].RangeID, meta.PointResult{IsLeaseholder: r.isLeaseholder[reads[0].Index]})
	servedBy.IsFirstAttempt = !r.isRetried
	r.result.ReadTimestamp, r.result.ServedBy = r.plan.timestamp, append(r.result.ServedBy, servedBy)
	return true
}
