package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/backupformat"
	"github.com/tidemark-db/tidemark/internal/storage/objectstore"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

const manifestConcurrency = 32

// RestoreOptions selects rows of a backup.
type RestoreOptions struct {
	Location objectstore.Location
	Keys     KeySelection
	// Timestamp zero selects that of the last run, or of the unfinished restore that is resumed.
	Timestamp hlc.Timestamp
	// IsTimeOfDay is true if Timestamp was given in RFC 3339.
	IsTimeOfDay bool
}

// Snapshot is the part of a chain from which the rows at Timestamp follow.
type Snapshot struct {
	Chain     *controlv1.BackupChain
	Timestamp hlc.Timestamp
	// FirstTimestamp is that of the full backup.
	FirstTimestamp hlc.Timestamp
	RunCount       uint64
	StoredBytes    int64

	archive     backupformat.Archive
	span        meta.Span
	isTimeOfDay bool
	// lastTimestamp and minTimeOfDay are those of run RunCount.
	lastTimestamp, minTimeOfDay hlc.Timestamp
	// segments overlap span.
	segments []*controlv1.BackupSegment
}

// VerifySnapshot checks that the selected rows can be restored. It needs no cluster.
func VerifySnapshot(ctx context.Context, options RestoreOptions) (*Snapshot, error) {
	s, err := openSnapshot(ctx, options)
	if err != nil {
		return nil, err
	}
	if err := s.readManifests(ctx); err != nil {
		return nil, err
	}
	if err := s.checkTimestamp(); err != nil {
		return nil, err
	}
	return s, s.archive.VerifySegments(ctx, s.segments)
}

// openSnapshot reads only the chain's identity.
func openSnapshot(ctx context.Context, options RestoreOptions) (*Snapshot, error) {
	archive, err := backupformat.Open(options.Location)
	if err != nil {
		return nil, err
	}
	chain, err := repeatCall(ctx, func() (*controlv1.BackupChain, error) { return archive.ReadChain(ctx) })
	if errors.Is(err, fs.ErrNotExist) {
		return nil, meta.NewError(meta.CodeInvalidArgument, "there is no backup at %s", options.Location)
	}
	return &Snapshot{Chain: chain, Timestamp: options.Timestamp, isTimeOfDay: options.IsTimeOfDay, archive: archive, span: options.Keys.getSpan()}, err
}

// readManifests needs only the runs up to s.Timestamp, so damage to a later one does not matter.
func (s *Snapshot) readManifests(ctx context.Context) error {
	runs, err := countRuns(ctx, s.archive)
	if err != nil {
		return err
	}
	if runs.count == 0 {
		return meta.NewError(meta.CodeInvalidArgument, "the backup is incomplete, because its first run has not finished")
	}
	var previous *controlv1.BackupManifest
	var results []manifestResult
	for ; s.RunCount < runs.count && (s.Timestamp == 0 || previous.GetThrough() < int64(s.Timestamp)); results = results[1:] {
		if len(results) == 0 {
			results = s.readNextManifests(ctx, min(runs.count-s.RunCount, manifestConcurrency))
		}
		if results[0].err != nil {
			return results[0].err
		}
		if err := backupformat.CheckSuccession(previous, results[0].manifest); err != nil {
			return err
		}
		previous = results[0].manifest
		s.addRun(previous)
	}
	s.lastTimestamp, s.minTimeOfDay = hlc.Timestamp(previous.GetThrough()), hlc.Timestamp(previous.GetMinTimeOfDay())
	if runs.hasDamagedHead && s.Timestamp == 0 {
		return meta.NewError(meta.CodeInvalidArgument, "the backup is damaged: %v, so runs after run %d may be missing; to restore that run, add --timestamp %s",
			backupformat.ErrDamagedHead, s.RunCount, s.lastTimestamp)
	}
	s.Timestamp = cmp.Or(s.Timestamp, s.lastTimestamp)
	return nil
}

// checkTimestamp follows readManifests, and requires that the chain covers s.Timestamp.
func (s *Snapshot) checkTimestamp() error {
	switch last := s.lastTimestamp; {
	case s.Timestamp > last:
		return meta.NewError(meta.CodeInvalidArgument, "timestamp %s is after the last run, at %s (%s)", s.Timestamp, last, formatTime(last))
	case s.Timestamp < s.FirstTimestamp || s.Timestamp < 0:
		return meta.NewError(meta.CodeInvalidArgument, "timestamp %s is before the full backup, at %s (%s)",
			s.Timestamp, s.FirstTimestamp, formatTime(s.FirstTimestamp))
	case s.isTimeOfDay && s.Timestamp < s.minTimeOfDay:
		return meta.NewError(meta.CodeTimestampRefused, "the RFC 3339 time %s does not identify a timestamp, because the cluster time differed from the wall clock, "+
			"was corrected, or crossed a reboot before run %d; use Unix nanoseconds, which are %s if the cluster time was right", formatTime(s.Timestamp), s.RunCount, s.Timestamp)
	}
	return nil
}

func formatTime(timestamp hlc.Timestamp) string { return timestamp.Time().Format(time.RFC3339Nano) }

type manifestResult struct {
	manifest *controlv1.BackupManifest
	err      error
}

func (s *Snapshot) readNextManifests(ctx context.Context, count uint64) []manifestResult {
	results := make([]manifestResult, count)
	var group sync.WaitGroup
	for i := range count {
		group.Go(func() {
			results[i].manifest, results[i].err = repeatCall(ctx, func() (*controlv1.BackupManifest, error) {
				return s.archive.ReadManifest(ctx, s.Chain.GetId(), s.RunCount+1+i)
			})
		})
	}
	group.Wait()
	return results
}

func (s *Snapshot) addRun(manifest *controlv1.BackupManifest) {
	if s.RunCount++; s.RunCount == 1 {
		s.FirstTimestamp = hlc.Timestamp(manifest.GetThrough())
	}
	for _, segment := range manifest.GetSegments() {
		if backupformat.ParseSpan(segment.GetSpan()).Overlaps(s.span) {
			s.segments = append(s.segments, segment)
			s.StoredBytes += segment.GetStoredBytes()
		}
	}
}

// restoreTask is a span with all segments that overlap it. The first inheritedCount of them also overlap the previous task.
type restoreTask struct {
	span           meta.Span
	segments       []*controlv1.BackupSegment
	inheritedCount int
}

// measureDescription returns what a segment counts toward its task besides its records. It keeps a task's request to a sixteenth of its size.
func measureDescription(segment *controlv1.BackupSegment) int64 {
	return 16 * int64(proto.Size(segment))
}

// planRestoreTasks divides span, so that about targetBytes of segments start in each task.
func planRestoreTasks(span meta.Span, segments []*controlv1.BackupSegment, targetBytes int64) (tasks []restoreTask) {
	slices.SortFunc(segments, func(a, b *controlv1.BackupSegment) int {
		return bytes.Compare(a.GetSpan().GetStart(), b.GetSpan().GetStart())
	})
	task, sizeBytes := restoreTask{span: span}, int64(0)
	for _, segment := range segments {
		start := segment.GetSpan().GetStart()
		if sizeBytes >= targetBytes && bytes.Compare(start, task.span.Start) > 0 && len(start) <= meta.MaxKeyBytes {
			inherited := slices.DeleteFunc(slices.Clone(task.segments), func(earlier *controlv1.BackupSegment) bool {
				return !backupformat.ParseSpan(earlier.GetSpan()).EndsAfter(start)
			})
			task.span.End = start
			tasks = append(tasks, task)
			task, sizeBytes = restoreTask{meta.Span{Start: start, End: span.End}, inherited, len(inherited)}, 0
		}
		task.segments, sizeBytes = append(task.segments, segment), sizeBytes+segment.GetRecordBytes()+measureDescription(segment)
	}
	return append(tasks, task)
}
