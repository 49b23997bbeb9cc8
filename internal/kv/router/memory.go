package router

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// memoryAccount is what a read of several keys is charged to.
type memoryAccount interface {
	Reserve(byteCount int) bool
	Charge(byteCount int)
	Release(byteCount int)
}

// findReservation returns the memory of the gRPC or HTTP request for which a gateway runs a call, or nil.
func (c *Client) findReservation(ctx context.Context) *budget.Reservation {
	if c.gateway == nil {
		return nil
	}
	return budget.GetReservation(ctx)
}

// getAccount charges a gateway's reads to their callers, so that one caller's rows cannot displace another's.
func (c *Client) getAccount(ctx context.Context) memoryAccount {
	if reservation := c.findReservation(ctx); reservation != nil {
		return reservation
	}
	return c.memory
}

// admitWaitingCall precedes a call that needs a leaseholder, which may be unreachable for the call's whole timeout.
// On a gateway, such calls leave the memory of follower reads.
func (c *Client) admitWaitingCall(ctx context.Context) *Error {
	if reservation := c.findReservation(ctx); reservation != nil && !reservation.MarkWaiting() {
		return budget.ErrExhausted
	}
	return nil
}

// reserveMemory charges a call to Config.MaxPendingBytes.
func (c *Client) reserveMemory(byteCount int) *Error { return c.reserveFrom(c.memory, byteCount) }

func (c *Client) reserveFrom(account memoryAccount, byteCount int) *Error {
	switch {
	case account.Reserve(byteCount):
		return nil
	case account != c.memory:
		return budget.ErrExhausted
	}
	return meta.NewOverloadedError(meta.ReasonMemory, "calls in progress hold %d bytes, and %d more exceed the limit", c.memory.GetUsedBytes(), byteCount)
}
