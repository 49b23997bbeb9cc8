package dataservice

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

func TestReplicaShortensAScanToItsBuffer(t *testing.T) {
	const byteLimit = 3 << 20
	for poolBytes, isExpectedShortened := range map[int]bool{1 << 20: true, 48 << 20: false} {
		read := &deferredRead{deferredRequest: deferredRequest{memory: budget.NewPool(poolBytes).NewShare().NewReservation()}}
		read.request.IsScan, read.request.ByteLimit = true, byteLimit
		replies := responder{memory: &read.memory}
		isShortened := read.presizeBuffer(&replies, byteLimit)
		if limit := read.request.ByteLimit; isShortened != isExpectedShortened || isShortened == (limit == byteLimit) || limit <= 0 || limit > cap(replies.buffer) {
			t.Errorf("with a pool of %d bytes, isShortened is %t, and the byte limit is %d for a buffer of %d", poolBytes, isShortened, limit, cap(replies.buffer))
		}
	}
}

func TestBusyConnectionLeavesMostMissesToWorkers(t *testing.T) {
	const intervalCount, missesPerInterval = 5, 10
	var limiter attemptLimiter
	now, claimCount := hlc.Instant(time.Second), 0
	if limiter.tryClaim(now, maxInlineKeyCount+1) {
		t.Errorf("the connection's goroutine looks up %d keys", maxInlineKeyCount+1)
	}
	for range intervalCount * missesPerInterval {
		if now = now.Add(inlineKeyInterval / missesPerInterval); limiter.tryClaim(now, 1) {
			claimCount++
		}
	}
	if claimCount != intervalCount {
		t.Errorf("it makes %d attempts in %d intervals, expected one in each", claimCount, intervalCount)
	}
}
