package transaction

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func TestConflictNamesOnlyAKeyOfItsCommit(t *testing.T) {
	whole := &meta.Transaction{Writes: []meta.Mutation{{Key: []byte("a")}}, ReadSpans: []meta.Span{meta.NewPrefixSpan([]byte("b/"))}}
	for key, expectedKey := range map[string]string{"a": "a", "b/1": "b/1", "c/secret": ""} {
		if requestErr := explainConflict(whole, meta.NewConflict([]byte(key), 1)); string(requestErr.Key) != expectedKey {
			t.Errorf("the conflict of key %q names %q, expected %q", key, requestErr.Key, expectedKey)
		}
	}
}
