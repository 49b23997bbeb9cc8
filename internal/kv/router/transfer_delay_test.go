package router

import (
	"errors"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// Large writes avoid a slow former leaseholder only after a ping whose delay no transfer explains.
func TestKnownIssueShortTransferExplainsALongDelay(t *testing.T) {
	var link linkState
	sentAt := hlc.Instant(time.Minute)
	link.slowTransferAt.Store(int64(sentAt.Add(300 * time.Millisecond)))
	var violation error
	if link.canExplainDelay(sentAt, 2*time.Second) {
		violation = errors.New("a transfer that ended 300 ms after a ping explains its delay of 2 s")
	}
	testkit.RequireKnownIssue(t, violation)
}
