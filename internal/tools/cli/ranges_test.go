package cli

import (
	"io"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func TestChangedRangeThatJSONCannotShowIsNoUsageError(t *testing.T) {
	err := printRange(io.Discard, &tidemarkv1.Range{End: []byte{0xff}}, outputFlags{isJSON: true, encoding: encodingText})
	if err == nil || apiconvert.FromStatus(err).Code != meta.CodeOutcomeUnknown {
		t.Errorf("the error is %v, expected %s", err, meta.CodeOutcomeUnknown)
	}
}
