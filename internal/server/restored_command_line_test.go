package server

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// TestCopyOfASoleNodeWaitsForItsJoinAddresses is the same restore with JoinAddresses.
func TestKnownIssueCopyOfASoleNodeWithoutJoinAddressesServesOldValues(t *testing.T) {
	restored := growFromACopy(t)[0]
	restored.config.JoinAddresses = nil
	waitUntilReady(restored.startNode())
	restored.putValue("b", "diverged")

	var violation error
	if status, reply := restored.callHTTP("/v1/get?key=a&timeout=30s", ""); status == http.StatusOK && strings.Contains(reply, "in transit") {
		violation = fmt.Errorf("the copy acknowledged a put, and a strong read returned %s, expected an error or the value \"delivered\"", reply)
	}
	testkit.RequireKnownIssue(t, violation)
}
