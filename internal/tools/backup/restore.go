package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/cluster/backupstate"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/storage/backupformat"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

const (
	taskBytes    = 16 << 20
	tasksPerNode = 4
	// A split mostly waits for the directory.
	splitsPerNode = 32
	// tasksPerRange fill a range to half of the default split size.
	tasksPerRange = 2
	// clockMargin exceeds the difference between two estimates of the cluster time.
	clockMargin = time.Second
)

// RestoreResult describes a complete restore.
type RestoreResult struct {
	Timestamp          hlc.Timestamp
	RowCount, RowBytes int64
	// ExpiredRowCount counts the rows that existed at Timestamp, and are not restored because they have expired since.
	ExpiredRowCount int64
	// SupersededRowCount counts the rows that are not restored because a client has written or deleted their keys since the restore's start.
	SupersededRowCount int64
	IsResumed          bool
	// MayHaveWritten is true if a node has restored a row, or has failed a request for that. After an error, only this field is meaningful.
	MayHaveWritten bool
}

// RunRestore writes the selected rows into an empty interval, or resumes an unfinished restore with the same options.
// It undoes no write or deletion that follows its check of the interval.
func (c *Cluster) RunRestore(ctx context.Context, options RestoreOptions) (RestoreResult, error) {
	state, err := c.updateState(ctx, backupstate.Command{})
	if err != nil {
		return RestoreResult{}, err
	}
	snapshot, err := openSnapshot(ctx, options)
	if err != nil {
		return RestoreResult{}, err
	}
	r := &restoreRun{
		cluster: c, options: options, snapshot: snapshot, record: state.FindRestore(options.Keys.getCommonPrefix()), hold: lastingHold{stopRenewing: func() {}},
		source: &controlv1.BackupSource{Location: backupformat.ConvertLocation(options.Location), ChainId: snapshot.Chain.GetId()},
	}
	defer func() { r.hold.stopRenewing() }()
	if err := r.beginAttempt(ctx); err != nil {
		return RestoreResult{}, err
	}
	if err := snapshot.readManifests(ctx); err != nil {
		return RestoreResult{}, r.addResumeAdvice(err)
	}
	if err := snapshot.checkTimestamp(); err != nil {
		return RestoreResult{}, r.refuseAttempt(ctx, err)
	}
	r.record.Timestamp, r.result.Timestamp = snapshot.Timestamp, snapshot.Timestamp
	if err := r.beginRecord(ctx); errors.Is(err, router.ErrConditionFailed) {
		return RestoreResult{}, r.refuseAttempt(ctx, err)
	} else if err != nil {
		return RestoreResult{}, r.addResumeAdvice(err)
	}
	if err := r.checkCancellation(ctx); err != nil {
		return RestoreResult{}, err
	}
	r.tasks = planRestoreTasks(snapshot.span, snapshot.segments, taskBytes)
	for _, runStep := range []func(context.Context) error{r.verifySegments, r.replaceStartHold, r.splitRanges, r.writeRows, r.unsplitRanges} {
		if err := runStep(ctx); err != nil {
			return r.result, r.handleFailedStep(ctx, err)
		}
	}
	return r.result, cmp.Or(r.finishRestore(ctx), r.checkMostRowsRestored(), r.checkLastRunHasRows())
}

// checkCancellation follows beginRecord. Before that, CancelRestore could only release the start hold.
func (r *restoreRun) checkCancellation(ctx context.Context) error {
	err := r.cluster.renewHold(ctx, r.hold.id, r.holdDuration)
	if errors.Is(err, router.ErrConditionFailed) {
		// A concurrent attempt of the same restore may have replaced the start hold by that of the record.
		r.hasRecordHold = false
		if err = r.findStartTimestamp(ctx); err == nil && !r.hasRecordHold {
			return cmp.Or[error](r.finishRestore(ctx), errRestoreEnded)
		} else if err == nil {
			err = r.maintainHold(ctx, r.record.GetHoldLabel())
		}
	}
	if err != nil {
		return r.addResumeAdvice(err)
	}
	return nil
}

// handleFailedStep removes the hold and the split keys that the command has created after another has ended its record.
func (r *restoreRun) handleFailedStep(ctx context.Context, stepErr error) error {
	if !r.hasRecordHold || IsTransient(stepErr) {
		return r.addResumeAdvice(stepErr)
	}
	if state, err := r.cluster.updateState(ctx, backupstate.Command{}); err != nil || state.FindRestore(r.record.Prefix).ID == r.record.ID {
		return r.addResumeAdvice(stepErr)
	}
	return errors.Join(stepErr, r.cluster.releaseHolds(ctx, r.record.GetHoldLabel(), hlc.MaxTimestamp), r.unsplitListedRanges(ctx))
}

// checkMostRowsRestored fails for an operator who has cleared the keys after a failure, and expects a new restore.
// RowCount includes the keys to which a client has given the value of the backup.
func (r *restoreRun) checkMostRowsRestored() error {
	if !r.result.IsResumed || r.result.SupersededRowCount <= r.result.RowCount {
		return nil
	}
	return meta.NewError(meta.CodeConditionFailed, "%d of %d rows were not restored: the command has resumed a restore that began at %s, and their keys "+
		"have been written or deleted since. That restore has now ended, so a repeat of the command starts a new one",
		r.result.SupersededRowCount, r.result.SupersededRowCount+r.result.RowCount, formatTime(r.startTimestamp))
}

// checkLastRunHasRows fails if the default timestamp has selected no row in the cluster that the chain backs up.
// A run of that chain has then probably followed the deletion that the operator wants to undo.
func (r *restoreRun) checkLastRunHasRows() error {
	s, identity := r.snapshot, r.cluster.identity
	isOwnChain := s.Chain.GetClusterId() == identity.GetClusterId() && s.Chain.GetGeneration() == identity.GetGeneration()
	hasRows := r.result.RowCount+r.result.ExpiredRowCount+r.result.SupersededRowCount > 0
	if hasRows || r.options.Timestamp != 0 || !isOwnChain || s.RunCount == 1 || len(s.segments) == 0 {
		return nil
	}
	return meta.NewError(meta.CodeConditionFailed, "no row was restored, because %s was empty in this cluster at the backup's last run, at %s (%s); "+
		"to restore deleted rows, pass a --timestamp before their deletion, from %s (%s) on",
		r.options.Keys, s.Timestamp, formatTime(s.Timestamp), s.FirstTimestamp, formatTime(s.FirstTimestamp))
}

// beginAttempt finds or chooses the start timestamp, and holds it. It precedes the reads of the manifests, which can take long.
func (r *restoreRun) beginAttempt(ctx context.Context) (err error) {
	switch record, options := r.record, r.options; {
	case record.ID == 0:
		r.record = backupstate.Restore{ChainID: r.source.GetChainId(), Prefix: options.Keys.getCommonPrefix()}
	case record.ChainID == r.source.GetChainId() && options.Keys.matchesRecord(record) &&
		(options.Timestamp == 0 || options.Timestamp == record.Timestamp):
		r.snapshot.Timestamp = record.Timestamp
	default:
		return record.NewConflictError()
	}
	if r.holdDuration, err = r.cluster.fetchHoldDuration(ctx); err != nil {
		return err
	}
	if err := r.findStartTimestamp(ctx); err != nil {
		return err
	}
	switch r.result.IsResumed = r.startTimestamp != 0; {
	case r.hasRecordHold:
		return r.maintainHold(ctx, r.record.GetHoldLabel())
	case r.result.IsResumed:
	case r.record.ID != 0:
		return cmp.Or(r.checkBackup(ctx), r.newMissingHoldError())
	default:
		if r.startTimestamp, err = r.checkEmpty(ctx); err != nil {
			return err
		}
	}
	return r.maintainHold(ctx, r.getStartLabel())
}

// refuseAttempt releases the start hold of a new restore that no repeat can complete, and returns refusal.
func (r *restoreRun) refuseAttempt(ctx context.Context, refusal error) error {
	if r.result.IsResumed {
		return refusal
	}
	return errors.Join(refusal, r.cluster.releaseHold(ctx, r.hold.id))
}

func (r *restoreRun) addResumeAdvice(err error) error {
	return fmt.Errorf("%w; a hold keeps all history for %s, so repeat the command to resume, "+
		"or run 'tidemark restore --cancel' with the same keys to give up", err, r.holdDuration)
}

// CancelRestore ends the unfinished restore of keys, and returns once it can write no more. It deletes no row.
// The common prefix of an interval selects its restore too, because the record has only that.
func (c *Cluster) CancelRestore(ctx context.Context, keys KeySelection) error {
	state, err := c.updateState(ctx, backupstate.Command{})
	if err != nil {
		return err
	}
	record, startLabelPrefix := state.FindRestore(keys.getCommonPrefix()), keys.getStartLabelPrefix()
	if !keys.isInterval() {
		startLabelPrefix = getCommonLabelPrefix(keys.Prefix)
	}
	if record.ID == 0 {
		startHolds, err := c.listHolds(ctx, startLabelPrefix)
		if err != nil {
			return err
		} else if len(startHolds) == 0 {
			// An earlier command may have ended the record, and died during its wait.
			return cmp.Or[error](c.waitForLateWrites(ctx), meta.NewError(meta.CodeConditionFailed, "no restore of %s is unfinished", keys))
		}
		if err := c.releaseHolds(ctx, startLabelPrefix, hlc.MaxTimestamp); err != nil {
			return err
		}
		// A running command may have begun its record meanwhile. One that does so later finds its hold released.
		if state, err = c.updateState(ctx, backupstate.Command{}); err != nil {
			return err
		}
		if record = state.FindRestore(keys.getCommonPrefix()); record.ID == 0 {
			return c.waitForLateWrites(ctx)
		}
	}
	if !bytes.Equal(record.Prefix, keys.getCommonPrefix()) || keys.isInterval() && !keys.matchesRecord(record) {
		return record.NewConflictError()
	}
	if err := c.endRestore(ctx, record, startLabelPrefix); err != nil {
		return err
	}
	if err := c.waitForLateWrites(ctx); err != nil {
		return err
	}
	if err := (&restoreRun{cluster: c, record: record}).unsplitListedRanges(ctx); err != nil {
		return fmt.Errorf("the restore is canceled, but some of its split keys remain: %w", err)
	}
	return nil
}

func (c *Cluster) waitForLateWrites(ctx context.Context) error {
	c.reportProgress("Waiting for the writes of interrupted calls to expire", 0, 0)
	return retry.SleepFor(ctx, backupstate.LateWriteWindow+clockMargin)
}

// checkEmpty returns a timestamp at which no selected key exists.
func (r *restoreRun) checkEmpty(ctx context.Context) (hlc.Timestamp, error) {
	first, err := r.cluster.readFirstRow(ctx, r.snapshot.span)
	if err != nil || len(first.Items) == 0 {
		return first.ReadTimestamp, err
	}
	if err := r.checkBackup(ctx); err != nil {
		return 0, err
	}
	return 0, meta.NewError(meta.CodeConditionFailed, "%s is not empty, because it has key %.64q; "+
		"restore into another cluster, select absent keys with --start and --end, or undo recent changes with 'tidemark revert'. "+
		"To replace all its rows by those of timestamp %s (%s), %s"+
		"first verify the backup by adding --dry-run to this command, and only then clear the interval with 'tidemark delete-range'",
		r.options.Keys, first.Items[0].Key, r.snapshot.Timestamp, formatTime(r.snapshot.Timestamp), r.formatTimestampAdvice())
}

// formatTimestampAdvice is part of any advice to delete rows. It needs r.snapshot.Timestamp.
func (r *restoreRun) formatTimestampAdvice() string {
	if r.options.Timestamp != 0 {
		return ""
	}
	return fmt.Sprintf("add --timestamp %s to this command, because a later run of the backup can include the deletion; ", r.snapshot.Timestamp)
}

// checkBackup precedes any advice to delete rows. It finds each obstacle to the restore except a damaged part, which would take long.
func (r *restoreRun) checkBackup(ctx context.Context) error {
	if err := r.snapshot.readManifests(ctx); err != nil {
		return err
	}
	if err := r.snapshot.checkTimestamp(); err != nil {
		return err
	}
	return r.runStage(ctx, "Checking", len(r.cluster.GetTopology().GetNodes()), 1, func(ctx context.Context, _ int) error {
		return r.cluster.runTask(ctx, func(ctx context.Context, node *rpcclient.Client) error {
			_, err := node.Backup.VerifySegments(ctx, &controlv1.VerifySegmentsRequest{Source: r.source})
			return err
		})
	})
}

type restoreRun struct {
	cluster  *Cluster
	options  RestoreOptions
	snapshot *Snapshot
	source   *controlv1.BackupSource
	// record has the ID zero until the cluster has it.
	record backupstate.Restore
	tasks  []restoreTask
	// startTimestamp is that of the first attempt's checkEmpty.
	startTimestamp hlc.Timestamp
	holdDuration   time.Duration
	// hasRecordHold is true if this or an earlier attempt may have written rows.
	hasRecordHold bool
	hold          lastingHold

	mutex  sync.Mutex
	result RestoreResult
}

// runStage calls runTask concurrently with each index below taskCount.
func (r *restoreRun) runStage(ctx context.Context, stage string, taskCount, countPerNode int, runTask func(ctx context.Context, index int) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(countPerNode * len(r.cluster.GetTopology().GetNodes()))
	var doneCount atomic.Int64
	for index := 0; index < taskCount && groupCtx.Err() == nil; index++ {
		group.Go(func() error {
			r.cluster.reportProgress(stage, doneCount.Load(), int64(taskCount))
			defer doneCount.Add(1)
			return runTask(groupCtx, index)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// verifySegments ends the record of a restore whose backup is damaged and that has written no row, so that it excludes no other restore.
// The start hold remains for a repeat.
func (r *restoreRun) verifySegments(ctx context.Context) error {
	var calls [][]*controlv1.BackupSegment
	for _, task := range r.tasks {
		calls = slices.AppendSeq(calls, slices.Chunk(task.segments[task.inheritedCount:], maxCallSegments))
	}
	err := r.runStage(ctx, "Verifying", len(calls), tasksPerNode, func(ctx context.Context, index int) error {
		return r.cluster.runTask(ctx, func(ctx context.Context, node *rpcclient.Client) error {
			_, err := node.Backup.VerifySegments(ctx, &controlv1.VerifySegmentsRequest{Source: r.source, Segments: omitSpans(calls[index])})
			return err
		})
	})
	if err != nil && !r.hasRecordHold && !IsTransient(err) && ctx.Err() == nil {
		_, _ = r.cluster.updateState(ctx, backupstate.Command{EndRestoreID: r.record.ID}) // If the record remains, the next restore's error names --cancel.
	}
	return err
}

// beginRecord excludes other restores of the keys, and makes status report this one.
func (r *restoreRun) beginRecord(ctx context.Context) (err error) {
	if r.record.ID == 0 {
		r.record.ID = r.computeRecordID(r.startTimestamp)
		_, err = r.cluster.updateState(ctx, backupstate.Command{BeginRestore: r.record})
	}
	return err
}

// writeRows gives each concurrent call its own range, because a range applies nothing during its syncs.
func (r *restoreRun) writeRows(ctx context.Context) error {
	groups := slices.Collect(slices.Chunk(r.tasks, tasksPerRange))
	return r.runStage(ctx, "Restoring", len(groups), tasksPerNode, func(ctx context.Context, index int) (err error) {
		var tasks []restoreTask
		for _, task := range groups[index] {
			parts, err := r.snapshot.divideTask(ctx, task, maxCallSegments)
			if err != nil {
				return err
			}
			tasks = append(tasks, parts...)
		}
		for _, task := range tasks {
			for isDone := false; err == nil && !isDone; {
				task.span.Start, err = r.restoreSpan(ctx, task)
				isDone = len(task.span.Start) == 0
			}
		}
		return err
	})
}

// restoreSpan returns the key at which the task continues, or nil.
func (r *restoreRun) restoreSpan(ctx context.Context, task restoreTask) (resumeKey []byte, _ error) {
	request := &controlv1.RestoreRowsRequest{
		Cluster: r.cluster.identity, Source: r.source, RestoreId: r.record.ID,
		Span: backupformat.ConvertSpan(task.span), Timestamp: int64(r.record.Timestamp), StartTimestamp: int64(r.startTimestamp),
	}
	for _, segment := range task.segments {
		if backupformat.ParseSpan(segment.GetSpan()).Overlaps(task.span) {
			request.Segments = append(request.Segments, segment)
		}
	}
	request.Segments = omitSpans(request.GetSegments())
	var response *controlv1.RestoreRowsResponse
	err := r.cluster.runTask(ctx, func(ctx context.Context, node *rpcclient.Client) (err error) {
		response, err = node.Backup.RestoreRows(ctx, request)
		return err
	})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.MayHaveWritten = r.result.MayHaveWritten || err != nil || response.GetRowCount() > 0
	r.result.RowCount += response.GetRowCount()
	r.result.RowBytes += response.GetRowBytes()
	r.result.ExpiredRowCount += response.GetExpiredRowCount()
	r.result.SupersededRowCount += response.GetSupersededRowCount()
	return response.GetResumeKey(), err
}
