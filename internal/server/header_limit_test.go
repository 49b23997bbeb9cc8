package server

import (
	"bufio"
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// The node has enough memory for requests that the limit of a header comes first.
func TestHeaderAboveItsLimitGetsStatus431(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	n := startNodes(t, 1, func(config *Config) { config.MemoryBytes = 4 << 30 })[0]
	connection := requireValue(net.Dial("tcp", n.config.HTTPAddress))
	defer connection.Close()
	go fmt.Fprintf(connection, "GET /healthz?%s HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n", strings.Repeat("k", 65<<20+8<<10))
	expectPrefix(t, requireValue(bufio.NewReader(connection).ReadString('\n')), "HTTP/1.1 431 ")
}
