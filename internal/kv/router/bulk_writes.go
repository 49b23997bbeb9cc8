package router

import "context"

// A node divides its capacity among connections, and all callers of a gateway share the gateway's. So the writes of callers that
// have many in progress use a separate connection, where only they are delayed and refused.

// minBulkBytes is well below the lowest share of a connection.
const minBulkBytes = 256 << 10

// isBulkCaller reports whether a gateway's caller has over minBulkBytes of requests in progress, apart from the first of writes.
func (c *Client) isBulkCaller(ctx context.Context, writes []Write) bool {
	reservation := c.findReservation(ctx)
	if reservation == nil {
		return false
	}
	byteCount := reservation.GetOtherWaitingBytes()
	for i := 1; i < len(writes); i++ {
		byteCount += callOverheadBytes + len(writes[i].Key) + len(writes[i].Value)
	}
	return byteCount > minBulkBytes
}
