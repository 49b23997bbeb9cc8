package server

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/security"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func TestRenewalCountsAsOneKeyOfTheRate(t *testing.T) {
	// The rate takes over a minute to pay for keyCount keys.
	const rate, keyCount = 20, 2000
	c, ctx := startSharedCluster(t, 1), newContext(t)
	for _, protocol := range []string{"data", "grpc"} {
		c.addToken(protocol, security.RoleWriter, security.Limits{Prefixes: [][]byte{[]byte("billing/")}, Rate: rate})
		database, gateway := c.dialClient(protocol), tidemarkv1.NewKVClient(c.dialGRPC(protocol))
		sendCommit := func(lastKey string, conflictCount int) (err error) {
			request := client.CommitRequest{MaxTimestamp: meta.RenewalMaxTimestamp, ConflictCount: conflictCount}
			for index := range keyCount {
				request.Writes = append(request.Writes, client.CommitWrite{Key: fmt.Appendf(nil, "billing/0/%d", index)})
			}
			if request.Writes = append(request.Writes, client.CommitWrite{Key: []byte(lastKey)}); protocol == "data" {
				_, err = database.Commit(ctx, request)
				return err
			}
			message := &tidemarkv1.KVCommitRequest{MaxTimestamp: int64(request.MaxTimestamp), ConflictCount: uint32(conflictCount)}
			for _, write := range request.Writes {
				message.Writes = append(message.Writes, &tidemarkv1.CommitWrite{Key: write.Key})
			}
			_, err = gateway.Commit(ctx, message)
			return err
		}
		for range 3 {
			expectCode(t, sendCommit("billing/9", meta.MinReservingConflicts), meta.CodeTimestampRefused, "max_timestamp")
		}
		expectCode(t, sendCommit("billing0", meta.MinReservingConflicts), meta.CodePermissionDenied, "")
		// With fewer conflicts, the commit is no renewal, and is charged for each key.
		expectCode(t, sendCommit("billing/1", meta.MinReservingConflicts-1), meta.CodeTimestampRefused, "max_timestamp")
		expectCode(t, sendCommit("billing/1", meta.MinReservingConflicts), meta.CodeOverloaded, "exceeded its rate")
	}
}
