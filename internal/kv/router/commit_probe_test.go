package router

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// The callers of a gateway share its probes, and may belong to different teams.
func TestSharedProbeRevealsNoKeyOfAnotherCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		probe := &rangeProbe{rangeID: 7, finished: make(chan struct{}), err: meta.NewError(meta.CodeUnavailable, `the range of key "billing/1" is unreachable`)}
		close(probe.finished)
		commit := &commitCall{call: call{client: &Client{time: hlc.NewSystemSource(), lifetime: t.Context()}}}
		_, err := commit.waitForProbes([]*rangeProbe{probe})
		if err == nil || err.Code != meta.CodeUnavailable || strings.Contains(err.Error(), "billing") {
			t.Errorf("the error is %v, expected unavailable without the probe's key", err)
		}
	})
}
