package router

import (
	"cmp"
	"time"
)

// A node sends nothing while it receives a request, and a proxy hides the progress of the upload from the client.
// So the silence that a large request explains is estimated from earlier ones.
const (
	// uploadTimePerByte is the least that is allowed, and is that of a link of 1 MB/s.
	uploadTimePerByte = time.Microsecond
	// maxUploadTimePerByte is that of a link of 25 KB/s. It bounds the effect of a pause that is taken for a slow upload.
	maxUploadTimePerByte = 40 * time.Microsecond
	// minTimedUploadBytes is the size from which a request counts as large.
	minTimedUploadBytes = 16 << 10
)

// uploadSample allows timeout for a request of byteCount bytes or more, and a proportional time for a smaller one.
type uploadSample struct {
	byteCount int
	timeout   time.Duration
}

// initialUpload allows the largest value about the time that the lease of a failed node takes to move.
var initialUpload = &uploadSample{byteCount: 1 << 20, timeout: 3 * time.Second}

func (n *node) getUploadSample() *uploadSample { return cmp.Or(n.upload.Load(), initialUpload) }

// getUploadTimeout returns how long the node may be silent because it receives a request of byteCount bytes.
func (n *node) getUploadTimeout(byteCount int) time.Duration {
	sample := n.getUploadSample()
	return max(time.Duration(byteCount)*uploadTimePerByte, sample.timeout/time.Duration(sample.byteCount)*time.Duration(min(byteCount, sample.byteCount)))
}

// recordUploadLocked follows the reply to a request of byteCount bytes, also if its call has stopped waiting.
func (c *connection) recordUploadLocked(byteCount int) {
	if byteCount < minTimedUploadBytes {
		return
	}
	c.updateUploadSampleLocked(byteCount)
	if c.health.uploadCount--; c.health.uploadCount == 0 {
		c.health.largestRequestBytes = minTimedUploadBytes - 1
	}
}

// updateUploadSampleLocked takes the silence since the last large reply for the upload of byteCount bytes.
// The timeout rises to twice the observed silence. It falls by half, and only after a request of a similar size.
func (c *connection) updateUploadSampleLocked(byteCount int) {
	if byteCount < minTimedUploadBytes {
		return
	}
	observed, allowed := 2*c.health.longestIdleDuration, c.node.getUploadTimeout(byteCount)
	c.health.longestIdleDuration = 0
	if observed > allowed || 2*byteCount >= c.node.getUploadSample().byteCount {
		c.node.upload.Store(&uploadSample{byteCount: byteCount, timeout: min(max(observed, allowed/2), time.Duration(byteCount)*maxUploadTimePerByte)})
	}
}
