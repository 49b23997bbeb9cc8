package router

import (
	"bytes"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/transaction"
)

func TestCommitIsChargedForWhatItsPartsRepeat(t *testing.T) {
	const partCount = 16 // Their anchors take 1 MiB.
	commit := &commitCall{call: call{client: &Client{memory: budget.New(512 << 10)}}}
	var parts []transaction.Part
	for index := range byte(partCount) {
		commit.whole.Writes = append(commit.whole.Writes, meta.Mutation{Key: bytes.Repeat([]byte{index}, meta.MaxKeyBytes)})
		parts = append(parts, transaction.Part{Transaction: meta.Transaction{Writes: commit.whole.Writes[index:]}})
	}
	commit.coordinator = transaction.NewCoordinator(&commit.whole, meta.Write{}, 0, 0)
	if _, err := commit.runAttempts(parts); err == nil || err.Code != meta.CodeOverloaded {
		t.Errorf("the commit returns %v, expected %s", err, meta.CodeOverloaded)
	}
}
