package backup

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/backupformat"
	"github.com/tidemark-db/tidemark/internal/storage/objectstore"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

func TestTasksOfManySmallSegmentsHaveSmallRequests(t *testing.T) {
	var segments []*controlv1.BackupSegment
	for i := range 100_000 {
		span := newSpan(fmt.Sprintf("%05d", i/50), fmt.Sprintf("%05d", i/50+1))
		segments = append(segments, &controlv1.BackupSegment{PartName: fmt.Sprintf("%043d", i), Sha256: make([]byte, 32), Span: span, RecordBytes: 20})
	}
	for _, task := range planRestoreTasks(meta.Span{}, segments, taskBytes) {
		if sizeBytes := proto.Size(&controlv1.RestoreRowsRequest{Segments: task.segments}); sizeBytes > 2<<20 {
			t.Fatalf("the request of task %q has %d bytes", task.span, sizeBytes)
		}
	}
}

// addTaskRows adds the timestamps of the rows that task restores.
func addTaskRows(t *testing.T, s *Snapshot, task restoreTask, rows map[string]hlc.Timestamp) {
	t.Helper()
	var changes []meta.Change
	testkit.RequireNoError(t, s.archive.VisitRecords(t.Context(), omitSpans(task.segments), func(records []byte) (err error) {
		changes, err = backupformat.DecodeRecords(changes, records)
		return err
	}))
	slices.SortFunc(changes, meta.CompareChanges)
	taskRows := map[string]hlc.Timestamp{}
	for _, change := range changes {
		switch {
		case change.Timestamp > s.Timestamp:
		case change.Kind == meta.ChangeDeleteRange:
			maps.DeleteFunc(taskRows, func(key string, _ hlc.Timestamp) bool { return change.GetDeletedSpan().ContainsKey([]byte(key)) })
		case change.Kind == meta.ChangeDelete:
			delete(taskRows, string(change.Key))
		case task.span.ContainsKey(change.Key):
			taskRows[string(change.Key)] = change.Timestamp
		}
	}
	maps.Copy(rows, taskRows)
}

func TestDividedTaskRestoresTheSameRows(t *testing.T) {
	const segmentCount, changesPerSegment, maxSegmentCount = 40, 4, 3
	archive, err := backupformat.Open(objectstore.Location{Directory: t.TempDir()})
	testkit.RequireNoError(t, err)
	part, err := backupformat.NewPartWriter(1)
	testkit.RequireNoError(t, err)
	random, kinds := rand.New(rand.NewPCG(1, 2)), []meta.ChangeKind{meta.ChangePut, meta.ChangePut, meta.ChangePut, meta.ChangeDelete, meta.ChangeDeleteRange}
	for i := range hlc.Timestamp(segmentCount * changesPerSegment) {
		key := byte(1 + random.IntN(30))
		change := meta.Change{Kind: kinds[random.IntN(len(kinds))], Key: []byte{key}, End: []byte{key + 4}, Timestamp: 1 + i}
		testkit.RequireNoError(t, part.AddRecords(meta.Span{}, backupformat.AppendRecord(nil, &change), 1))
		if (i+1)%changesPerSegment == 0 {
			testkit.RequireNoError(t, part.EndSegment())
		}
	}
	task := restoreTask{span: meta.Span{Start: []byte{3}, End: []byte{28}}}
	task.segments, err = archive.CreatePart(t.Context(), part)
	testkit.RequireNoError(t, err)
	for s := (&Snapshot{archive: archive, Timestamp: 1}); s.Timestamp <= segmentCount*changesPerSegment; s.Timestamp++ {
		tasks, err := s.divideTask(t.Context(), task, maxSegmentCount)
		testkit.RequireNoError(t, err)
		expected, actual := map[string]hlc.Timestamp{}, map[string]hlc.Timestamp{}
		addTaskRows(t, s, task, expected)
		for _, divided := range tasks {
			if addTaskRows(t, s, divided, actual); len(divided.segments) > maxSegmentCount {
				t.Fatalf("task %q has %d segments, expected at most %d", divided.span, len(divided.segments), maxSegmentCount)
			}
		}
		if !maps.Equal(actual, expected) {
			t.Fatalf("the rows at %d are %v, expected %v", s.Timestamp, actual, expected)
		}
	}
}
