package inlinegrpc

import (
	"bytes"
	"slices"
	"testing"

	"golang.org/x/net/http2"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// No budget counts this buffer, so many connections would take a node beyond its memory limit.
func TestConnectionKeepsNoBufferAfterALargeReply(t *testing.T) {
	const frameBytes, writeBytes = 16 << 10, 64 << 10
	var reply bytes.Buffer
	framer := http2.NewFramer(&reply, nil)
	for range 16 {
		testkit.RequireNoError(t, framer.WriteData(1, false, make([]byte, frameBytes)))
	}
	var written bytes.Buffer
	o := newOutput(&written, nil)
	for chunk := range slices.Chunk(reply.Bytes(), writeBytes) {
		_, err := o.writeServerBytes(chunk)
		testkit.RequireNoError(t, err)
	}
	if cap(o.incomplete) > 0 {
		t.Errorf("the idle connection keeps a buffer of %d bytes", cap(o.incomplete))
	}
	if !bytes.Equal(written.Bytes(), reply.Bytes()) {
		t.Errorf("the %d written bytes differ from the reply's %d", written.Len(), reply.Len())
	}
}
