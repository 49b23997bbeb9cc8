package dataservice

import (
	"bytes"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
)

// frameAccess is what one request of the data protocol reads or writes.
type frameAccess struct {
	keys  [][]byte
	spans []meta.Span
	// chargedCount is the number of its keys and intervals that count in the caller's rate.
	chargedCount int
	// isProbe is true for a scan without rows, which returns only a timestamp.
	isProbe bool
	// isRenewal is true for a part that only extends a reservation, in the range of keys[0]. It reads and writes no key.
	isRenewal bool
}

// accessDecoders add the keys of each kind of request to access. A caller with limits is denied every other kind.
var accessDecoders = [1 << 8]func(c *connection, body []byte, access *frameAccess) error{
	dataprotocol.KindPing:    decodeNoAccess,
	dataprotocol.KindCancel:  decodeNoAccess,
	dataprotocol.KindResolve: decodeResolveAccess,
	dataprotocol.KindRead:    decodeReadAccess,
	dataprotocol.KindWrite:   decodeWriteAccess,
	dataprotocol.KindStep:    decodeStepAccess,
}

// inspectFrame counts a request, and applies the caller's limits. If it returns false, it has appended the reply.
func (c *connection) inspectFrame(frame dataprotocol.Frame) bool {
	if c.caller.HasLimits() {
		if requestErr := c.checkLimits(frame); requestErr != nil {
			c.sendError(frame.CallID, requestErr)
			return false
		}
	}
	if frame.Kind == dataprotocol.KindRead {
		c.readCount++
	}
	if frame.Kind == dataprotocol.KindWrite || frame.Kind == dataprotocol.KindStep {
		c.writeCount++
	}
	return true
}

// recordLoad publishes the counts of inspectFrame.
func (c *connection) recordLoad() {
	c.caller.RecordLoad(c.readCount, c.writeCount)
	c.readCount, c.writeCount = 0, 0
}

func (c *connection) checkLimits(frame dataprotocol.Frame) *meta.Error {
	decodeAccess, access := accessDecoders[frame.Kind], &c.access
	if decodeAccess == nil {
		return c.caller.DenyRequest("an identity with limits may not send frames of kind %d", frame.Kind)
	}
	*access = frameAccess{keys: c.accessKeys[:0]}
	// The keys would keep the frame alive.
	defer func() { c.access, c.accessKeys = frameAccess{}, [1][]byte{} }()
	if err := decodeAccess(c, frame.Body, access); err != nil {
		return meta.NewError(meta.CodeInvalidArgument, "request: %v", err)
	}
	if requestErr := c.caller.CheckKeys(access.keys...); requestErr != nil {
		return requestErr
	}
	// The probe of a get may cross the gap between two prefixes. A bound within the gap would let it search for the range's bound.
	if scope := c.caller.GetScope(); !access.isProbe || scope == nil || !scope.ContainsBounds(access.spans[0]) {
		if requestErr := c.caller.CheckSpans(access.spans...); requestErr != nil {
			return requestErr
		}
	}
	if requestErr := c.chargeAccess(access); requestErr != nil {
		return &meta.Error{Code: meta.CodeRateExceeded, Message: requestErr.Message}
	}
	return nil
}

// chargeAccess takes the bounds of a range from the store, so that a client cannot declare a request to be part of a longer interval.
// A part may end beyond its range, as it does after a split, because it causes no work in any other range.
func (c *connection) chargeAccess(access *frameAccess) *meta.Error {
	if access.isRenewal {
		if info, isLocal := c.service.FindRange(access.keys[0]); isLocal {
			return c.caller.ChargeRange(info.Descriptor.RangeID)
		}
		return c.caller.ChargeRate(1)
	}
	if len(access.spans) > 0 {
		span := access.spans[0]
		info, isLocal := c.service.FindRange(span.Start)
		if isLocal && bytes.Equal(info.Descriptor.Span.Start, span.Start) && span.ContainsSpan(info.Descriptor.Span) {
			if requestErr := c.caller.ChargeRange(info.Descriptor.RangeID); requestErr != nil {
				return requestErr
			}
			return c.caller.ChargeRate(access.chargedCount - 1)
		}
	}
	return c.caller.ChargeRate(access.chargedCount)
}

func decodeNoAccess(*connection, []byte, *frameAccess) error { return nil }

// decodeResolveAccess adds no key, because the request names ranges by ID and returns only a timestamp.
func decodeResolveAccess(_ *connection, _ []byte, access *frameAccess) error {
	access.chargedCount = 1
	return nil
}

func decodeReadAccess(c *connection, body []byte, access *frameAccess) error {
	err := c.request.Decode(body)
	if access.keys, access.chargedCount = c.request.Keys, max(len(c.request.Keys), 1); c.request.IsScan {
		access.spans, access.isProbe = []meta.Span{c.request.Span}, c.request.RowLimit == 0
	}
	return err
}

func decodeWriteAccess(_ *connection, body []byte, access *frameAccess) error {
	var request dataprotocol.WriteRequest
	err := request.Decode(body)
	if access.keys, access.chargedCount = append(access.keys, request.Key), 1; request.IsRangeDelete {
		access.spans = []meta.Span{{Start: request.Key, End: request.EndKey}}
	}
	return err
}

// decodeStepAccess charges nothing for a query or a decision, which release locks.
func decodeStepAccess(_ *connection, body []byte, access *frameAccess) error {
	_, request, err := dataprotocol.DecodeStep(body)
	access.keys = slices.AppendSeq(append(access.keys, request.Header.Key), request.Part.VisitKeys)
	for _, participant := range request.Participants {
		access.keys = append(access.keys, participant.Anchor)
	}
	access.spans, access.chargedCount = request.Part.ReadSpans, request.Part.CountItems()
	access.isRenewal = access.chargedCount > 0 && meta.IsRenewal(&request.Header, int(request.ConflictCount))
	return err
}
