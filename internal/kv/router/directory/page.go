package directory

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// pageLimitDivisor is how much shorter a page is than one that has timed out.
const pageLimitDivisor = 8

// pageSizer shortens the pages of the directory until they arrive within requestTimeout, whatever the link's rate and the keys' length.
// It is safe for concurrent use.
type pageSizer struct {
	// maxRangeCount is zero until a page has timed out.
	maxRangeCount atomic.Int64
}

// listRanges requests at most limit ranges.
func (s *pageSizer) listRanges(ctx context.Context, service tidemarkv1.DirectoryClient, startKey []byte, limit int) (*tidemarkv1.ListRangesResponse, error) {
	maxRangeCount := int(s.maxRangeCount.Load())
	if maxRangeCount > 0 {
		limit = min(limit, maxRangeCount)
	}
	var header metadata.MD
	startedAt := time.Now()
	response, err := service.ListRanges(ctx, &tidemarkv1.ListRangesRequest{StartKey: startKey, Limit: uint32(limit)}, grpc.Header(&header))
	switch {
	case status.Code(err) == codes.DeadlineExceeded && header != nil: // The node has answered, so the transfer was too slow.
		s.maxRangeCount.Store(int64(max(limit/pageLimitDivisor, 1)))
	case maxRangeCount > 0 && len(response.GetRanges()) == maxRangeCount:
		speedup := int(requestTimeout / 2 / max(time.Since(startedAt), time.Millisecond))
		s.maxRangeCount.Store(int64(min(maxRangeCount*max(speedup, 1), listPageRanges)))
	}
	return response, err
}
