package transaction

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// newWideTransaction writes one of the longest keys in each of the most ranges. All keys and boundaries begin with prefix.
func newWideTransaction(prefix string) (whole *meta.Transaction, boundaries []string) {
	whole = &meta.Transaction{}
	for index := range meta.MaxTransactionRanges {
		boundaries = append(boundaries, fmt.Sprintf("%s%03d", prefix, index))
		whole.Writes = append(whole.Writes, meta.Mutation{Key: []byte(padKey(boundaries[index]))})
	}
	return whole, boundaries[1:]
}

func checkAttemptSize(requests []*meta.StepRequest) error {
	sizeBytes := 0
	for _, request := range requests {
		sizeBytes += len(request.AppendTo(nil))
	}
	if sizeBytes > meta.MaxTransactionBytes {
		return fmt.Errorf("the parts of a commit of 512 KiB have %d bytes, expected at most %d", sizeBytes, meta.MaxTransactionBytes)
	}
	return nil
}

func TestWideCommitDoesNotRepeatItsLongKeysInEveryPart(t *testing.T) {
	whole, boundaries := newWideTransaction(strings.Repeat("p", 2*minShortAnchorBytes))
	requests := beginFirstAttempt(t, whole, boundaries)
	testkit.RequireNoError(t, checkAttemptSize(requests))
	for index, part := range partitionAt(t, whole, boundaries) {
		if request := requests[index]; !part.Range.Descriptor.Span.ContainsKey(request.Header.Key) || request.HasShortAnchor() != (index > 0) {
			t.Errorf("part %d has the anchor %.200q, expected one in its range, and short except in the home part", index, request.Header.Key)
		}
	}
}

func TestKnownIssueWideCommitRepeatsLongCommonPrefixes(t *testing.T) {
	whole, boundaries := newWideTransaction(strings.Repeat("p", 4000))
	testkit.RequireKnownIssue(t, checkAttemptSize(beginFirstAttempt(t, whole, boundaries)))
}

func TestRefusedShortAnchorsAreRepeatedInFullOnce(t *testing.T) {
	for _, code := range []meta.Code{meta.CodeInvalidArgument, meta.CodePermissionDenied} {
		whole, boundaries := newWideTransaction("")
		parts, coordinator := partitionAt(t, whole, boundaries), NewCoordinator(whole, meta.Write{Nonce: 1}, 0, 0)
		for attemptIndex, expected := range []Status{StatusNeedsAttempt, StatusDone} {
			request := coordinator.BeginAttempt(parts, meta.Nonce(1+attemptIndex), 1, hlc.MaxTimestamp-1)[1]
			if coordinator.HandleError(request, meta.NewError(code, "refused")); coordinator.GetStatus() != expected || request.HasShortAnchor() != (attemptIndex == 0) {
				t.Fatalf("attempt %d with an anchor of %d bytes has status %d after %s, expected %d", attemptIndex, len(request.Header.Key), coordinator.GetStatus(), code, expected)
			}
		}
	}
}

func TestSplitBetweenAShortAnchorAndItsKeyDividesTheLock(t *testing.T) {
	var lock Lock[bool]
	lock.SetStep(&meta.Step{Kind: meta.StepPrepare, Part: meta.Transaction{Writes: []meta.Mutation{{Key: []byte("mm")}}}, Participants: []meta.Participant{{Anchor: []byte("m")}}})
	for splitKey, expected := range map[string]bool{"m": false, "ma": true, "mm": true, "mn": false} {
		if lock.IsDividedBy([]byte(splitKey)) != expected {
			t.Errorf("IsDividedBy(%q) is %t, expected %t", splitKey, !expected, expected)
		}
	}
}
