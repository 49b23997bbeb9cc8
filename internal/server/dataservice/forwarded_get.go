package dataservice

import (
	"github.com/tidemark-db/tidemark/internal/base/bufferpool"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/net/inlinegrpc"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// newForwardedGet returns the start of a get that another node answers. The goroutine that reads that node's replies
// encodes the response, so the get needs no goroutine of its own. key must stay valid until the start has returned.
func (g *InlineGetter) newForwardedGet(key []byte, options router.ReadOptions) inlinegrpc.DeferFunc {
	return func(finish func(response []byte)) bool {
		g.client.ForwardGet(key, options, func(result router.GetResult, err error) {
			if err != nil {
				finish(nil)
				return
			}
			buffer := bufferpool.TakeBuffer(inlinegrpc.MaxResponseBytes)
			defer bufferpool.RecycleBuffer(buffer)
			finish(appendGetResult(buffer, &result))
		})
		return true
	}
}

// appendGetResult returns nil if the response is too large for an inline reply.
func appendGetResult(buffer []byte, result *router.GetResult) []byte {
	var encoder InlineGetter
	if encoder.beginResponse(buffer); result.IsFound {
		encoder.WriteRow(result.Key, result.Value, result.Timestamp, result.ExpiresAt)
	}
	var servedBy tidemarkv1.ServedBy
	setServedBy(&servedBy, &result.ServedBy)
	encoder.appendFields(&tidemarkv1.GetResponse{
		ReadTimestamp: int64(result.ReadTimestamp), ServedBy: []*tidemarkv1.ServedBy{&servedBy},
		Generation: new(router.GetPointGeneration(result)),
	})
	if encoder.isTooLarge {
		return nil
	}
	return encoder.reply
}
