package router

import (
	"errors"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// The client has no clock sample, so the commit begins with a wait for one.
func TestStoppedClientAnswersACommitWithItsStopError(t *testing.T) {
	c := newClient(Config{}, hlc.NewSystemSource(), nil)
	defer c.Close()
	c.ranges.Update(meta.RangeInfo{Descriptor: &meta.Descriptor{RangeID: 1, Version: 1}})
	c.endLifetime(newRollbackError("dial again"))
	_, err := c.Commit(t.Context(), CommitRequest{Writes: []CommitWrite{{Key: []byte("a")}}})
	if !errors.Is(err, &Error{Code: meta.CodeHistoryCollected}) {
		t.Errorf("Commit returns %v, expected %s", err, meta.CodeHistoryCollected)
	}
}
