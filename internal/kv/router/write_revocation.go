package router

import (
	"errors"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/kv/retrypolicy"
)

// A fence can outlive its caller by meta.MaxNonceLifetime. So the client settles it with a revocation: a further attempt
// that cannot commit. The range returns the result of an earlier attempt with that nonce, or records the refusal,
// which any delayed attempt then gets. A deletion of an interval is revoked when it fails, since its fence delays
// every writer of the interval. Any other write is revoked when a later one finds its fence.
// For a commit, the revocation is a write of its lowest key. It waits for the lock of a prepared part, and so for its decision.

// unsatisfiableMaxTimestamp is below every commit timestamp.
const unsatisfiableMaxTimestamp = 1

func (f *writeFence) newRevocation() Write {
	return Write{
		Key: []byte(f.key), IsDelete: true, revoked: &f.writeLifetime,
		WriteOptions: WriteOptions{MaxTimestamp: unsatisfiableMaxTimestamp},
	}
}

// settleRevokedWrite settles the fences with the nonce of fence, and returns true, if the replicas have recorded result.
func (c *Client) settleRevokedWrite(fence *writeFence, result WriteResult) bool {
	if err, hasFailed := errors.AsType[*Error](result.Err); hasFailed && !retrypolicy.IsRecordedFailure(err) {
		return false
	}
	c.fences.settleFences([]byte(fence.key), func(other *writeFence) bool { return other.nonce == fence.nonce })
	return true
}

// startRevocations starts one revocation for each unexpired fence that has none in progress. It does not block.
func (c *Client) startRevocations(fences []*writeFence, now hlc.Instant) {
	for _, fence := range fences {
		// A request ID belongs to its caller, whose repeat would get the recorded refusal.
		if fence = fence.getHomeFence(); fence.nonce == 0 || now >= fence.expiresAt || fence.isRevoking.Swap(true) {
			continue
		}
		pending := c.writeCalls.Get().(*writeCall)
		pending.done = func(result WriteResult) {
			c.settleRevokedWrite(fence, result)
			fence.isRevoking.Store(false)
		}
		pending.beginCall(c, new(fence.newRevocation()), now, fence.expiresAt, fence.settled, false)
	}
}

// revokeDeletion returns once the fences of the deletion are settled or have expired, or the client is closed.
func (c *Client) revokeDeletion(fence *writeFence) {
	for now := c.time.ReadMonotonic(); now < fence.expiresAt; now = c.time.ReadMonotonic() {
		result := c.runWrites(WithTimeout(c.lifetime, fence.expiresAt.Sub(now)), []Write{fence.newRevocation()})[0]
		if c.settleRevokedWrite(fence, result) {
			return
		}
		select {
		case <-time.After(maxBackoff):
		case <-c.lifetime.Done():
			return
		}
	}
}

// beginRevocation sends the write as a retry of revoked, without waiting for fences.
func (w *writeCall) beginRevocation(revoked *writeLifetime) {
	w.request.Nonce, w.request.Expiration, w.lifetime = revoked.nonce, revoked.expiration, writeLifetime{}
	w.retry.IsAmbiguous, w.retry.LastError = true, errCanceled
	w.retryAttempt()
}
