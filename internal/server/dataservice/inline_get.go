package dataservice

import (
	"bytes"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
	"github.com/tidemark-db/tidemark/internal/net/inlinegrpc"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// InlineGetter answers the calls of KV.Get that this node's own replica can serve at once, from and to their
// encodings. It serves one gRPC connection, and is not safe for concurrent use.
type InlineGetter struct {
	service *Service
	gateway *router.Client
	// reply grows up to maxReplyLength. isTooLarge is true once a part of the response did not fit.
	reply          []byte
	maxReplyLength int
	isTooLarge     bool
}

// NewInlineGetter returns a getter whose answers are those of the KV server of gateway.
func (s *Service) NewInlineGetter(gateway *router.Client) *InlineGetter {
	return &InlineGetter{service: s, gateway: gateway}
}

// AppendResponse is an inlinegrpc.Handler for an authorized call. It leaves every refusal to the KV server.
func (g *InlineGetter) AppendResponse(reply, encodedRequest []byte) (extended []byte, start inlinegrpc.DeferFunc) {
	extended, isMiss := g.readResponse(reply, encodedRequest, g.service.config.Store, true)
	if !isMiss {
		return extended, nil
	}
	return nil, func(finish func(response []byte)) bool { return g.startDiskRead(bytes.Clone(encodedRequest), finish) }
}

// startDiskRead takes one goroutine, where the way through grpc-go and the gateway takes four.
func (g *InlineGetter) startDiskRead(encodedRequest []byte, finish func(response []byte)) bool {
	s := g.service
	if !s.deferredGetTokens.TryAcquire(1) {
		return false
	}
	s.missWorkers.startTask(func() {
		defer s.deferredGetTokens.Release(1)
		response, _ := s.NewInlineGetter(g.gateway).readResponse(nil, encodedRequest, &s.backgroundReader, false)
		finish(response)
	})
	return true
}

// readResponse returns nil unless it has answered. isMiss is true if only isCacheOnly has prevented that.
func (g *InlineGetter) readResponse(reply, encodedRequest []byte, store reader, isCacheOnly bool) (extended []byte, isMiss bool) {
	var request tidemarkv1.GetRequest
	if (aliasingGet{&request}).UnmarshalVT(encodedRequest) != nil || len(request.GetKeys()) > dataprotocol.MaxSmallReadRows {
		return nil, false
	}
	options, err := decodeReadOptions(request.GetOptions())
	if err != nil {
		return nil, false
	}
	read, isLocal := g.gateway.PlanLocalRead(request.GetKeys(), options)
	if !isLocal {
		return nil, false
	}
	read.IsCacheOnly = isCacheOnly
	g.reply, g.maxReplyLength, g.isTooLarge = reply, len(reply)+inlinegrpc.MaxResponseBytes, false
	result, refusal := store.Read(&read, g)
	if refusal != nil {
		return nil, refusal == meta.ErrNotCached
	}
	readCount := g.service.metrics.followerReads
	if result.IsLeaseholder {
		readCount = g.service.metrics.leaseholderReads
	}
	servedBy := []router.ServedBy{g.gateway.NewLocalServedBy(read.RangeID, result)}
	g.appendFields(&tidemarkv1.GetResponse{ReadTimestamp: int64(result.Timestamp), ServedBy: encodeServedBy(servedBy)})
	if g.isTooLarge {
		return nil, false
	}
	readCount.Inc()
	return g.reply, false
}

// WriteRow implements meta.RowWriter.
func (g *InlineGetter) WriteRow(key, value []byte, timestamp hlc.Timestamp) {
	g.appendFields(&tidemarkv1.GetResponse{Items: []*tidemarkv1.Item{{Key: key, Value: value, Timestamp: int64(timestamp)}}})
}

// appendFields relies on protobuf's rule that concatenated encodings decode as the merged message.
func (g *InlineGetter) appendFields(part *tidemarkv1.GetResponse) {
	start, size := len(g.reply), part.SizeVT()
	if g.isTooLarge = g.isTooLarge || start+size > g.maxReplyLength; !g.isTooLarge {
		g.reply = slices.Grow(g.reply, size)[:start+size]
		_, _ = part.MarshalToSizedBufferVT(g.reply[start:]) // It has no failure for this message.
	}
}
