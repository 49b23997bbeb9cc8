package replica

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestKnownIssueRetryOfACommitLacksALongConflictKey(t *testing.T) {
	m, command, key := newTestMachine(t), newPrepareCommand(10), bytes.Repeat([]byte("k"), 256)
	write := &command.Writes[0]
	write.Nonce, write.Expiration = 1, 100
	write.Step.Kind, write.Step.RecordsConflictKey, write.Step.Failure = meta.StepCommit, true, meta.NewConflict(key, 5)
	m.expectOutcome(command, OutcomeConditionFailed)
	result, isRepeat := m.Retries.findResult(write.Nonce, 11, true)
	if !isRepeat {
		t.Fatal("the nonce has no record, expected the conflict")
	}
	var violation error
	if recorded := result.ConvertToVote().Failure.Key; !bytes.Equal(recorded, key) {
		violation = fmt.Errorf("the retry's conflict key has %d bytes, expected %d", len(recorded), len(key))
	}
	testkit.RequireKnownIssue(t, violation)
}
