package backup

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/storage/backupformat"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

const (
	// partsPerNode lets a node read one part while it stores another.
	partsPerNode  = 2
	maxTaskRanges = 1024
	roundDelay    = 200 * time.Millisecond
)

// partTask is spans whose ranges have the same replicas.
type partTask struct {
	replicas []meta.NodeID
	cursors  []*controlv1.BackupCursor
}

// partCollector works in rounds. Each key is either covered by a reply, or in a cursor of a task, or in pending.
type partCollector struct {
	cluster *Cluster
	source  *controlv1.BackupSource

	mutex    sync.Mutex
	manifest *controlv1.BackupManifest
	// pending is what the next round assigns by the directory of its time. lastFailure is the reason.
	pending               []*controlv1.BackupCursor
	lastFailure           error
	progressedAt          time.Time
	doneCount, totalCount int64
}

// writeParts adds the segments of all keys to manifest.
func (c *Cluster) writeParts(ctx context.Context, source *controlv1.BackupSource, manifest *controlv1.BackupManifest) error {
	c.refreshTopology(ctx)
	p := &partCollector{cluster: c, source: source, manifest: manifest, pending: []*controlv1.BackupCursor{{}}, progressedAt: time.Now()}
	for {
		roundStartedAt := time.Now()
		if err := p.runRound(ctx); err != nil || len(p.pending) == 0 {
			return err
		}
		if roundStartedAt.Sub(p.progressedAt) > retry.Timeout {
			return fmt.Errorf("no replica has stored the keys from %.64q: %w", p.pending[0].GetSpan().GetStart(), p.lastFailure)
		}
		if err := retry.SleepFor(ctx, roundDelay); err != nil {
			return err
		}
	}
}

func (p *partCollector) runRound(ctx context.Context) error {
	slices.SortFunc(p.pending, func(a, b *controlv1.BackupCursor) int {
		return bytes.Compare(a.GetSpan().GetStart(), b.GetSpan().GetStart())
	})
	bounds := meta.Span{Start: p.pending[0].GetSpan().GetStart(), End: p.pending[len(p.pending)-1].GetSpan().GetEnd()}
	ranges, err := p.cluster.divideSpan(ctx, bounds)
	if err != nil {
		return err
	}
	concurrency := partsPerNode * len(p.cluster.GetTopology().GetNodes())
	tasks := planPartTasks(p.pending, ranges, min(1+len(ranges)/(4*concurrency), maxTaskRanges))
	p.pending, p.totalCount = nil, p.doneCount
	for _, task := range tasks {
		p.totalCount += int64(len(task.cursors))
	}
	// Adjacent ranges often share their nodes.
	rand.Shuffle(len(tasks), func(i, j int) { tasks[i], tasks[j] = tasks[j], tasks[i] })
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for _, task := range tasks {
		group.Go(func() error { return p.runTask(ctx, task) })
	}
	return group.Wait()
}

// planPartTasks divides cursors, which are disjoint and in key order, at the bounds of ranges, which are adjacent and cover them.
func planPartTasks(cursors []*controlv1.BackupCursor, ranges []router.Range, maxCursorCount int) (tasks []*partTask) {
	openTasks := map[string]*partTask{}
	addCursor := func(replicas []meta.NodeID, span meta.Span, timestamp int64) {
		name := fmt.Sprint(slices.Sorted(slices.Values(replicas)))
		if openTasks[name] == nil || len(openTasks[name].cursors) == maxCursorCount {
			openTasks[name] = &partTask{replicas: replicas}
			tasks = append(tasks, openTasks[name])
		}
		task := openTasks[name]
		task.cursors = append(task.cursors, &controlv1.BackupCursor{Span: backupformat.ConvertSpan(span), Timestamp: timestamp})
	}
	for _, cursor := range cursors {
		span, timestamp := backupformat.ParseSpan(cursor.GetSpan()), cursor.GetTimestamp()
		for ; !(meta.Span{End: ranges[0].End}).ContainsSpan(span); ranges = ranges[1:] {
			if bytes.Compare(span.Start, ranges[0].End) < 0 {
				addCursor(ranges[0].Replicas, meta.Span{Start: span.Start, End: ranges[0].End}, timestamp)
				span.Start, timestamp = ranges[0].End, 0
			}
		}
		addCursor(ranges[0].Replicas, span, timestamp)
	}
	return tasks
}

func (p *partCollector) runTask(ctx context.Context, task *partTask) (err error) {
	for err == nil && len(task.cursors) > 0 {
		err = p.cluster.callNode(ctx, task.replicas, func(ctx context.Context, node *rpcclient.Client) error { return p.writePart(ctx, node, task) })
	}
	if !IsTransient(err) {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pending, p.lastFailure = append(p.pending, task.cursors...), err
	return nil
}

// writePart leaves in task the cursors that the part does not cover.
func (p *partCollector) writePart(ctx context.Context, node *rpcclient.Client, task *partTask) error {
	response, err := node.Backup.WritePart(ctx, &controlv1.WritePartRequest{
		Cluster: p.cluster.identity, Source: p.source, Cursors: task.cursors,
		Sequence: p.manifest.GetSequence(), After: p.manifest.GetAfter(), Through: p.manifest.GetThrough(),
	})
	if err != nil {
		return err
	}
	previousCount := len(task.cursors)
	task.cursors = slices.Concat(response.GetRefusedCursors(), response.GetRemainingCursors())
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.manifest.Segments = append(p.manifest.Segments, response.GetSegments()...)
	if len(response.GetSegments()) > 0 || len(task.cursors) < previousCount {
		p.progressedAt = time.Now()
	}
	p.doneCount += int64(previousCount - len(task.cursors))
	p.cluster.reportProgress("Backing up", p.doneCount, p.totalCount)
	if len(response.GetRefusedCursors()) > 0 {
		return meta.NewError(meta.CodeUnavailable, "%s", response.GetRefusal())
	}
	return nil
}
