// Package warmup refills the read cache after a restart. If the cache has never been full, and can hold a large part of the rows,
// it loads all of them. Otherwise it saves the keys of the entries that are being read, and loads those.
// journal/warm-return.md has the measurements.
package warmup

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/processors"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/storage/mvcc"
)

const (
	// workerCount loads overlap their disk reads. It is below the cache's limit on concurrent run fills.
	workerCount = 3
	// Saved keys are sorted in batches of batchBytes, so that neighbours share their disk reads.
	batchBytes, keyOverheadBytes = 4 << 20, 32
	// Save writes in chunks of writeChunkBytes.
	writeChunkBytes = 64 << 10
	// fillRetryInterval is the wait for a run fill while scans hold all that the cache allows.
	fillRetryInterval = time.Millisecond
)

// Warmer loads and saves the working set of one store, which must have a cache.
type Warmer struct {
	Data *mvcc.Store
	// Path is that of the file of saved keys.
	Path string
	// HasCapacity reports whether the cache can take more rows without evicting any. It is called concurrently.
	HasCapacity func() bool
	// GetPause returns how long a load yields its processor before each step. It is called concurrently.
	GetPause func() time.Duration
	// IsCacheSmall means that the cache holds too few of the rows for arbitrary ones to be worth their load.
	IsCacheSmall bool

	// hasAllRows is true if Load has found no file, and capacity for every row.
	hasAllRows bool
}

// Load stops early if the cache is full. rangeStarts are the first keys of the node's replicas, in ascending order.
func (w *Warmer) Load(ctx context.Context, rangeStarts [][]byte) error {
	file, err := os.Open(w.Path)
	if errors.Is(err, fs.ErrNotExist) {
		if w.IsCacheSmall {
			return nil
		}
		err = w.loadAllRows(ctx, rangeStarts)
		w.hasAllRows = err == nil && w.HasCapacity()
		return err
	} else if err != nil {
		return err
	}
	defer file.Close()
	return w.loadSavedEntries(ctx, file)
}

func (w *Warmer) loadAllRows(ctx context.Context, rangeStarts [][]byte) error {
	var workers errgroup.Group
	for first, step := 0, (len(rangeStarts)+workerCount-1)/workerCount; first < len(rangeStarts); first += step {
		span := meta.Span{Start: rangeStarts[first]}
		if first+step < len(rangeStarts) {
			span.End = rangeStarts[first+step]
		}
		startWorker(&workers, func() error { return w.loadSpan(ctx, span) })
	}
	return workers.Wait()
}

func startWorker(workers *errgroup.Group, task func() error) {
	workers.Go(func() error { return processors.RunLongTask(task) })
}

// waitForNextStep reports whether the load continues.
func (w *Warmer) waitForNextStep(ctx context.Context) bool {
	if pause := w.GetPause(); pause > 0 {
		_ = retry.SleepFor(ctx, pause) // ctx is checked below.
	}
	return ctx.Err() == nil && w.HasCapacity()
}

func (w *Warmer) loadSpan(ctx context.Context, span meta.Span) (err error) {
	for hasRest := true; hasRest && w.waitForNextStep(ctx); {
		start := span.Start
		if span, hasRest, err = w.Data.LoadRun(span); hasRest && bytes.Equal(span.Start, start) {
			time.Sleep(fillRetryInterval)
		}
	}
	return errors.Join(err, ctx.Err())
}

func (w *Warmer) loadSavedEntries(ctx context.Context, file io.Reader) error {
	var workers errgroup.Group
	workers.SetLimit(workerCount)
	next := &batch{}
	for entry := range readEntries(file) {
		if ctx.Err() != nil {
			break
		}
		if entry.IsRun {
			next.runStarts = append(next.runStarts, entry.Key)
		} else {
			next.keys = append(next.keys, entry.Key)
		}
		if next.sizeBytes += len(entry.Key) + keyOverheadBytes; next.sizeBytes >= batchBytes {
			w.startBatch(ctx, &workers, next)
			next = &batch{}
		}
	}
	w.startBatch(ctx, &workers, next)
	return workers.Wait()
}

// batch is a part of the saved entries.
type batch struct {
	keys, runStarts [][]byte
	sizeBytes       int
}

func (w *Warmer) startBatch(ctx context.Context, workers *errgroup.Group, b *batch) {
	startWorker(workers, func() (err error) {
		canContinue := func() bool { return err == nil && w.waitForNextStep(ctx) }
		slices.SortFunc(b.keys, bytes.Compare)
		for keys := range slices.Chunk(b.keys, mvcc.MaxRestoredKeyCount) {
			if canContinue() {
				err = w.Data.RestoreRows(keys)
			}
		}
		for _, start := range b.runStarts {
			if canContinue() {
				err = w.Data.RestoreRun(start)
			}
		}
		return errors.Join(err, ctx.Err())
	})
}

// Save replaces the saved keys with those of the entries that are being read. It must follow Load.
// It waits for pause after each chunk that it writes, and leaves the file incomplete if ctx ends meanwhile.
// If ctx has already ended, it keeps the previous file.
func (w *Warmer) Save(ctx context.Context, pause time.Duration) error {
	if w.hasAllRows = w.hasAllRows && w.HasCapacity(); w.hasAllRows || ctx.Err() != nil {
		return nil
	}
	file, err := os.OpenFile(w.Path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	var chunk []byte
	for entries := range w.Data.GetCache().ListWorkingSet() {
		for _, entry := range entries {
			chunk = appendEntry(chunk, entry)
		}
		if len(chunk) < writeChunkBytes {
			continue
		}
		if _, err := file.Write(chunk); err != nil || ctx.Err() != nil {
			return errors.Join(err, file.Close())
		}
		chunk = chunk[:0]
		time.Sleep(pause)
	}
	_, err = file.Write(chunk)
	return errors.Join(err, file.Close())
}
