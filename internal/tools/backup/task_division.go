package backup

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/backupformat"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

// maxCallSegments keeps a request to a few megabytes, which the smallest node accepts.
const maxCallSegments = 16 << 10

// omitSpans returns copies of segments for a request. A node does not need their spans, which can be 80 times as large as the rest.
func omitSpans(segments []*controlv1.BackupSegment) []*controlv1.BackupSegment {
	copies := make([]*controlv1.BackupSegment, len(segments))
	for i, s := range segments {
		copies[i] = &controlv1.BackupSegment{
			PartName: s.GetPartName(), Offset: s.GetOffset(), StoredBytes: s.GetStoredBytes(), Sha256: s.GetSha256(),
			RecordBytes: s.GetRecordBytes(), RecordCount: s.GetRecordCount(),
		}
	}
	return copies
}

// locatedChange is a change without its value, and the index of its segment in a task.
type locatedChange struct {
	meta.Change
	segmentIndex int
}

// divideTask returns tasks of at most maxSegmentCount segments that restore the same rows as task. A very long chain has more
// for a single key. The command then reads them itself, and keeps only those with the last change of some key.
func (s *Snapshot) divideTask(ctx context.Context, task restoreTask, maxSegmentCount int) (tasks []restoreTask, _ error) {
	if len(task.segments) <= maxSegmentCount {
		return []restoreTask{task}, nil
	}
	changes, err := repeatCall(ctx, func() ([]locatedChange, error) { return s.listLastChanges(ctx, task) })
	if err != nil {
		return nil, err
	}
	next, isIncluded := restoreTask{span: task.span}, map[int]bool{}
	for _, change := range changes {
		if isIncluded[change.segmentIndex] {
			continue
		}
		if len(next.segments) == maxSegmentCount {
			next.span.End = change.Key
			tasks, next = append(tasks, next), restoreTask{span: meta.Span{Start: change.Key, End: task.span.End}}
			clear(isIncluded)
		}
		next.segments, isIncluded[change.segmentIndex] = append(next.segments, task.segments[change.segmentIndex]), true
	}
	return append(tasks, next), nil
}

// listLastChanges returns, in key order, the change that determines each key of task that has a version at or below s.Timestamp.
func (s *Snapshot) listLastChanges(ctx context.Context, task restoreTask) ([]locatedChange, error) {
	versions := map[string]locatedChange{}
	var deletions []locatedChange
	var changes []meta.Change
	err := s.archive.VisitIndexedRecords(ctx, task.segments, func(segmentIndex int, records []byte) (err error) {
		changes, err = backupformat.DecodeRecords(changes[:0], records)
		for _, change := range changes {
			switch isDeletion := change.Kind == meta.ChangeDeleteRange; {
			case change.Timestamp > s.Timestamp:
			case isDeletion && change.GetDeletedSpan().Overlaps(task.span):
				deletions = append(deletions, locateChange(change, segmentIndex))
			case !isDeletion && task.span.ContainsKey(change.Key) && change.Timestamp > versions[string(change.Key)].Timestamp:
				versions[string(change.Key)] = locateChange(change, segmentIndex)
			}
		}
		return err
	})
	lastChanges := slices.SortedFunc(maps.Values(versions), func(a, b locatedChange) int { return bytes.Compare(a.Key, b.Key) })
	applyDeletions(lastChanges, deletions)
	return lastChanges, err
}

func locateChange(change meta.Change, segmentIndex int) locatedChange {
	return locatedChange{meta.Change{Kind: change.Kind, Key: bytes.Clone(change.Key), End: bytes.Clone(change.End), Timestamp: change.Timestamp}, segmentIndex}
}

// applyDeletions gives each of versions, which are in key order, the segment of its key's newest deleted interval, if that is newer.
func applyDeletions(versions, deletions []locatedChange) {
	slices.SortFunc(deletions, func(a, b locatedChange) int { return meta.CompareChanges(b.Change, a.Change) })
	// isPending[i] is 1 until the newest deleted interval of versions[i] is found.
	isPending := bytes.Repeat([]byte{1}, len(versions))
	for _, deletion := range deletions {
		index, _ := slices.BinarySearchFunc(versions, deletion.Key, func(version locatedChange, key []byte) int { return bytes.Compare(version.Key, key) })
		for {
			distance := bytes.IndexByte(isPending[index:], 1)
			if index += distance; distance < 0 || !deletion.GetDeletedSpan().EndsAfter(versions[index].Key) {
				break
			}
			if isPending[index] = 0; versions[index].Timestamp < deletion.Timestamp {
				versions[index].segmentIndex = deletion.segmentIndex
			}
		}
	}
}
