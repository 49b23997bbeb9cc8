package e2e

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
)

func TestKnownIssuePauseHidesTheAgeOfAPipelinedWrite(t *testing.T) {
	t.Parallel()
	const timeout = 10 * time.Second
	node := clustertest.Start(t, localcluster.Config{NodeCount: 1}).FindProcess(1)
	testkit.RequireNoError(t, node.Pause())
	time.Sleep(time.Second) // The signal takes effect asynchronously.
	// A connection that the node had accepted would reach its header timeout during the pause.
	conn, err := net.Dial("tcp", node.GetNode().HTTPAddress)
	testkit.RequireNoError(t, err)
	defer conn.Close()
	body := fmt.Sprintf(`{"key": "a", "value": "late", "timeout": %q}`, timeout)
	_, err = fmt.Fprintf(conn, "POST /v1/put HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
	testkit.RequireNoError(t, err)
	time.Sleep(timeout + 2*time.Second)
	_, err = io.WriteString(conn, "GET /healthz HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n")
	testkit.RequireNoError(t, errors.Join(err, node.Resume()))
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	testkit.RequireNoError(t, err)
	defer response.Body.Close()
	var violation error
	if response.StatusCode == http.StatusOK || response.StatusCode == http.StatusGatewayTimeout {
		violation = fmt.Errorf("the put began after its timeout of %s, and ended with status %d", timeout, response.StatusCode)
	}
	testkit.RequireKnownIssue(t, violation)
}
