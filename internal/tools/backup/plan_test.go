package backup

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

func newSpan(start, end string) *controlv1.BackupSpan {
	return &controlv1.BackupSpan{Start: []byte(start), End: []byte(end)}
}

func TestPartTasksFollowRangesAndKeepOnlyTheFirstPosition(t *testing.T) {
	ranges := []router.Range{
		{End: []byte("c"), Replicas: []meta.NodeID{1, 2}},
		{End: []byte("e"), Replicas: []meta.NodeID{3}},
		{End: []byte("g"), Replicas: []meta.NodeID{4}},
		{Replicas: []meta.NodeID{2, 1}},
	}
	cursors := []*controlv1.BackupCursor{{Span: newSpan("b", "d"), Timestamp: 7}, {Span: newSpan("g", "h"), Timestamp: 8}, {Span: newSpan("i", "")}}
	var actual []string
	for _, task := range planPartTasks(cursors, ranges, 2) {
		text := fmt.Append(nil, task.replicas)
		for _, cursor := range task.cursors {
			text = fmt.Appendf(text, " %s@%d-%s", cursor.GetSpan().GetStart(), cursor.GetTimestamp(), cursor.GetSpan().GetEnd())
		}
		actual = append(actual, string(text))
	}
	if expected := []string{"[1 2] b@7-c g@8-h", "[3] c@0-d", "[2 1] i@0-"}; !slices.Equal(actual, expected) {
		t.Errorf("the tasks are %q, expected %q", actual, expected)
	}
}

func TestRestoreTasksHaveEveryOverlappingSegment(t *testing.T) {
	// Each segment counts exactly segmentBytes, so that two of them equal the target size.
	const segmentBytes = 1 << 20
	var segments []*controlv1.BackupSegment
	for _, name := range []string{"eg", "a", "ce", "bc", "df"} {
		segment := &controlv1.BackupSegment{PartName: name, Span: newSpan(name[:1], name[1:]), RecordBytes: segmentBytes}
		segment.RecordBytes -= measureDescription(segment)
		segments = append(segments, segment)
	}
	var actual []string
	for _, task := range planRestoreTasks(meta.Span{Start: []byte("b")}, segments, 2*segmentBytes) {
		text := fmt.Appendf(nil, "%s-%s inherits %d:", task.span.Start, task.span.End, task.inheritedCount)
		for _, segment := range task.segments {
			text = fmt.Append(text, " ", segment.GetPartName())
		}
		actual = append(actual, string(text))
	}
	if expected := []string{"b-c inherits 0: a bc", "c-e inherits 1: a ce df", "e- inherits 2: a df eg"}; !slices.Equal(actual, expected) {
		t.Errorf("the tasks are %q, expected %q", actual, expected)
	}
}
