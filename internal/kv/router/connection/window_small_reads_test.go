package connection

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/kv/routepolicy"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
)

func newTestConnection() *Conn {
	c := &Conn{node: &Node{pool: &Pool{}}}
	c.node.location.Store(&Location{IsInRegion: true})
	c.node.connections[0].Store(c)
	return c
}

func checkSmallReads(c *Conn, now hlc.Instant) {
	c.reportSmallReadsLocked(now)
	c.node.limitSmallReads(now)
}

// admitsRead reports whether c takes a further read after a check at now, if delayedCount of its readCount reads have the given age.
func admitsRead(c *Conn, now hlc.Instant, kind RequestKind, readCount, delayedCount int, age time.Duration) bool {
	c.slots = nil
	for index := range readCount {
		sentAt := now
		if index < delayedCount {
			sentAt = now.Add(-age)
		}
		c.slots = append(c.slots, Request{kind: kind, encodedBytes: 1, timing: routepolicy.Attempt{SentAt: sentAt}})
	}
	c.followerReadCount.Store(int32(readCount))
	checkSmallReads(c, now)
	return c.admitLocked(&Request{kind: KindShortRead}) == nil
}

func TestReadsAreRefusedByTheirWaitingTime(t *testing.T) {
	c, now := newTestConnection(), hlc.Instant(time.Hour)
	roundTrip := c.node.GetRoundTrip()
	short, medium, long := roundTrip+maxStandingQueueDelay/2, roundTrip+2*maxStandingQueueDelay, roundTrip+2*maxQueueDelay
	for _, step := range []struct {
		description             string
		pause                   time.Duration
		kind                    RequestKind
		readCount, delayedCount int
		age                     time.Duration
		isExpectedAdmitted      bool
	}{
		{"a short queue on a busy connection", 0, KindShortRead, spillReadCount, spillReadCount, short, true},
		{"a burst", 0, KindShortRead, spillReadCount, spillReadCount, medium, true},
		{"a few reads that wait for the disk", 0, KindShortRead, spillReadCount, minDelayedReadCount - 1, long, true},
		{"slow reads on a connection that is not busy", 0, KindShortRead, spillReadCount - 1, spillReadCount - 1, long, true},
		{"slow large reads", 0, KindLongRead, spillReadCount, spillReadCount, long, true},
		{"a long queue", 0, KindShortRead, spillReadCount, minDelayedReadCount, long, false},
		{"the rest of a stall's queue", 0, KindShortRead, spillReadCount, spillReadCount, medium, true},
		{"another long queue", 0, KindShortRead, spillReadCount, minDelayedReadCount, long, false},
		{"a standing queue", maxBurstDuration, KindShortRead, spillReadCount, spillReadCount, medium, false},
		{"a standing queue with continued refusals", 2 * overloadDuration, KindShortRead, spillReadCount, spillReadCount, medium, false},
		{"a short queue", 0, KindShortRead, spillReadCount - 1, spillReadCount - 1, short, true},
		{"a burst after the overload", overloadDuration, KindShortRead, spillReadCount, spillReadCount, medium, true},
	} {
		now = now.Add(step.pause)
		if isAdmitted := admitsRead(c, now, step.kind, step.readCount, step.delayedCount, step.age); isAdmitted != step.isExpectedAdmitted {
			t.Errorf("isAdmitted is %t after %s", isAdmitted, step.description)
		}
		if c.admitLocked(&Request{kind: KindWrite}) != nil {
			t.Errorf("a write is refused after %s", step.description)
		}
	}
}

func TestReadLimitLastsThroughAGapInTheReplies(t *testing.T) {
	c, now := newTestConnection(), hlc.Instant(time.Hour)
	age := c.node.GetRoundTrip() + 2*maxQueueDelay
	for _, idleDuration := range []time.Duration{0, PingInterval, 2 * PingInterval} {
		c.health.idleDuration, now = idleDuration, now.Add(PingInterval)
		if admitsRead(c, now, KindShortRead, spillReadCount, spillReadCount, age) {
			t.Errorf("a read is admitted behind a queue of %s, with an idleDuration of %s", age, idleDuration)
		}
	}
}

func TestQueueThatHidesFromSomeChecksCountsAsAnOverload(t *testing.T) {
	for hiddenDuration, isExpectedOverload := range map[time.Duration]bool{minQueueAge / 2: true, 2 * minQueueAge: false} {
		const queueDuration = maxBurstDuration / 2
		c, now := newTestConnection(), hlc.Instant(time.Hour)
		for elapsed := time.Duration(0); elapsed < 3*maxBurstDuration; elapsed, now = elapsed+MinCheckInterval, now.Add(MinCheckInterval) {
			age := c.node.GetRoundTrip() + 2*maxQueueDelay
			if elapsed%(queueDuration+hiddenDuration) >= queueDuration {
				age = 0
			}
			admitsRead(c, now, KindShortRead, spillReadCount, spillReadCount, age)
		}
		if isOverload := now < c.node.window.smallReads.overloadedUntil; isOverload != isExpectedOverload {
			t.Errorf("isOverload is %t with a hiddenDuration of %s", isOverload, hiddenDuration)
		}
	}
}

func TestReadsAtTwiceTheCapacityWaitBriefly(t *testing.T) {
	const answersPerMillisecond = 40
	c, now := newTestConnection(), hlc.Instant(time.Hour)
	for elapsed := time.Duration(0); elapsed < 2*time.Second; elapsed, now = elapsed+time.Millisecond, now.Add(time.Millisecond) {
		if elapsed%MaxCheckInterval == 0 {
			checkSmallReads(c, now)
		}
		for count := 0; count < 2*answersPerMillisecond && c.admitLocked(&Request{kind: KindShortRead}) == nil; count++ {
			c.slots = append(c.slots, Request{kind: KindShortRead, encodedBytes: 1, timing: routepolicy.Attempt{SentAt: now}})
			c.followerReadCount.Add(1)
		}
		if len(c.slots) < answersPerMillisecond {
			t.Fatalf("the node has %d reads after %s, expected at least %d", len(c.slots), elapsed, answersPerMillisecond)
		}
		maxWait := 250 * time.Millisecond
		if elapsed > time.Second {
			maxWait = 2 * maxStandingQueueDelay
		}
		if wait := now.Sub(c.slots[0].timing.SentAt); wait > maxWait {
			t.Fatalf("a read has waited %s after %s, expected at most %s", wait, elapsed, maxWait)
		}
		for index := range answersPerMillisecond {
			c.health.recordReply(&c.slots[index], dataprotocol.KindRows, now)
		}
		c.slots = c.slots[answersPerMillisecond:]
		c.followerReadCount.Add(-answersPerMillisecond)
	}
}

func TestSmallAndLargeReadsDoNotCountAgainstEachOther(t *testing.T) {
	c, now := newTestConnection(), hlc.Instant(time.Hour)
	small, large := &Request{kind: KindShortRead}, &Request{kind: KindLongRead, IsLargeRead: true}
	if admitsRead(c, now, KindShortRead, spillReadCount, spillReadCount, time.Second) || c.admitLocked(large) != nil {
		t.Fatal("a queue of small reads must refuse a small read, and admit a large one")
	}
	c.followerReadCount.Store(0)
	for range maxReadsInFlight {
		c.countRequestLocked(large, 1)
	}
	if c.admitLocked(small) != nil || c.admitLocked(large) == nil {
		t.Fatal("a flood of large reads must refuse a large read, and admit a small one")
	}
}

func TestPingCountsAsBehindReadsWhileTheNodeHasARecentQueue(t *testing.T) {
	c, now := newTestConnection(), hlc.Instant(time.Hour)
	age := c.node.GetRoundTrip() + 2*maxQueueDelay
	admitsRead(c, now, KindShortRead, spillReadCount, spillReadCount, age)
	admitsRead(c, now, KindShortRead, spillReadCount/2, spillReadCount/2, age)
	for elapsed, isExpected := range map[time.Duration]bool{0: true, overloadDuration / 2: true, overloadDuration: false} {
		c.health.isPingQueued = true
		if c.addSamplingPingLocked(now.Add(elapsed)); c.health.isPingBehindReads != isExpected {
			t.Errorf("isPingBehindReads is %t at %s after the limit, expected %t", !isExpected, elapsed, isExpected)
		}
	}
}
