package dataservice

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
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
func (g *InlineGetter) AppendResponse(reply, encodedRequest []byte) (extended []byte, isAnswered bool) {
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
	read.IsCacheOnly = true
	g.reply, g.maxReplyLength, g.isTooLarge = reply, len(reply)+inlinegrpc.MaxResponseBytes, false
	result, refusal := g.service.config.Store.Read(&read, g)
	if refusal != nil {
		return nil, false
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
	return g.reply, true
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
