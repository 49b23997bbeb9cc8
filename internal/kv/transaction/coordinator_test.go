package transaction

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func TestOnlyALatePartExtendsTheRecoveryDelay(t *testing.T) {
	writes := []meta.Mutation{{Key: []byte("a")}, {Key: []byte("z"), Value: make([]byte, minLargePartBytes)}}
	info := meta.RangeInfo{Descriptor: &meta.Descriptor{}}
	parts := []Part{{info, meta.Transaction{Writes: writes[:1]}}, {info, meta.Transaction{Writes: writes[1:]}}}
	for name, test := range map[string]struct {
		vote                    meta.Vote
		duration, expectedDelay time.Duration
		expectedRequestCount    int
	}{
		"late part":      {meta.Vote{}, time.Second, time.Second, 1},
		"very late part": {meta.Vote{}, 4 * time.Second, meta.MaxExtraRecoveryDelay, 1},
		"early abort":    {meta.Vote{}, meta.RecoveryDelay / 2, 0, 2},
		"lock wait":      {meta.Vote{HasWaitedForLock: true}, time.Second, 0, 2},
		"split":          {meta.Vote{Ranges: []meta.RangeInfo{info}}, time.Second, 0, 2},
	} {
		const start hlc.Timestamp = 1
		coordinator := NewCoordinator(&meta.Transaction{Writes: writes}, meta.Write{Nonce: 1}, 0, 0)
		test.vote.Kind = meta.VoteAborted
		coordinator.HandleVote(coordinator.BeginAttempt(parts, 1, start, hlc.MaxTimestamp)[1], &test.vote)
		requests := coordinator.BeginAttempt(parts, 2, start.Add(test.duration), hlc.MaxTimestamp)
		if delay := requests[0].ExtraRecoveryDelay; delay != test.expectedDelay || len(requests) != test.expectedRequestCount {
			t.Errorf("%s: %d requests with extra delay %v, expected %d with %v", name, len(requests), delay, test.expectedRequestCount, test.expectedDelay)
		}
	}
}

// An earlier send of the part may have been prepared, and the vote of its commit deleted since.
func TestExpiredPartIsAmbiguousOnlyAfterAResend(t *testing.T) {
	writes := []meta.Mutation{{Key: []byte("a")}, {Key: []byte("z")}}
	info := meta.RangeInfo{Descriptor: &meta.Descriptor{}}
	parts := []Part{{info, meta.Transaction{Writes: writes[:1]}}, {info, meta.Transaction{Writes: writes[1:]}}}
	for isResend, expectedCode := range map[bool]meta.Code{false: meta.CodeUnavailable, true: meta.CodeOutcomeUnknown} {
		coordinator := NewCoordinator(&meta.Transaction{Writes: writes}, meta.Write{Nonce: 1}, 0, 0)
		request := coordinator.BeginAttempt(parts, 1, 1, hlc.MaxTimestamp)[1]
		request.Header.IsRetry = isResend
		coordinator.HandleVote(request, &meta.Vote{Kind: meta.VoteExpired})
		coordinator.Abandon(coordinator.GetLastError())
		if _, err := coordinator.GetResult(); err == nil || err.Code != expectedCode {
			t.Errorf("with IsRetry %v the result is %v, expected code %v", isResend, err, expectedCode)
		}
	}
}
