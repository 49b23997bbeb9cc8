package dataservice

import (
	"bytes"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
	"github.com/tidemark-db/tidemark/internal/net/security"
)

func TestVotesHideForeignConflictKeys(t *testing.T) {
	encodeVote := func(key string) []byte {
		return dataprotocol.AppendVote(nil, 1, &meta.Vote{Kind: meta.VoteFinal, Failure: &meta.Failure{Kind: meta.FailureConflict, Key: []byte(key)}})
	}
	for key, expectedKey := range map[string]string{"a/secret": "", "b/1": "b/1"} {
		if masked := maskReplies(security.NewScope([][]byte{[]byte("b/")}), encodeVote(key)); !bytes.Equal(masked, encodeVote(expectedKey)) {
			t.Errorf("the vote with key %q is masked to %q, expected key %q", key, masked, expectedKey)
		}
	}
}
