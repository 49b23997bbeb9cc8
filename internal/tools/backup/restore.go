package backup

import (
	"bytes"
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/cluster/backupstate"
	"github.com/tidemark-db/tidemark/internal/storage/backupformat"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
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
	r := &restoreRun{cluster: c, record: state.FindRestore(options.Prefix)}
	switch record := r.record; {
	case record.ID == 0:
		r.record = backupstate.Restore{ID: rand.Uint64() | 1, ChainID: snapshot.Chain.GetId(), Prefix: options.Prefix}
		r.startTimestamp, err = c.checkEmpty(ctx, options.Prefix)
	case record.ChainID == snapshot.Chain.GetId() && bytes.Equal(record.Prefix, options.Prefix) &&
		(options.Timestamp == 0 || options.Timestamp == record.Timestamp):
		snapshot.Timestamp, r.result.IsResumed = record.Timestamp, true
		r.startTimestamp, err = c.findStartTimestamp(ctx, record)
	default:
		err = record.NewConflictError()
	}
	if err != nil {
		return RestoreResult{}, err
	}
	release, err := c.holdHistory(ctx, r.startTimestamp, r.record.GetHoldLabel())
	if err != nil {
		return RestoreResult{}, err
	}
	defer release()
	if err := snapshot.readManifests(ctx); err != nil {
		return RestoreResult{}, err
	}
	r.record.Timestamp, r.result.Timestamp = snapshot.Timestamp, snapshot.Timestamp
	r.tasks = planRestoreTasks(snapshot.span, snapshot.segments, taskBytes)
	r.source = &controlv1.BackupSource{Location: backupformat.ConvertLocation(options.Location), ChainId: r.record.ChainID}
	for _, runStep := range []func(context.Context) error{r.beginRecord, r.verifySegments, r.splitRanges, r.writeRows, r.unsplitRanges} {
		if err := runStep(ctx); err != nil {
			return RestoreResult{}, err
		}
	}
	return r.result, c.endRestore(ctx, r.record)
}

// CancelRestore ends the unfinished restore of prefix, and returns once it can write no more. It deletes no row.
func (c *Cluster) CancelRestore(ctx context.Context, prefix []byte) error {
	state, err := c.updateState(ctx, backupstate.Command{})
	if err != nil {
		return err
	}
	record := state.FindRestore(prefix)
	if record.ID == 0 {
		// An earlier command may have ended the record, and died during its wait.
		return cmp.Or[error](c.waitForLateWrites(ctx), meta.NewError(meta.CodeConditionFailed, "no restore of prefix %.64q is unfinished", prefix))
	}
	if !bytes.Equal(record.Prefix, prefix) {
		return record.NewConflictError()
	}
	if err := c.endRestore(ctx, record); err != nil {
		return err
	}
	return c.waitForLateWrites(ctx)
}

func (c *Cluster) waitForLateWrites(ctx context.Context) error {
	c.reportProgress("Waiting for the writes of interrupted calls to expire", 0, 0)
	return retry.SleepFor(ctx, backupstate.LateWriteWindow+clockMargin)
}

// checkEmpty returns a timestamp at which no key has prefix.
func (c *Cluster) checkEmpty(ctx context.Context, prefix []byte) (hlc.Timestamp, error) {
	first, err := c.readFirstRow(ctx, prefix)
	if err == nil && len(first.Items) > 0 {
		return 0, meta.NewError(meta.CodeConditionFailed, "the interval of prefix %.64q is not empty, because it has key %.64q; "+
			"restore into another cluster, or clear it with 'tidemark delete-range'", prefix, first.Items[0].Key)
	}
	return first.ReadTimestamp, err
}

type restoreRun struct {
	cluster *Cluster
	source  *controlv1.BackupSource
	record  backupstate.Restore
	tasks   []restoreTask
	// startTimestamp is that of the first attempt's checkEmpty.
	startTimestamp hlc.Timestamp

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

// verifySegments ends a new restore whose backup is damaged, so that its record excludes no other restore. It has written no row yet.
func (r *restoreRun) verifySegments(ctx context.Context) error {
	err := r.runStage(ctx, "Verifying", len(r.tasks), tasksPerNode, func(ctx context.Context, index int) error {
		task := r.tasks[index]
		return r.cluster.runTask(ctx, func(node *rpcclient.Client) error {
			_, err := node.Backup.VerifySegments(ctx, &controlv1.VerifySegmentsRequest{Source: r.source, Segments: task.segments[task.inheritedCount:]})
			return err
		})
	})
	if err != nil && !r.result.IsResumed && !IsTransient(err) && ctx.Err() == nil {
		_ = r.cluster.endRestore(ctx, r.record) // If the record remains, the next restore's error names --cancel.
	}
	return err
}

// beginRecord lets a later command resume the restore.
func (r *restoreRun) beginRecord(ctx context.Context) error {
	c := r.cluster
	ttl, err := c.fetchHoldDuration(ctx)
	if err == nil && !r.result.IsResumed {
		_, err = c.updateState(ctx, backupstate.Command{BeginRestore: r.record})
	}
	if err == nil {
		_, err = c.createLastingHold(ctx, r.startTimestamp, r.record.GetHoldLabel(), ttl)
	}
	return err
}

// splitRanges creates the ranges while they are empty, and cheap to move. Each pass halves all ranges concurrently.
func (r *restoreRun) splitRanges(ctx context.Context) error {
	stride := tasksPerRange
	for 2*stride < len(r.tasks) {
		stride *= 2
	}
	for ; stride >= tasksPerRange; stride /= 2 {
		err := r.runStage(ctx, "Splitting", (len(r.tasks)+stride-1)/(2*stride), splitsPerNode, func(ctx context.Context, index int) error {
			return r.cluster.runTask(ctx, func(node *rpcclient.Client) error {
				_, err := node.Split(ctx, &tidemarkv1.SplitRequest{Key: r.tasks[(2*index+1)*stride].span.Start})
				return err
			})
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// unsplitRanges lets the ranges merge once their rows are deleted.
func (r *restoreRun) unsplitRanges(ctx context.Context) error {
	return r.runStage(ctx, "Finishing", (len(r.tasks)-1)/tasksPerRange, splitsPerNode, func(ctx context.Context, index int) error {
		return r.cluster.runTask(ctx, func(node *rpcclient.Client) error {
			_, err := node.Unsplit(ctx, &tidemarkv1.UnsplitRequest{Key: r.tasks[(index+1)*tasksPerRange].span.Start})
			return err
		})
	})
}

// writeRows gives each concurrent call its own range, because a range applies nothing during its syncs.
func (r *restoreRun) writeRows(ctx context.Context) error {
	groups := slices.Collect(slices.Chunk(r.tasks, tasksPerRange))
	return r.runStage(ctx, "Restoring", len(groups), tasksPerNode, func(ctx context.Context, index int) (err error) {
		for _, task := range groups[index] {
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
	var response *controlv1.RestoreRowsResponse
	err := r.cluster.runTask(ctx, func(node *rpcclient.Client) (err error) {
		response, err = node.Backup.RestoreRows(ctx, request)
		return err
	})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.RowCount += response.GetRowCount()
	r.result.RowBytes += response.GetRowBytes()
	r.result.ExpiredRowCount += response.GetExpiredRowCount()
	r.result.SupersededRowCount += response.GetSupersededRowCount()
	return response.GetResumeKey(), err
}
