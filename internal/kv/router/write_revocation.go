package router

import (
	"errors"
	"time"

	"github.com/tidemark-db/tidemark/internal/kv/retrypolicy"
)

// The fence of a deletion delays every writer of its interval, and can outlive its caller by meta.MaxNonceLifetime.
// So the client settles it with a further attempt that cannot commit. The range returns the result of an
// earlier attempt with that nonce, or records the refusal, which any delayed attempt then gets.

// unsatisfiableMaxTimestamp is below every commit timestamp.
const unsatisfiableMaxTimestamp = 1

// revokeDeletion returns once the fences of the deletion are settled or have expired, or the client is closed.
func (c *Client) revokeDeletion(fence *writeFence) {
	write := Write{
		Key: fence.deletedSpan.Start, IsDelete: true, revoked: &fence.writeLifetime,
		WriteOptions: WriteOptions{MaxTimestamp: unsatisfiableMaxTimestamp},
	}
	for now := c.time.ReadMonotonic(); now < fence.expiresAt; now = c.time.ReadMonotonic() {
		result := c.runWrites(WithTimeout(c.lifetime, fence.expiresAt.Sub(now)), []Write{write})[0]
		if err, hasFailed := errors.AsType[*Error](result.Err); !hasFailed || retrypolicy.IsRecordedFailure(err) {
			c.fences.settleFences(write.Key, func(other *writeFence) bool { return other.nonce == fence.nonce })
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
