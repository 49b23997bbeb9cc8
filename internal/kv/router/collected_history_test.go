package router

import (
	"context"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// Each replica of a full follower stops at its own timestamp, and each restart passes over only one of them.
func TestBoundedReadPassesOverReplicasThatLagByManyDifferentTimes(t *testing.T) {
	const newestThreshold Timestamp = 10
	client, options := &Client{time: hlc.NewSystemSource()}, ReadOptions{MinTimestamp: 1}
	result, err := client.runMultiRead(t.Context(), &options, func(context.Context) (ReadResult, *Error) {
		if options.MinTimestamp < newestThreshold {
			return ReadResult{}, &Error{Code: meta.CodeHistoryCollected, Timestamp: options.MinTimestamp + 1}
		}
		return ReadResult{ReadTimestamp: options.MinTimestamp}, nil
	})
	if err != nil || result.ReadTimestamp != newestThreshold {
		t.Fatalf("the read has timestamp %d and error %v, expected timestamp %d", result.ReadTimestamp, err, newestThreshold)
	}
}
