package console_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/faults"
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
	page.waitForText("#notices .bad:first-child", `^No leader.* reaches no leader.* eu-west \(1 of 150\), us-west \(1 of 150\)\. This node may be cut off.* start them\.$`)
	page.waitForText("#regions dl", "^(Replicas [0-9,]+ Leases – [^R]*){3}$")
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
	page.cutOffRegion("eu-west", true)
	page.waitForText("#notices", "Could not cut off 1 of 1 nodes")
	if err := cluster.FindProcess(3).Restart(); err != nil {
		t.Fatal(err)
	}
	page.waitForText("#notices", "^$")
}

func TestNoticesFitAFullDiskAndAReadOnlyNode(t *testing.T) {
	t.Parallel()
	page, status := startBrowser(t), newSyntheticStatus()
	status.Nodes[0].Degradation, status.Nodes[0].Warnings = &tidemarkv1.Degradation{Cause: "space"}, []string{"The disk is nearly full."}
	status.Nodes[99].Degradation, status.Nodes[99].Node.IsReadOnly = &tidemarkv1.Degradation{Cause: "network"}, true
	page.openPage(serveSyntheticCluster(t, func() *tidemarkv1.GetClusterStatusResponse { return status }))
	page.waitForText("#notices", `^Node 100 in us-east is slow\. 1 of 450 nodes have warnings\. Node 1: The disk is nearly full\.$`)
}

func TestFailedAndSlowNodesAreNamedSortedAndFiltered(t *testing.T) {
	t.Parallel()
	page, status := startBrowser(t), newSyntheticStatus()
	status.System.Upgrade = &tidemarkv1.UpgradeStatus{ActiveVersion: 6, TargetVersion: 7, BlockingNodeIds: []uint32{1, 2}}
	status.System.Backup = &tidemarkv1.BackupStatus{LastTimestamp: 1_800_000_000e9, Age: durationpb.New(2 * time.Hour)}
	status.Nodes[0].Warnings, status.Nodes[0].PeerCount, status.Nodes[0].LivePeerCount = []string{"1 of 6 peers are silent."}, 6, 5
	status.Nodes[7] = &tidemarkv1.NodeStatus{Node: status.GetNodes()[7].GetNode(), Error: "no answer"}
	status.Nodes[99].Traffic.WriteLatencyP99 = durationpb.New(800 * time.Millisecond)
	page.openPage(serveSyntheticCluster(t, func() *tidemarkv1.GetClusterStatusResponse { return status }))
	page.waitForText("#notices", "^Node 8 in us-west is unreachable. Node 100 in us-east is slow: its write p99 is 800 ms.$")
	page.waitForText("#summary", "Upgrade 6 to 7 nodes left to upgrade: 2 Last backup 2 h ago 1[45] Jan 2027")
	const nodeIDs = "#nodes tbody td:first-child"
	for filter, expectedIDs := range map[string]string{"down": "^8$", "slow": "^100$"} {
		page.setField("node-filter", filter)
		page.waitForText(nodeIDs, expectedIDs)
	}
	page.setField("node-filter", "")
	for _, click := range [][2]string{{"Write p99", "^100 1 2 "}, {"Node", "^1 2 3 "}, {"Node", "^450 449 "}} {
		page.clickElement(fmt.Sprintf("[data-sort=%q]", click[0]))
		page.waitForText(nodeIDs, click[1])
	}
}

func TestCutOffAsksFirstAndHealKeepsTheFocus(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	cluster := startCluster(t, localcluster.Config{HasFaultInjection: true})
	page.openPage(cluster.FindProcess(1).GetURL("/"))
	page.cutOffRegion("us-west", false)
	page.cutOffRegion("eu-west", true)
	page.waitForText("#regions h2 button", "^Heal Cut off Cut off$")
	if region := page.evaluateScript("document.activeElement.dataset.heal"); region != "eu-west" {
		t.Errorf("the focused element has data-heal %q, expected eu-west", region)
	}
	// Heal is also offered for a node that blocks only some of the others.
	cluster.setFaults(2, faults.Faults{BlockedNodes: []meta.NodeID{3}})
	page.clickElement(`[data-heal="us-west"]`)
	page.clickElement(`[data-heal="eu-west"]`)
	page.waitForText("#notices", "^$")
}
