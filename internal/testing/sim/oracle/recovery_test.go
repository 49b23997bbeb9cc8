package oracle

import (
	"fmt"
	"strings"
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

func TestRestoreMustNotCommitAnAttemptOfADecidedTransaction(t *testing.T) {
	const earlier, later hlc.Timestamp = 20, 30
	for name, test := range map[string]struct {
		decideCall       func(*TransactionCall)
		expectsViolation bool
	}{
		"no outcome":      {func(*TransactionCall) {}, false},
		"the same commit": {func(call *TransactionCall) { call.CheckCommit(1, earlier) }, false},
		"a later commit":  {func(call *TransactionCall) { call.CheckCommit(1, later) }, true},
		"a final error":   {func(call *TransactionCall) { call.CheckFinalError(&meta.Error{Code: meta.CodeTimestampRefused}) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			model, key := NewModel(1, 0, func() hlc.Timestamp { return later }), KeyIndex(0)
			call := model.BeginTransaction(&meta.Transaction{Writes: []meta.Mutation{{Key: key.GetKey(), Value: []byte("v")}}}, meta.Write{})
			test.decideCall(call)
			model.ObserveRestore(earlier-1, later+1)
			defer func() {
				if violation := recover(); (violation != nil) != test.expectsViolation {
					t.Errorf("the violation is %v, but expectsViolation is %t", violation, test.expectsViolation)
				}
			}()
			call.CheckPlannedCommit(earlier)
			model.CheckRecoveredTransactions(func(hlc.Timestamp, bool) {})
		})
	}
}

// A batch of seeds accepts RestoredRefusal, so that must not name a restore that keeps two commits of one call.
func TestRestoredRefusalExcludesTwoKeptCommits(t *testing.T) {
	const earlier, later hlc.Timestamp = 20, 30
	for _, test := range []struct {
		keptThrough                  hlc.Timestamp
		isLaterPlanned, isKnownIssue bool
	}{{earlier, false, true}, {later, false, false}, {earlier, true, false}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			model, key := NewModel(1, 0, func() hlc.Timestamp { return later }), KeyIndex(0)
			call := model.BeginTransaction(&meta.Transaction{Writes: []meta.Mutation{{Key: key.GetKey(), Value: []byte("v")}}}, meta.Write{})
			call.CheckCommit(1, later)
			model.ObserveRestore(earlier-1, later+1)
			if test.isLaterPlanned {
				call.CheckPlannedCommit(later)
			}
			defer func() {
				violation := recover()
				if violation == nil || strings.Contains(fmt.Sprint(violation), RestoredRefusal) != test.isKnownIssue {
					t.Errorf("the violation is %v, expected one with isKnownIssue %t", violation, test.isKnownIssue)
				}
			}()
			call.CheckPlannedCommit(earlier)
			model.RecoverSpan(meta.Span{}, test.keptThrough, nil)
			model.CheckRecoveredTransactions(func(hlc.Timestamp, bool) {})
		})
	}
}
