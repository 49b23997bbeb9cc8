package dataservice

import (
	"sync/atomic"

	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
)

// maxBurstBytes of large replies may be on their way ahead of a small one. It holds the largest page of a scan.
const maxBurstBytes = 4 << 20

// replyBurst decides which replies to a gateway are deferred (dataprotocol.ReadRequest.DefersLargeReply). It is safe for concurrent use.
//
// A burst ends with a ping. The gateway sends the next ping only after the pong, which follows the burst's replies.
// So an occasional large reply takes one round trip, and a link of any speed has at most two bursts queued.
type replyBurst struct{ sentBytes atomic.Int64 }

// getSmallReplyBytes grows with the number of rows, so that an ordinary page of a scan is small.
// A scan's reply of over twice its byte limit is not: it ends in a large row, which the client may not need.
func getSmallReplyBytes(request *dataprotocol.ReadRequest) int {
	const minBytes, bytesPerRow, maxBytes = 128 << 10, 1 << 10, 1 << 20
	return min(max(len(request.Keys)*bytesPerRow, min(request.RowLimit*bytesPerRow, 2*request.ByteLimit), minBytes), maxBytes)
}

// getMaxRowBytes returns the size of the largest reply to request that is not deferred.
func (b *replyBurst) getMaxRowBytes(request *dataprotocol.ReadRequest) int {
	return max(getSmallReplyBytes(request), maxBurstBytes-int(b.sentBytes.Load()))
}

// countReply follows a reply that was not deferred.
func (b *replyBurst) countReply(request *dataprotocol.ReadRequest, rowBytes int) {
	if request.DefersLargeReply && rowBytes > getSmallReplyBytes(request) {
		b.sentBytes.Add(int64(rowBytes))
	}
}
