package console_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/tidemark-db/tidemark/internal/server/console"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// serveSyntheticCluster returns the URL of a console whose directory has one range, on nodes 1 to 3.
func serveSyntheticCluster(t *testing.T, getStatus func() *tidemarkv1.GetClusterStatusResponse) string {
	t.Helper()
	mux := http.NewServeMux()
	console.Register(mux)
	mux.HandleFunc("/v1/status", func(writer http.ResponseWriter, _ *http.Request) {
		encoded, _ := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(getStatus())
		_, _ = writer.Write(encoded)
	})
	mux.HandleFunc("/v1/ranges", func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, `{"ranges": [{"range_id": 1, "start": "", "replicas": [1, 2, 3]}]}`)
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL
}

func TestWarningsOfServingNodesAreAtTheTop(t *testing.T) {
	t.Parallel()
	page, status := startBrowser(t), newSyntheticStatus()
	for _, node := range status.GetNodes() {
		node.Warnings = []string{"The disk is low."}
	}
	page.openPage(serveSyntheticCluster(t, func() *tidemarkv1.GetClusterStatusResponse { return status }))
	page.waitForText("#notices", "450 of 450 nodes have warnings. Node 1: The disk is low.")
}

func TestListWithoutTheSystemGroupFindsUnavailableRangesAndGetsOutdated(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	var hasNodeReturned atomic.Bool
	page.openPage(serveSyntheticCluster(t, func() *tidemarkv1.GetClusterStatusResponse {
		status := newSyntheticStatus()
		status.System, status.Nodes[1].Error = nil, "no answer"
		if !hasNodeReturned.Load() {
			status.Nodes[2].Error = "no answer"
		}
		return status
	}))
	page.waitForText("#notices", "reaches no leader")
	page.clickElement("#search-ranges")
	page.waitForText("#unhealthy", "1 unavailable Found 1 among 1 ranges")
	hasNodeReturned.Store(true)
	page.waitForText("#unhealthy", "This list is outdated")
}

func TestErrorOfACutOffEndsWithItsCause(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	cluster := startCluster(t, localcluster.Config{HasFaultInjection: true})
	page.openPage(cluster.FindProcess(1).GetURL("/"))
	if err := cluster.FindProcess(3).Kill(); err != nil {
		t.Fatal(err)
	}
	page.waitForText("#nodes tbody tr:first-child", "^3 eu-west .* dead")
	page.clickElement(`[data-cut-off="eu-west"]`)
	page.waitForText("#notices", "Could not cut off 1 of 1 nodes")
	if err := cluster.FindProcess(3).Restart(); err != nil {
		t.Fatal(err)
	}
	page.waitForText("#notices", "^$")
}
