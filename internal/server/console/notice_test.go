package console_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/faults"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

type clusterStatus = tidemarkv1.GetClusterStatusResponse

func TestNoticesNameTheCause(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	stopNodes := func(status *clusterStatus, indexes ...int) {
		status.System.UnavailableRangeCount = 5
		for _, index := range indexes {
			status.Nodes[index].Error, status.Nodes[index].Node.IsLive = "no answer", false
		}
	}
	for pattern, changeStatus := range map[string]func(*clusterStatus){
		`^A restore is unfinished\.$`: func(s *clusterStatus) { s.System.Warnings = []string{"A restore is unfinished."} },
		// The nodes 2 and 5 are in one region, so every range has a majority.
		`^Unavailable ranges\. 5 of .* us-west \(2 of 150\)\. Start them, or repair the network\. Node 2 `: func(s *clusterStatus) { stopNodes(s, 1, 4) },
		`^No majority\. 5 of .* eu-west \(1 of 150\), us-west \(1 of 150\).*tidemark recover`:              func(s *clusterStatus) { stopNodes(s, 1, 2) },
		`^No leader\..* Unless an election ends this`:                                                      func(s *clusterStatus) { s.System = nil },
		`^2 of 450 nodes have warnings\. Node 2: The disk is nearly full`: func(s *clusterStatus) {
			s.Nodes[0].Warnings, s.Nodes[1].Warnings = []string{"The wall clock differs."}, []string{"The disk is nearly full."}
		},
	} {
		status := newSyntheticStatus()
		changeStatus(status)
		page.openPage(serveSyntheticCluster(t, func() *clusterStatus { return status }))
		page.waitForText("#notices", pattern)
	}
}

func TestListsSayWhatTheyOmit(t *testing.T) {
	t.Parallel()
	page, status := startBrowser(t), newSyntheticStatus()
	status.Nodes[2].LaggingReplicaCount = 1000
	target, err := url.Parse(serveSyntheticCluster(t, func() *clusterStatus { return status }))
	testkit.RequireNoError(t, err)
	mux := http.NewServeMux()
	mux.Handle("/", httputil.NewSingleHostReverseProxy(target))
	mux.HandleFunc("/v1/admin/top", func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, `{"entries": [], "missing_node_ids": [3, 6]}`)
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	page.openPage(server.URL)
	page.waitForText("#lagging", `1,447 replicas lag\. The table has the worst 10\.`)
	page.waitForText("#busiest", "^The load of 2 nodes that did not answer is not included")
	page.waitForText(".polled #unhealthy", "Every range has all its replicas")
}

func TestStalledDisksAreNamedWithTheirRanges(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	cluster := startCluster(t, localcluster.Config{HasFaultInjection: true})
	page.openPage(cluster.FindProcess(1).GetURL("/"))
	for _, nodeID := range []meta.NodeID{2, 3} {
		cluster.setFaults(nodeID, faults.Faults{DiskFaults: faults.DiskFaults{DiskStall: true}})
	}
	page.waitForText("#nodes", "(A disk sync is stalled.*){2}")
	page.waitForText("#search-ranges:not([hidden])", "List")
	page.clickElement("#search-ranges")
	page.waitForText("#unhealthy", " [01] unavailable .*Found [1-9]")
}

func TestOneFailedLinkIsNoCutOffRegion(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	cluster := startCluster(t, localcluster.Config{HasFaultInjection: true})
	page.openPage(cluster.FindProcess(1).GetURL("/"))
	cluster.setFaults(2, faults.Faults{BlockedNodes: []meta.NodeID{3}})
	page.waitForText("#notices", "blocks some links of node 2 in us-west")
	page.waitForText("#regions h2 .badge", "^blocked links$")
}

func TestListedKeysAreWholeAndCanBeInspected(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	page.openPage(serveSyntheticCluster(t, newSyntheticStatus))
	longKey := strings.Repeat("k", 100) + "1"
	const script = `import('/console/format.js').then((m) => [m.formatKey(btoa(%q)), m.parseKey(m.formatKey('/wA=')), atob(m.parseKey('base64:YQ=='))].join(' '))`
	if actual, expected := page.evaluateScript(script, longKey), longKey+" /wA= base64:YQ=="; actual != expected {
		t.Errorf("the keys are %q, expected %q", actual, expected)
	}
}
