package inlinegrpc

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"

	"golang.org/x/net/http2"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// No budget counts this buffer, so many connections take a node beyond its memory limit.
func TestKnownIssueConnectionKeepsAnUnchargedBufferAfterALargeReply(t *testing.T) {
	const frameBytes, writeBytes = 16 << 10, 64 << 10
	var reply bytes.Buffer
	framer := http2.NewFramer(&reply, nil)
	for range 16 {
		testkit.RequireNoError(t, framer.WriteData(1, false, make([]byte, frameBytes)))
	}
	o := newOutput(io.Discard, nil)
	for chunk := range slices.Chunk(reply.Bytes(), writeBytes) {
		_, err := o.writeServerBytes(chunk)
		testkit.RequireNoError(t, err)
	}
	var violation error
	if len(o.incomplete) == 0 && cap(o.incomplete) > 2*frameBytes {
		violation = fmt.Errorf("the idle connection keeps a buffer of %d bytes", cap(o.incomplete))
	}
	testkit.RequireKnownIssue(t, violation)
}
