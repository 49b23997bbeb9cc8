package transaction

import (
	"bytes"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// explainFailure returns the error that the caller sees.
func (c *Coordinator) explainFailure(failure *meta.Failure) (requestErr *meta.Error) {
	switch failure.Kind {
	case meta.FailureConflict:
		requestErr = explainConflict(c.whole, failure)
	case meta.FailureAddition:
		requestErr = explainAddition(c.whole, failure)
	case meta.FailureTimestampBound:
		if c.refusal == nil {
			return c.header.NewTimestampBoundError(failure.Timestamp)
		}
		if requestErr = meta.NewError(c.refusal.Code, "%s", c.refusal.Message); requestErr.Code != meta.CodeTimestampRefused {
			return requestErr
		}
	case meta.FailureHistoryCollected:
		requestErr = meta.NewError(meta.CodeHistoryCollected, "read_timestamp %d is below the oldest retained timestamp, %d",
			c.whole.ReadTimestamp, failure.Timestamp)
	case meta.FailureRequestIDExpired:
		requestErr = c.header.RequestID.NewExpiredError(failure.Timestamp)
		requestErr.Code = meta.CodeOutcomeUnknown
		return requestErr
	}
	requestErr.Timestamp = failure.Timestamp
	return requestErr
}

func explainAddition(whole *meta.Transaction, failure *meta.Failure) *meta.Error {
	for _, write := range whole.Writes {
		if write.IsAddition && meta.HashKey(write.Key) == failure.KeyHash {
			return meta.NewAdditionError(write.Key, write.Delta)
		}
	}
	return meta.NewError(meta.CodeConditionFailed, "an addition of an earlier commit with the same request_id has failed")
}

func explainConflict(whole *meta.Transaction, failure *meta.Failure) (requestErr *meta.Error) {
	key := failure.Key
	if len(key) > 0 && !whole.Overlaps(newClosedSpan(key, key)) {
		key = nil // The recorded conflict of a request ID can be that of another identity's commit.
	}
	for candidate := range whole.VisitKeys {
		if len(key) == 0 && meta.HashKey(candidate) == failure.KeyHash {
			key = bytes.Clone(candidate)
		}
	}
	checkIndex := slices.IndexFunc(whole.Checks, func(check meta.Check) bool {
		return bytes.Equal(check.Key, key) && check.IfTimestamp != failure.Timestamp
	})
	switch {
	case len(key) == 0:
		return meta.NewError(meta.CodeConditionFailed, "an earlier attempt found that a key has changed since read_timestamp %d", whole.ReadTimestamp)
	case checkIndex >= 0:
		requestErr = meta.NewError(meta.CodeConditionFailed, "the version of key %.64q is %d, not if_timestamp %d",
			key, failure.Timestamp, whole.Checks[checkIndex].IfTimestamp)
	default:
		requestErr = meta.NewError(meta.CodeConditionFailed, "key %.64q has changed since read_timestamp %d", key, whole.ReadTimestamp)
	}
	requestErr.Key = key
	return requestErr
}
