package transaction

import (
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func TestOnlyBlindWritesOfOneModeShareAKey(t *testing.T) {
	key := []byte("k")
	put, addition := []meta.Mutation{{Key: key}}, []meta.Mutation{{Key: key, IsAddition: true, Delta: -1}}
	// Two requests share the key exactly if they have the same group, and that is not empty.
	requests := []struct {
		name, group string
		kind        meta.StepKind
		sharing     meta.LockSharing
		part        meta.Transaction
	}{
		{"put", "puts", meta.StepPrepare, meta.SharingAllWrites, meta.Transaction{Writes: put}},
		{"delete", "puts", meta.StepPrepare, meta.SharingAllWrites, meta.Transaction{Writes: []meta.Mutation{{Key: key, IsDelete: true}}}},
		{"put that reads another key", "puts", meta.StepPrepare, meta.SharingAllWrites, meta.Transaction{Writes: put, ReadKeys: [][]byte{[]byte("j")}}},
		{"put with a request ID", "", meta.StepPrepare, meta.SharingAdditions, meta.Transaction{Writes: put}},
		{"addition", "additions", meta.StepPrepare, meta.SharingAllWrites, meta.Transaction{Writes: addition}},
		{"addition with a request ID", "additions", meta.StepPrepare, meta.SharingAdditions, meta.Transaction{Writes: addition}},
		{"addition without sharing", "", meta.StepPrepare, meta.SharingNone, meta.Transaction{Writes: addition}},
		{"large addition", "", meta.StepPrepare, meta.SharingAllWrites, meta.Transaction{Writes: []meta.Mutation{{Key: key, IsAddition: true, Delta: -maxSharedDelta - 1}}}},
		{"checked put", "", meta.StepPrepare, meta.SharingAllWrites, meta.Transaction{Writes: put, Checks: []meta.Check{{Key: key}}}},
		{"read addition", "", meta.StepPrepare, meta.SharingAllWrites, meta.Transaction{Writes: addition, ReadKeys: [][]byte{key}}},
		{"scanned put", "", meta.StepPrepare, meta.SharingAllWrites, meta.Transaction{Writes: put, ReadSpans: []meta.Span{{}}}},
		{"read", "reads", meta.StepPrepare, meta.SharingAllWrites, meta.Transaction{ReadKeys: [][]byte{key}}},
		{"scan", "reads", meta.StepPrepare, meta.SharingAllWrites, meta.Transaction{ReadSpans: []meta.Span{{Start: key}}}},
		{"put in one range", "immediate", meta.StepCommit, meta.SharingAllWrites, meta.Transaction{Writes: put}},
		{"addition in one range", "immediate", meta.StepCommit, meta.SharingAdditions, meta.Transaction{Writes: addition}},
	}
	createLock := func(index int) *Lock[struct{}] {
		lock, request := &Lock[struct{}]{}, requests[index]
		lock.SetPart(&request.part)
		lock.ShareBlindWrites(&meta.Step{Kind: request.kind, Part: request.part}, request.sharing)
		return lock
	}
	for i, holder := range requests {
		var table LockTable[struct{}]
		table.AddLock(createLock(i))
		if part := &holder.part; len(part.Writes) > 0 && SharesKey(part, &part.Writes[0], holder.sharing) != (holder.group != "") {
			t.Errorf("SharesKey of %q is %t, expected the opposite", holder.name, holder.group == "")
		}
		if expected := holder.group != "puts" && holder.group != "immediate"; createLock(i).DependsOnWrite(&meta.Write{Key: key}) != expected {
			t.Errorf("the validation of %q waits for a write in flight: %t, expected %t", holder.name, !expected, expected)
		}
		for j, request := range requests {
			hasConflict := len(slices.Collect(table.VisitConflicts(createLock(j), hlc.MaxTimestamp))) > 0
			if expected := request.group == "" || request.group != holder.group; hasConflict != expected {
				t.Errorf("the conflict of %q with the held %q is %t, expected %t", request.name, holder.name, hasConflict, expected)
			}
		}
		if !table.CoversWrite(&meta.Write{Key: key}) {
			t.Errorf("a plain write passes the held %q", holder.name)
		}
	}
}
