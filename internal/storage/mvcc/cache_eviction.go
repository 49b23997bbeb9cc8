package mvcc

import "github.com/tidemark-db/tidemark/internal/storage/mvcc/ring"

// An eviction step relocates at most these multiples of the bytes that it must free.
const (
	referencedRelocationFactor   = 16
	unreferencedRelocationFactor = 4
)

// evictLocked frees the oldest records if the ring is full, in time proportional to the bytes freed.
//
// It is the CLOCK algorithm: a live record that was read is relocated to the head. While a quarter of the ring
// holds superseded versions, records that were not read are relocated too, so that overwrites do not push out
// data that fits.
func (c *cache) evictLocked() {
	position, head := c.ring.GetTail(), c.ring.GetHead()
	excessBytes := int(head-position) - c.evictionBytes
	if excessBytes <= 0 {
		return
	}
	if c.isWarming.Load() {
		c.isWarming.Store(false)
	}
	targetBytes, freedBytes, relocatedBytes := excessBytes+c.evictionStepBytes, 0, 0
	for prefetchedEnd := position; freedBytes < targetBytes && position < head; {
		if position == prefetchedEnd {
			prefetchedEnd = c.prefetchRelocationsLocked(position, head)
		}
		r := getRecord(c.ring, position)
		flags, sizeBytes, relocationFactor := r.flags.Load(), r.getSize(), 0
		if flags&flagReferenced != 0 {
			relocationFactor = referencedRelocationFactor
		} else if c.liveBytes < c.evictionBytes/4*3 {
			relocationFactor = unreferencedRelocationFactor
		}
		switch {
		case flags&flagLive == 0:
			freedBytes += sizeBytes
		case relocatedBytes < relocationFactor*targetBytes && c.relocateRecordLocked(position):
			relocatedBytes += sizeBytes
		case r.kind == kindRun:
			c.removeRunLocked(position)
			freedBytes += sizeBytes
		default:
			c.retireRecordLocked(position) // the new tail empties its slot
			freedBytes += sizeBytes
		}
		position += ring.Address(sizeBytes)
	}
	c.runs.publishChanges() // no reader with the new tail may get an index that points below it
	c.ring.FreeBefore(position)
}

// prefetchRelocationsLocked prefetches the buckets of the next live records, and returns where those end.
func (c *cache) prefetchRelocationsLocked(position, end ring.Address) ring.Address {
	var hashes [prefetchCount]keyHash
	liveCount := 0
	for count := 0; count < prefetchCount && position < end; count++ {
		r := getRecord(c.ring, position)
		if r.isLive() {
			hashes[liveCount] = hashKey(r.getKey())
			liveCount++
		}
		position += ring.Address(r.getSize())
	}
	c.table.prefetchBuckets(hashes[:liveCount])
	return position
}

// relocateRecordLocked replaces a live record by a copy at the head, and returns false if there is no room.
func (c *cache) relocateRecordLocked(address ring.Address) bool {
	original := getRecord(c.ring, address)
	newAddress, r := c.allocateRecordLocked(original.kind, original.getKey(), int(original.valueLength), original.timestamp)
	if r == nil {
		return false
	}
	r.previous, r.jump, r.jumpTimestamp, r.jumpLevel = original.previous, original.jump, original.jumpTimestamp, original.jumpLevel
	if r.kind == kindRun {
		// The hints start empty, because readers may be changing those of the original.
		listBytes := copy(r.getValue(), run{record: original}.getList())
		clear(r.getValue()[listBytes:])
		c.retireRecordLocked(address)
		c.activateRecordLocked(newAddress)
		c.runs.addRun(newAddress)
		return true
	}
	copy(r.getValue(), original.getValue())
	hash := hashKey(r.getKey())
	slot, _ := c.table.findRow(hash, r.getKey(), address)
	c.setRowLocked(slot, hash, newAddress)
	return true
}
