package router

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/retrypolicy"
	"github.com/tidemark-db/tidemark/internal/kv/router/connection"
	"github.com/tidemark-db/tidemark/internal/kv/transaction"
)

const (
	// commitItemBytes is what a commit is charged for each write, check and read, besides its keys and values.
	commitItemBytes = 256
	// No attempt starts in the last 1/lateAttemptDivisor of the timeout, where it would turn a definite failure into an unknown outcome.
	lateAttemptDivisor = 10
)

var errAttemptsAborted = meta.NewError(meta.CodeUnavailable, "the commit timed out before one attempt had prepared all its ranges")

// commitCall drives a transaction.Coordinator. It runs on the caller's goroutine, one commitAttempt at a time.
type commitCall struct {
	// call has the policy and the deadline of the steps. It is never dispatched itself.
	call
	ctx         context.Context //nolint:containedctx // A commitCall lives for one call.
	whole       meta.Transaction
	header      meta.Write
	coordinator *transaction.Coordinator
	// lifetime is that of all attempts that may commit.
	lifetime writeLifetime
	// availableAt is startedAt, or the end of the last wait for an unavailable range.
	availableAt   hlc.Instant
	needsOneRange bool
	// class and sizeBytes are the Class and the Cost of the commit's tickets.
	class     connection.Class
	sizeBytes int
	// partitionBytes is the memory that is reserved for what the parts of an attempt add to whole.
	partitionBytes int
	// refusal is nil unless planAttempt has refused a commit whose request ID the home range must look up first.
	refusal *Error
	// canceledAttempt is nil unless ctx was canceled during an attempt.
	canceledAttempt *commitAttempt
}

// Commit implements client.Client.Commit.
func (c *Client) Commit(ctx context.Context, request CommitRequest) (Timestamp, error) {
	now := c.time.ReadMonotonic()
	commit := &commitCall{ctx: ctx, availableAt: now, needsOneRange: request.needsOneRange, call: call{
		client: c, callPolicy: callPolicy{Policy: retrypolicy.Policy{Route: RouteLeaseholder, Kind: retrypolicy.KindIdempotentWrite}},
		startedAt: now, deadline: c.getDeadline(ctx, now), canceled: ctx.Done(),
	}}
	timestamp, err := commit.runCommit(&request)
	if err != nil && err.Code == meta.CodeUnavailable {
		// The end of the client's lifetime ends each wait like a timeout, but no retry can succeed.
		err = cmp.Or(c.getStopError(), err)
	}
	return timestamp, AddContextError(ctx, exportError(err))
}

func (c *commitCall) runCommit(request *CommitRequest) (_ Timestamp, err *Error) {
	if c.whole, c.header, err = request.buildTransaction(); err != nil {
		return 0, err
	}
	if err := c.client.admitWaitingCall(c.ctx); err != nil {
		return 0, err
	}
	c.sizeBytes = callOverheadBytes + c.whole.GetSizeBytes() + commitItemBytes*c.whole.CountItems()
	if err := c.client.reserveMemory(c.sizeBytes); err != nil {
		return 0, err
	}
	defer c.client.memory.Release(c.sizeBytes)
	c.key, c.isBulk = c.header.Key, c.client.isBulkCaller(c.ctx, nil) || c.client.gateway != nil && c.sizeBytes > minBulkBytes
	sharing := c.chooseSharing()
	c.chooseClass(c.client.commits.writers.addWriter(&c.whole, sharing, 1))
	defer c.client.commits.writers.addWriter(&c.whole, sharing, -1)
	// A renewal writes nothing, so it has no order among the writes of its keys.
	isRenewal := meta.IsRenewal(&c.header, request.ConflictCount)
	if !isRenewal {
		if err := c.waitForEarlierWrites(); err != nil {
			return 0, err
		}
	}
	parts, err := c.planAttempt()
	if err != nil {
		return 0, err
	}
	c.header.PreviousCommit = max(c.header.PreviousCommit, c.client.getEarlierCommitBound())
	conflictCount := uint8(min(request.ConflictCount, math.MaxUint8))
	c.coordinator = transaction.NewCoordinator(&c.whole, c.header, request.FirstReadTimestamp, conflictCount)
	c.coordinator.SetSharing(c.chooseSharing()) // planAttempt may have learned of a finalization.
	timestamp, err := c.runAttempts(parts)
	c.client.memory.Release(c.partitionBytes)
	if !isRenewal {
		c.updateFences(timestamp, err)
	}
	return timestamp, err
}

func (c *commitCall) chooseSharing() meta.LockSharing {
	if !c.client.isVersionActive(clusterversion.SharedWriteLocks) {
		return meta.SharingNone
	}
	return transaction.ChooseSharing(&c.header)
}

// waitForEarlierWrites waits for the fences of all written keys, and for the MinTimestamp.
func (c *commitCall) waitForEarlierWrites() *Error {
	for i := range c.whole.Writes {
		if err := c.waitForFences(&c.header, c.client.findFences(c.whole.Writes[i].Key, c.startedAt)); err != nil {
			return err
		}
	}
	if startAt := c.getEarliestStart(&c.header, c.startedAt); startAt > c.startedAt && !c.waitUntil(startAt, nil) {
		return errMinTimestampNotReached
	}
	return nil
}

func (c *commitCall) runAttempts(parts []transaction.Part) (Timestamp, *Error) {
	for {
		var tickets []commitTicket
		err := c.reservePartitionMemory(parts)
		if err == nil {
			tickets, err = c.acquireTickets(parts)
		}
		if err != nil {
			c.coordinator.Abandon(err)
			return c.coordinator.GetResult()
		}
		if c.refusal != nil {
			c.coordinator.RecordRefusal(c.refusal)
		}
		lifetime, present := c.chooseLifetime(&c.header, meta.MaxRequestLifetime)
		requests := c.coordinator.BeginAttempt(parts, generateNonce(), present, lifetime.expiration)
		if header := &requests[0].Header; !header.IsRetry { // The coordinator has chosen an expiration within lifetime.
			c.lifetime = lifetime
			c.lifetime.expiration, c.lifetime.expiresAt = header.Expiration, lifetime.expiresAt.Add(header.Expiration.Sub(lifetime.expiration))
		}
		attempt := &commitAttempt{template: c.call, tickets: tickets, coordinator: c.coordinator, finished: make(chan struct{})}
		attempt.sendSteps(requests)
		if !c.client.waitForCall(c.ctx, attempt.finished) {
			// The attempt sends no further part, but goes on, so that its locks are released as soon as it has all votes.
			attempt.cancelScheduledStart()
			c.canceledAttempt = attempt
			return 0, newUnknownOutcomeError(errCanceled, c.lifetime.expiration)
		}
		if c.coordinator.GetStatus() == transaction.StatusDone {
			return c.coordinator.GetResult()
		}
		c.retry.LastError = c.coordinator.GetLastError()
		if err = c.waitForRetry(); err == nil {
			parts, err = c.planAttempt()
		}
		if err != nil {
			c.coordinator.Abandon(err)
			return c.coordinator.GetResult()
		}
	}
}

// reservePartitionMemory charges the call for the range boundaries and the anchors that parts repeat.
func (c *commitCall) reservePartitionMemory(parts []transaction.Part) *Error {
	if len(parts) <= 1 {
		return nil
	}
	addedBytes := c.coordinator.MeasureAttempt(parts) - c.whole.GetSizeBytes() - c.partitionBytes
	if addedBytes <= 0 {
		return nil
	}
	err := c.client.reserveMemory(addedBytes)
	if err == nil {
		c.partitionBytes += addedBytes
	}
	return err
}

// waitForRetry pauses like pauseCall, unless the last attempt was aborted without an error. An error ends the commit.
func (c *commitCall) waitForRetry() *Error {
	cause, now := c.retry.LastError, c.client.time.ReadMonotonic()
	elapsed, remaining := now.Sub(c.startedAt), c.deadline.Sub(now)
	if cause != nil && cause.Code == meta.CodeOutcomeUnknown {
		c.retry.IsAmbiguous = true
	}
	switch isExpired := cause != nil && cause.Code == meta.CodeWriteExpired; {
	case c.retry.IsAmbiguous && isExpired && cause.Timestamp > c.lifetime.expiration:
		return cause
	case !c.retry.IsAmbiguous && (cause == nil || isExpired) && remaining < elapsed/lateAttemptDivisor:
		return errAttemptsAborted
	case cause == nil:
		return nil
	case !c.retry.IsAmbiguous && cause.Code == meta.CodeOverloaded && (now > c.getOverloadDeadline() || !cause.IsCapacityError()):
		// The windows limit these retries. The retry budget would fail the backlog of a failover.
		return cause
	}
	backoff := min(max(elapsed/4, connection.MinCheckInterval), maxBackoff)
	if c.waitUntil(now.Add(backoff/2+rand.N(backoff/2)), nil) {
		if cause.Code != meta.CodeOverloaded {
			c.availableAt = c.client.time.ReadMonotonic()
		}
		return nil
	}
	return meta.NewError(meta.CodeUnavailable, "%s: %s", c.describeDeadline(), cause.Message)
}

func (c *commitCall) describeDeadline() string {
	if c.client.hasCutOffTimeout() {
		return "the commit did not finish, because " + cutOffReason
	}
	return "the commit did not finish before its timeout"
}

// planAttempt divides the transaction among its ranges, once all seem available and the cluster time is known.
func (c *commitCall) planAttempt() ([]transaction.Part, *Error) {
	now := c.client.time.ReadMonotonic()
	if c.client.hasCutOffTimeout() {
		c.deadline = min(c.deadline, now.Add(cutOffTimeout))
	}
	if now >= c.deadline {
		return nil, meta.NewError(meta.CodeUnavailable, "%s", c.describeDeadline())
	}
	read, err := c.client.beginMultiRead(c.ctx, &ReadOptions{})
	if err != nil {
		return nil, err
	}
	read.plan.deadline = c.deadline
	if c.whole.HasAddition() {
		if err := read.checkVersionActive("delta", clusterversion.SharedWriteLocks); err != nil {
			return nil, err
		}
	}
	parts, err := c.findAvailableParts(read)
	if transaction.MustRecordRefusal(&c.header, err) {
		c.refusal, err = err, nil
	}
	now = c.client.time.ReadMonotonic()
	for ; err == nil && c.NeedsClockSample(now); now = c.client.time.ReadMonotonic() {
		if !c.waitForClock(now) {
			err = connection.ErrNoClusterTime
		}
	}
	return parts, err
}

// findAvailableParts repeats a probe that has timed out, because it may have begun long before this commit.
func (c *commitCall) findAvailableParts(read *multiRead) ([]transaction.Part, *Error) {
	for {
		parts, err := c.findParts(read)
		if len(parts) <= 1 {
			return parts, err
		}
		if err := c.waitForOverdueAnswers(parts); err != nil {
			return nil, err
		}
		probes := c.client.listProbes(parts)
		if len(probes) == 0 {
			return parts, nil
		}
		isAvailable, err := c.waitForProbes(probes)
		if err != nil {
			return nil, err
		}
		if isAvailable {
			c.availableAt = c.client.time.ReadMonotonic()
			return c.findParts(read)
		}
	}
}

// findParts starts over if the cache learns of a split meanwhile. Before it refuses too many ranges, it reloads them, since they may have merged.
func (c *commitCall) findParts(read *multiRead) ([]transaction.Part, *Error) {
	var reload *rangeReload
	for {
		rangeCount := 0
		parts, err := transaction.Partition(&c.whole, func(key []byte) (meta.RangeInfo, *Error) {
			if rangeCount++; rangeCount > 1 && c.needsOneRange {
				return meta.RangeInfo{}, meta.NewError(meta.CodeConditionFailed, "key %.64q is in a second range of the commit", key)
			}
			if err := reload.reloadRange(key); err != nil {
				return meta.RangeInfo{}, err
			}
			entry, err := read.findRange(key)
			if err != nil {
				return meta.RangeInfo{}, err
			}
			return entry.ConvertToRangeInfo(), nil
		})
		if err != nil && err.Code == meta.CodeInvalidArgument && reload == nil {
			reload = &rangeReload{read: read}
			continue
		}
		if err == nil || err.Code != meta.CodeRangeMismatch {
			return parts, err
		}
		if !c.waitUntil(c.client.time.ReadMonotonic().Add(connection.MinCheckInterval), nil) {
			return nil, meta.NewError(meta.CodeUnavailable, "%s", err.Message)
		}
	}
}

// waitForClock is one round of WaitForClockSample. It returns false if the call must end.
func (c *commitCall) waitForClock(now hlc.Instant) bool {
	c.entry = c.client.findRange(c.key, c.Route)
	c.requestClockSample(now)
	return c.waitUntil(now.Add(connection.MinCheckInterval), nil)
}

func (c *commitCall) updateFences(timestamp Timestamp, err *Error) {
	switch {
	case err == nil:
		c.client.lastCommit.Raise(timestamp)
		c.client.settleRepeatedWrites(&c.header)
	case err.Code == meta.CodeOutcomeUnknown && err.Timestamp != 0:
		fence := c.client.fences.addCommitFences(c.header.Key, c.whole.Writes, c.lifetime)
		if c.canceledAttempt != nil {
			go c.settleCanceledCommit(fence)
		}
	}
}

// settleCanceledCommit waits for canceledAttempt, and settles fence unless that attempt or an earlier one can still commit.
func (c *commitCall) settleCanceledCommit(fence *writeFence) {
	<-c.canceledAttempt.finished
	c.coordinator.Abandon(errCanceled)
	timestamp, err := c.coordinator.GetResult()
	if err != nil && err.Code == meta.CodeOutcomeUnknown {
		return
	}
	c.updateFences(timestamp, err) // lastCommit must cover timestamp before a waiting write resumes.
	c.client.fences.settleFence(fence)
}
