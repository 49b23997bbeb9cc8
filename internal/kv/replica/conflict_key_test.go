package replica

import (
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestRetryOfACommitGetsItsConflictKey(t *testing.T) {
	for _, test := range []struct {
		keyBytes, expectedBytes int
		recordsConflictKey      bool
	}{{255, 255, true}, {256, 0, true}, {1, 0, false}} {
		m, command := newTestMachine(t), newPrepareCommand(10)
		write := &command.Writes[0]
		write.Nonce, write.Expiration = 1, 100
		write.Step.Kind, write.Step.RecordsConflictKey = meta.StepCommit, test.recordsConflictKey
		write.Step.Failure = meta.NewConflict([]byte(strings.Repeat("k", test.keyBytes)), 5)
		m.expectOutcome(command, OutcomeConditionFailed)

		var loaded Machine
		encoded := m.AppendAllRecords(nil, clusterversion.Latest)
		testkit.RequireNoError(t, loaded.LoadRecords(encoded))
		if result, _ := loaded.Retries.findResult(1, 11, true); len(result.ConflictKey) != test.expectedBytes || result.Value != write.Step.Failure.KeyHash {
			t.Errorf("%+v: the result is %+v", test, result)
		}
		if new(Machine).LoadRecords(encoded[:len(encoded)-1]) == nil {
			t.Errorf("%+v: truncated records load, expected an error", test)
		}
	}
}
