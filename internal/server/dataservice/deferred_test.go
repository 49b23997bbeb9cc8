package dataservice

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/budget"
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
