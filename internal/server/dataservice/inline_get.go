package dataservice

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
	"github.com/tidemark-db/tidemark/internal/net/inlinegrpc"
	"github.com/tidemark-db/tidemark/internal/net/security"
	"github.com/tidemark-db/tidemark/internal/server/gateway"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// InlineGetter answers the small calls of KV.Get that this node's own replicas can serve, and forwards those of one key
// to a node of the region, from and to their encodings. It serves one gRPC connection, and is not safe for concurrent use.
type InlineGetter struct {
	service *Service
	gateway *gateway.Gateway
	// client checks no limits, so it serves only callers without any.
	client *router.Client
	// reply grows up to maxReplyLength. isTooLarge is true once a part of the response did not fit.
	reply          []byte
	maxReplyLength int
	isTooLarge     bool
	attempts       attemptLimiter
}

// NewInlineGetter returns a getter whose answers are those of the KV server of client.
func (s *Service) NewInlineGetter(client *router.Client) *InlineGetter {
	return &InlineGetter{service: s, gateway: gateway.New(client), client: client}
}

// AppendResponse is an inlinegrpc.Handler for an authorized call. It leaves every error to the KV server.
func (g *InlineGetter) AppendResponse(reply, encodedRequest []byte, caller *security.Caller) (extended []byte, start inlinegrpc.DeferFunc) {
	points := inlinePointsPool.Get().(*inlinePoints)
	defer inlinePointsPool.Put(points)
	request := tidemarkv1.GetRequest{Keys: points.keys[:0]}
	if (aliasingGet{&request}).UnmarshalVT(encodedRequest) != nil || len(request.GetKeys()) > dataprotocol.MaxSmallReadRows {
		return nil, nil
	}
	options, err := decodeReadOptions(request.GetOptions())
	if err != nil || !caller.CanRead(request.GetKeys()) {
		return nil, nil
	}
	defer func() {
		// The KV server accounts for the calls that are left to it.
		if extended != nil {
			caller.RecordRead(len(request.GetKeys()))
		} else if start != nil && caller != nil {
			start = recordOnStart(start, *caller, len(request.GetKeys()))
		}
	}()
	if extended = points.appendResponse(g, reply, request.GetKeys(), options); extended != nil {
		return extended, nil
	}
	if keys := request.GetKeys(); len(keys) == 1 && !caller.HasLimits() && g.client.CanForwardGet(keys[0], options) {
		return nil, g.newForwardedGet(keys[0], options)
	}
	// What remains is bounded gets of several keys, and cache misses.
	read, isLocal := g.gateway.PlanLocalRead(slices.Clone(request.GetKeys()), options)
	if !isLocal {
		return nil, nil
	}
	get := &deferredGet{getter: InlineGetter{service: g.service, gateway: g.gateway}, read: read}
	if g.service.diskQueue.HasCapacity() && g.attempts.tryClaim(g.service.config.Time.ReadMonotonic(), len(read.Keys)) {
		get.read.Blocks = &get.blocks
	}
	extended, isMiss := get.tryAnswer(reply, g.service.config.Store)
	if !isMiss {
		return extended, nil
	}
	return nil, get.startGet
}

// recordOnStart copies caller, which would otherwise be allocated for every inline get.
func recordOnStart(start inlinegrpc.DeferFunc, caller security.Caller, keyCount int) inlinegrpc.DeferFunc {
	return func(finish func(response []byte)) bool {
		isStarted := start(finish)
		if isStarted {
			caller.RecordRead(keyCount)
		}
		return isStarted
	}
}

// readResponse returns nil unless it has answered. isMiss is true if only isCacheOnly has prevented that.
func (g *InlineGetter) readResponse(reply []byte, read *meta.Read, store reader, isCacheOnly bool) (extended []byte, isMiss bool) {
	read.IsCacheOnly = isCacheOnly
	g.beginResponse(reply)
	result, requestErr := store.Read(read, g)
	if requestErr != nil {
		return nil, requestErr == meta.ErrNotCached
	}
	g.appendFields(&tidemarkv1.GetResponse{ReadTimestamp: int64(result.Timestamp), Generation: new(uint32(result.Generation))})
	if g.appendServedBy(read.RangeID, result.IsLeaseholder); result.IsLeaseholder {
		return g.finishResponse(1, 0), false
	}
	return g.finishResponse(0, 1), false
}

func (g *InlineGetter) beginResponse(reply []byte) {
	g.reply, g.maxReplyLength, g.isTooLarge = reply, len(reply)+inlinegrpc.MaxResponseBytes, false
}

// finishResponse counts the ranges that were read, by the role of their replicas. It returns nil if the response is too large.
func (g *InlineGetter) finishResponse(leaseholderCount, followerCount int) []byte {
	if g.isTooLarge {
		return nil
	}
	g.service.metrics.leaseholderReads.Add(float64(leaseholderCount))
	g.service.metrics.followerReads.Add(float64(followerCount))
	return g.reply
}

func (g *InlineGetter) appendServedBy(rangeID meta.RangeID, isLeaseholder bool) {
	var message tidemarkv1.ServedBy
	setServedBy(&message, new(g.gateway.NewLocalServedBy(rangeID, meta.PointResult{IsLeaseholder: isLeaseholder})))
	g.appendFields(&tidemarkv1.GetResponse{ServedBy: []*tidemarkv1.ServedBy{&message}})
}

// WriteRow implements meta.RowWriter.
func (g *InlineGetter) WriteRow(key, value []byte, timestamp, expiresAt hlc.Timestamp) {
	g.appendFields(&tidemarkv1.GetResponse{Items: []*tidemarkv1.Item{{Key: key, Value: value, Timestamp: int64(timestamp), ExpiresAt: int64(expiresAt)}}})
}

// appendFields relies on protobuf's rule that concatenated encodings decode as the merged message.
func (g *InlineGetter) appendFields(part *tidemarkv1.GetResponse) {
	start, size := len(g.reply), part.SizeVT()
	if g.isTooLarge = g.isTooLarge || start+size > g.maxReplyLength; !g.isTooLarge {
		g.reply = slices.Grow(g.reply, size)[:start+size]
		_, _ = part.MarshalToSizedBufferVT(g.reply[start:]) // It has no failure for this message.
	}
}
