package dataservice

import (
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
)

func TestReplyWithTheMostErrorsFitsTheDefaultLimitOfGRPC(t *testing.T) {
	err := meta.NewError(meta.CodeOutcomeUnknown, "the write may or may not take effect, at or below timestamp %d: "+
		"the range of key %.64q did not answer before the timeout: connection refused", hlc.MaxTimestamp, make([]byte, 64))
	err.Timestamp = hlc.MaxTimestamp
	response := encodeWriteResults(slices.Repeat([]router.WriteResult{{Err: err}}, meta.MaxRequestKeys))
	if sizeBytes := response.SizeVT(); sizeBytes > 4<<20 {
		t.Errorf("the reply has %d bytes, expected at most 4 MiB", sizeBytes)
	}
}
