package router

import (
	"slices"
	"sync"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// maxPooledPartCount bounds the parts of a pooled keyParts, and those that wait in it for their connections.
const maxPooledPartCount = 128

// keyParts holds one batch of parts of a GetMany. It queues their first attempts by connection,
// so that each node receives its requests in one packet.
type keyParts struct {
	parts  []readPart
	groups []readGroup
}

var keyPartsPool = sync.Pool{New: func() any { return &keyParts{} }}

func takeKeyParts(partCount int) *keyParts {
	k := keyPartsPool.Get().(*keyParts)
	k.parts = slices.Grow(k.parts[:0], partCount)[:partCount]
	return k
}

// releaseParts may follow only a successful runGroups, which leaves no part in flight.
func (k *keyParts) releaseParts() {
	if cap(k.parts) <= maxPooledPartCount {
		clear(k.parts)
		keyPartsPool.Put(k)
	}
}

// runGroups is multiRead.runParts with one part for each of groups.
func (k *keyParts) runGroups(r *keyRead, groups []keyGroup) *Error {
	client, callerMemory := r.client, r.client.findReservation(r.ctx)
	canQueue := client.canQueueDirectly(&r.plan)
	return r.runBatch(len(groups), 0, func(index int, batch *partBatch) {
		part, group := &k.parts[index], groups[index]
		part.request.Keys, part.isOptional = r.sortedKeys[group.start:group.end], len(groups) > 1
		part.joinBatch(batch, callerMemory)
		part.initializeCall(client, &r.plan, batch.startedAt, batch.finished)
		if part.entry = group.entry; !canQueue || !k.tryAdd(part, batch.startedAt) {
			part.dispatchAttempt(batch.startedAt)
		}
		if index == len(groups)-1 || (index+1)%maxPooledPartCount == 0 {
			k.queueGroups()
		}
	})
}

// canQueueDirectly reports whether a first attempt may skip dispatchAttempt.
func (c *Client) canQueueDirectly(plan *readPlan) bool {
	return !plan.measurement.needsSample && (c.gateway == nil || plan.route != RouteLocal && c.gateway.IsLive())
}

// tryAdd returns false unless part is small, and its first target is another process in the client's region.
func (k *keyParts) tryAdd(part *readPart, now hlc.Instant) bool {
	target := part.chooseTarget(now)
	if target == nil || target.IsInProcess || isRemote(target) || part.request.IsLarge() {
		return false
	}
	part.target = target
	_ = part.prepareAttempt() // It fails only for keys outside part.entry.
	part.countAttempt()
	index := slices.IndexFunc(k.groups, func(group readGroup) bool { return group.conn.GetNode() == target })
	if index < 0 {
		index = len(k.groups)
		k.groups = slices.Grow(k.groups, 1)[:index+1]
		k.groups[index].conn = target.GetConnection()
	}
	k.groups[index].slots = append(k.groups[index].slots, part.newRequest(&part.call, now))
	return true
}

func (k *keyParts) queueGroups() {
	for index, group := range k.groups {
		queuedCount, needsSignal := group.conn.TryQueueReads(group.slots)
		if needsSignal {
			group.conn.SignalWriter()
		}
		for _, declined := range group.slots[queuedCount:] {
			if err := group.conn.SendRequest(declined); err != nil {
				declined.GetAttempt().HandleFailure(err, false)
			}
		}
		clear(group.slots)
		k.groups[index] = readGroup{slots: group.slots[:0]}
	}
	k.groups = k.groups[:0]
}
