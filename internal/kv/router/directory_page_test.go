package router_test

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// All ranges take over 10 s on the link, and so several times the timeout of one request.
func TestDirectoryIsListedOverASlowLink(t *testing.T) {
	const rangeCount = 600
	config := fakecluster.Config{WrapDialed: func(conn net.Conn) net.Conn {
		return &sharedLinkConn{Conn: conn, link: &sharedLink{}, closed: make(chan struct{})}
	}}
	runInVirtualTime(t, config, func(t *testing.T, cluster *fakecluster.Cluster) {
		for i := 1; i < rangeCount; i++ {
			cluster.Split(fmt.Sprintf("%04d%s", i, strings.Repeat("k", 100)))
		}
		ranges, err := dialNode(t, cluster, 1).ListRanges(router.WithTimeout(t.Context(), time.Minute), nil, 10*rangeCount)
		testkit.RequireNoError(t, err)
		expectEqual(t, "range count", len(ranges), rangeCount)
	})
}
