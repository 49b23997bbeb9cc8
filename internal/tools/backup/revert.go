package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/backupstate"
	"github.com/tidemark-db/tidemark/internal/kv/router"
)

const (
	revertBatchKeys   = 1000
	revertConcurrency = 16
	// maxCommitKeys keeps a commit valid, however its range splits meanwhile.
	maxCommitKeys  = meta.MaxTransactionRanges
	maxCommitBytes = 256 << 10
)

// RevertOptions selects the changes of the keys with Prefix in (From, To].
type RevertOptions struct {
	Prefix   []byte
	From, To hlc.Timestamp
	IsDryRun bool
	// ReportSkipped receives each key that was written after To. The calls of both functions are serial.
	ReportSkipped func(key []byte)
	// ReportRewritten, if not nil, instead receives a key that is in its earlier state,
	// if its later write may be that of an earlier attempt of this revert.
	ReportRewritten func(key []byte)
}

// RevertResult counts the keys that had a change.
type RevertResult struct {
	// RestoredCount keys have got their earlier value, and DeletedCount keys were absent before.
	RestoredCount, DeletedCount int64
	// SkippedCount keys were passed to ReportSkipped. UnchangedCount others were in their earlier state already.
	UnchangedCount, SkippedCount int64
	// MayHaveWritten is true if any write of this call has succeeded, or has had an unknown outcome.
	MayHaveWritten bool
}

// keyChangedError is a transient error that does not depend on the size of the attempt.
type keyChangedError struct{ error }

func (e keyChangedError) Unwrap() error { return e.error }

type revertRun struct {
	cluster *Cluster
	sizer   *attemptSizer
	options RevertOptions
	id      uint64
	// ranges are those of the prefix at the start.
	ranges []router.Range
	// firstAttemptAt precedes all writes of this revert. isResumed is true if an earlier command has begun it.
	firstAttemptAt hlc.Timestamp
	isResumed      bool
	// isHoldPartial is true if options.From is below the collection bound.
	isHoldPartial bool

	mutex  sync.Mutex
	result RevertResult
}

// RunRevert returns each selected key to its state at options.From, with a conditional write. It may be repeated.
func (c *Cluster) RunRevert(ctx context.Context, options RevertOptions) (RevertResult, error) {
	if _, err := c.updateState(ctx, backupstate.Command{}); err != nil {
		return RevertResult{}, err
	}
	present, err := c.readFirstRow(ctx, meta.NewPrefixSpan(options.Prefix))
	if err != nil {
		return RevertResult{}, err
	}
	if options.From >= options.To || options.To > present.ReadTimestamp.Add(clockMargin) {
		return RevertResult{}, meta.NewError(meta.CodeInvalidArgument, "from is %s and to is %s, expected from < to <= the present, %s",
			options.From, options.To, present.ReadTimestamp)
	}
	id := options.computeID()
	// The revert's own writes must not count as changes to undo.
	options.To = min(options.To, max(present.ReadTimestamp, options.From))
	r := &revertRun{cluster: c, sizer: newAttemptSizer(), options: options, id: id, firstAttemptAt: present.ReadTimestamp}
	// This hold also outlasts a concurrent command that completes the revert, and releases the lasting one.
	release, err := r.holdHistory(ctx, present.ReadTimestamp)
	if err != nil {
		return RevertResult{}, err
	}
	defer release()
	err = r.revertUnderLastingHold(ctx)
	return r.result, err
}

func (r *revertRun) revertChanges(ctx context.Context) error {
	ranges, err := r.cluster.divideSpan(ctx, meta.NewPrefixSpan(r.options.Prefix))
	if err != nil {
		return err
	}
	r.ranges = ranges
	writers, writerCtx := errgroup.WithContext(ctx)
	writers.SetLimit(revertConcurrency)
	startBatch := func(keys [][]byte) { writers.Go(func() error { return r.revertKeys(writerCtx, keys, r.isResumed) }) }
	readers, readerCtx := errgroup.WithContext(writerCtx)
	for chunk := range slices.Chunk(ranges, 1+len(ranges)/revertConcurrency) {
		readers.Go(func() error {
			var keys [][]byte
			span := meta.Span{Start: chunk[0].Start, End: chunk[len(chunk)-1].End}
			err := r.cluster.visitChangedKeys(readerCtx, span, r.options.From, r.options.To, func(key []byte) {
				if keys = append(keys, key); len(keys) == revertBatchKeys {
					startBatch(keys)
					keys = nil
				}
			})
			if err == nil && len(keys) > 0 {
				startBatch(keys)
			}
			return err
		})
	}
	readErr := readers.Wait()
	if err := cmp.Or(writers.Wait(), readErr); err != nil {
		return err
	}
	var command backupstate.Command
	if !r.options.IsDryRun {
		command.FinishRevert = backupstate.Revert{ID: r.id, FirstAttemptAt: r.firstAttemptAt}
	}
	_, err = r.cluster.updateState(ctx, command) // A recovery may have given up acknowledged writes.
	return err
}

// revertKeys takes keys in ascending order, and divides them into attempts. It gives up after retry.Timeout without a finished key.
// mayHaveWritten is true if an earlier attempt may have written some of keys.
func (r *revertRun) revertKeys(ctx context.Context, keys [][]byte, mayHaveWritten bool) error {
	// After a failure, other batches' smaller values must not raise the size of the retry.
	maxKeyCount := len(keys)
	runAttempt := func() (_ struct{}, err error) {
		keyCount := min(len(keys), maxKeyCount, r.sizer.getKeyCount())
		failedKeys, err := r.attemptKeys(ctx, keys[:keyCount], &mayHaveWritten)
		keys, maxKeyCount = slices.Concat(failedKeys, keys[keyCount:]), attemptKeyFactor*keyCount
		if err != nil && !errors.As(err, new(keyChangedError)) {
			maxKeyCount = r.sizer.recordFailure(keyCount)
		}
		if errors.Is(err, router.ErrInvalidArgument) && keyCount > 1 || IsTransient(err) && len(failedKeys) < keyCount {
			err = nil // The next attempt is smaller, or this one has made progress.
		}
		return struct{}{}, err
	}
	for len(keys) > 0 {
		if _, err := repeatCall(ctx, runAttempt); err != nil {
			return err
		}
	}
	return nil
}

// attemptKeys returns the keys that it has not counted, in ascending order, and the reason.
// It sets *mayHaveWritten if a failed write may have committed.
func (r *revertRun) attemptKeys(ctx context.Context, keys [][]byte, mayHaveWritten *bool) (failedKeys [][]byte, err error) {
	writes, absentPuts, err := r.planWrites(ctx, keys, *mayHaveWritten)
	if err != nil {
		return keys, err
	}
	results := make([]router.WriteResult, len(writes)+len(absentPuts))
	if !r.options.IsDryRun {
		results = append(r.writePresentKeys(ctx, writes), r.putAbsentKeys(ctx, absentPuts, maxCommitKeys)...)
	}
	for _, put := range absentPuts {
		writes = append(writes, router.Write{Key: put.Key})
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for i, result := range results {
		if !r.options.IsDryRun && (result.Err == nil || errors.Is(result.Err, router.ErrOutcomeUnknown)) {
			r.result.MayHaveWritten = true
		}
		switch {
		case errors.Is(result.Err, router.ErrConditionFailed):
			// The next attempt tells a later write from an expiration.
			failedKeys = append(failedKeys, writes[i].Key)
			err = cmp.Or[error](err, keyChangedError{meta.NewError(meta.CodeUnavailable, "key %.64q has changed during the revert", writes[i].Key)})
		case result.Err != nil:
			failedKeys, err = append(failedKeys, writes[i].Key), result.Err
			*mayHaveWritten = *mayHaveWritten || errors.Is(err, router.ErrOutcomeUnknown)
		case writes[i].IsDelete:
			r.result.DeletedCount++
		default:
			r.result.RestoredCount++
		}
	}
	slices.SortFunc(failedKeys, bytes.Compare)
	return failedKeys, err
}

func (r *revertRun) writePresentKeys(ctx context.Context, writes []router.Write) []router.WriteResult {
	if len(writes) == 0 {
		return nil
	}
	results, err := r.cluster.client.WriteBatch(ctx, writes)
	if err != nil {
		return slices.Repeat([]router.WriteResult{{Err: err}}, len(writes))
	}
	return results
}

// putAbsentKeys uses commits, because the condition of a put cannot detect a delete of an absent key.
// It halves a commit that has a conflict, until only the changed keys fail.
func (r *revertRun) putAbsentKeys(ctx context.Context, puts []router.CommitWrite, maxKeyCount int) []router.WriteResult {
	results := make([]router.WriteResult, len(puts))
	var commits sync.WaitGroup
	for start := 0; start < len(puts); {
		group, groupResults := r.selectCommitPuts(puts[start:min(start+maxKeyCount, len(puts))]), results[start:]
		start += len(group)
		commits.Go(func() {
			_, err := r.cluster.client.Commit(ctx, router.NewCommitIfAbsentSince(group, r.options.To))
			if errors.Is(err, router.ErrConditionFailed) && len(group) > 1 {
				copy(groupResults, r.putAbsentKeys(ctx, group, len(group)/2))
			} else {
				copy(groupResults, slices.Repeat([]router.WriteResult{{Err: err}}, len(group)))
			}
		})
	}
	commits.Wait()
	return results
}

// selectCommitPuts returns the first of puts, and those that follow it in its range, up to maxCommitBytes.
func (r *revertRun) selectCommitPuts(puts []router.CommitWrite) []router.CommitWrite {
	index := sort.Search(len(r.ranges)-1, func(i int) bool { return bytes.Compare(r.ranges[i].End, puts[0].Key) > 0 })
	span, sizeBytes := meta.Span{End: r.ranges[index].End}, 0
	for i, put := range puts {
		if sizeBytes += len(put.Key) + len(put.Value); i > 0 && (sizeBytes > maxCommitBytes || !span.EndsAfter(put.Key)) {
			return puts[:i]
		}
	}
	return puts
}

// planWrites counts the keys that need no write, unless it fails.
func (r *revertRun) planWrites(ctx context.Context, keys [][]byte, mayHaveWritten bool) (writes []router.Write, absentPuts []router.CommitWrite, _ error) {
	earlier, _, err := r.readItems(ctx, keys, router.ReadOptions{Timestamp: r.options.From})
	if err != nil {
		return nil, nil, err
	}
	current, present, err := r.readItems(ctx, keys, router.ReadOptions{})
	if err != nil {
		return nil, nil, err
	}
	// A version shows a later write of a key that exists. Only the changes show that of an absent key,
	// and whether a client has written a key before an earlier attempt could.
	var uncertainKeys [][]byte
	sizeBytes := 0
	for i, key := range keys {
		sizeBytes += len(key) + len(earlier[i].Value) + len(current[i].Value)
		if earlier[i].ExpiresAt != 0 && earlier[i].ExpiresAt <= present {
			earlier[i] = router.Item{}
		}
		if current[i].Timestamp == 0 || mayHaveWritten && current[i].Timestamp > r.firstAttemptAt {
			uncertainKeys = append(uncertainKeys, key)
		}
	}
	r.sizer.recordRead(len(keys), sizeBytes)
	laterWrites, err := r.findLaterWrites(ctx, uncertainKeys, present)
	if err != nil {
		return nil, nil, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for i, key := range keys {
		target, actual := earlier[i], current[i]
		isEqual := (target.Timestamp == 0) == (actual.Timestamp == 0) && bytes.Equal(target.Value, actual.Value) && target.ExpiresAt == actual.ExpiresAt
		switch writtenAt := cmp.Or(laterWrites[string(key)], actual.Timestamp); {
		case isEqual && writtenAt <= r.options.To:
			r.result.UnchangedCount++
		case isEqual && mayHaveWritten && writtenAt > r.firstAttemptAt:
			if r.result.UnchangedCount++; r.options.ReportRewritten != nil {
				r.options.ReportRewritten(key)
			}
		case writtenAt > r.options.To:
			r.result.SkippedCount++
			r.options.ReportSkipped(key)
		case actual.Timestamp == 0:
			absentPuts = append(absentPuts, router.CommitWrite{Key: key, Value: target.Value, ExpiresAt: target.ExpiresAt})
		default:
			writes = append(writes, router.Write{
				Key: key, Value: target.Value, IsDelete: target.Timestamp == 0,
				WriteOptions: router.WriteOptions{IfTimestamp: &actual.Timestamp, ExpiresAt: target.ExpiresAt},
			})
		}
	}
	return writes, absentPuts, nil
}

// readItems returns an item for each key, which is zero if the key is absent.
func (r *revertRun) readItems(ctx context.Context, keys [][]byte, options router.ReadOptions) ([]router.Item, hlc.Timestamp, error) {
	result, err := r.cluster.client.GetMany(router.WithProgressTimeout(ctx, r.cluster.config.Timeout), keys, options)
	items := make([]router.Item, len(keys))
	for _, item := range result.Items {
		index, _ := slices.BinarySearchFunc(keys, item.Key, bytes.Compare)
		items[index] = item
	}
	return items, result.ReadTimestamp, err
}

// findLaterWrites returns the timestamp of the first change in (To, through] of each of keys that has one.
func (r *revertRun) findLaterWrites(ctx context.Context, keys [][]byte, through hlc.Timestamp) (map[string]hlc.Timestamp, error) {
	laterWrites := map[string]hlc.Timestamp{}
	if len(keys) == 0 || through <= r.options.To {
		return laterWrites, nil
	}
	span := meta.Span{Start: keys[0], End: slices.Concat(keys[len(keys)-1], []byte{0})}
	return laterWrites, r.cluster.visitChanges(ctx, span, r.options.To, through, func(changes []meta.Change) error {
		for _, change := range changes {
			index, _ := slices.BinarySearchFunc(keys, change.Key, bytes.Compare)
			for _, key := range keys[index:] {
				if !bytes.Equal(key, change.Key) && (change.Kind != meta.ChangeDeleteRange || !change.GetDeletedSpan().EndsAfter(key)) {
					break
				}
				laterWrites[string(key)] = min(cmp.Or(laterWrites[string(key)], hlc.MaxTimestamp), change.Timestamp)
			}
		}
		return nil
	})
}
