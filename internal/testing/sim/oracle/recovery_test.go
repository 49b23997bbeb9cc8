package oracle

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func TestRestoredDeleteBelongsToTheCallWithItsKeys(t *testing.T) {
	model := NewModel(3, 0, nil)
	model.restoredThrough = 1
	beginRangeDelete := func(first KeyIndex) *WriteCall {
		return model.BeginWrite(meta.Write{Key: first.GetKey(), EndKey: KeyIndex(2).GetKey(), IsDelete: true, IsRangeDelete: true})
	}
	pointDelete := model.BeginWrite(meta.Write{Key: KeyIndex(1).GetKey(), IsDelete: true})
	narrowDelete, wideDelete := beginRangeDelete(1), beginRangeDelete(0)
	for keys, expected := range map[KeySet]*WriteCall{0: pointDelete, 0b010: narrowDelete, 0b011: wideDelete.rangeDeletes[1], 0b110: nil} {
		if actual := model.findRestoredCall(1, version{timestamp: 1, isDelete: true, rangeDeleteKeys: keys}); actual != expected {
			t.Errorf("a delete with rangeDeleteKeys %03b belongs to the call %p, expected %p", keys, actual, expected)
		}
	}
}

func TestRestoreCommitsAnEarlierAttemptOnlyIfItDropsTheLaterOne(t *testing.T) {
	const earlier, later hlc.Timestamp = 20, 30
	for _, test := range []struct {
		keptThrough                      hlc.Timestamp
		isLaterPlanned, expectsViolation bool
	}{{earlier, false, false}, {later, false, true}, {earlier, true, true}} {
		model, key := NewModel(1, 0, func() hlc.Timestamp { return later }), KeyIndex(0)
		call := model.BeginTransaction(&meta.Transaction{Writes: []meta.Mutation{{Key: key.GetKey(), Value: []byte("v")}}}, meta.Write{})
		call.CheckCommit(1, later)
		model.ObserveRestore(earlier-1, later+1)
		if test.isLaterPlanned {
			call.CheckPlannedCommit(later)
		}
		func() {
			defer func() {
				if violation := recover(); (violation != nil) != test.expectsViolation {
					t.Errorf("%+v: the violation is %v", test, violation)
				}
			}()
			call.CheckPlannedCommit(earlier)
			model.RecoverSpan(meta.Span{}, test.keptThrough, nil)
			model.CheckRecoveredTransactions(func(hlc.Timestamp, bool) {})
		}()
	}
}
