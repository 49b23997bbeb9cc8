package console_test

import (
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/faults"
	"github.com/tidemark-db/tidemark/internal/net/security"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
)

const sampleKey = "shipment/0000000042"

// testCluster has node 1 in us-east, node 2 in us-west and node 3 in eu-west.
type testCluster struct {
	*localcluster.Cluster
	t *testing.T
}

func startCluster(t *testing.T, config localcluster.Config) testCluster {
	t.Helper()
	config.NodeCount, config.Sample = 3, localcluster.Sample{KeyCount: 120, RangeCount: 12}
	return testCluster{clustertest.Start(t, config), t}
}

// postJSON repeats a request to node 1 until it succeeds.
func (c testCluster) postJSON(path string, body parameters) {
	c.t.Helper()
	encoded, err := json.Marshal(body)
	testkit.RequireNoError(c.t, err)
	clustertest.WaitUntil(c.t, func() error {
		_, err := c.FindProcess(1).CallHTTP(c.t.Context(), http.MethodPost, path, encoded)
		return err
	})
}

func (c testCluster) setFaults(nodeID meta.NodeID, injected faults.Faults) {
	c.t.Helper()
	testkit.RequireNoError(c.t, c.FindProcess(nodeID).SetFaults(c.t.Context(), injected))
}

func TestReadsAndFailures(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	cluster := startCluster(t, localcluster.Config{})
	page.openPage(cluster.FindProcess(1).GetURL("/"))
	page.waitForText("#summary", "3 of 3 in 3 regions Under-replicated 0 of 12 ranges")
	testkit.RequireNoError(t, page.checkText("#regions button", "^3 1 2$")) // No button injects faults.

	const key, value = `<b>k&=é</b>`, `<img src=x onerror="document.title=1">`
	cluster.postJSON("/v1/put", parameters{"key": key, "value": value})
	page.setField("key", key)
	page.setField("route", "local")
	page.setField("origin", "eu-west")
	page.inspectKey("node 3 in eu-west .* Sent through node 3 .* " + regexp.QuoteMeta(value))
	page.waitForText("#diagnosis", "node 1 us-east .* up to date .* node 2 us-west .* node 3 eu-west")
	clustertest.WaitUntil(t, func() error {
		if _, err := cluster.FindProcess(1).CallHTTP(t.Context(), http.MethodGet, "/v1/get?"+url.Values{"key": slices.Repeat([]string{key}, 500)}.Encode(), nil); err != nil {
			return err
		}
		return page.checkText("#busiest", `range \d+ .* `+regexp.QuoteMeta(key)+` .* 127.0.0.1 `)
	})
	if count := page.evaluateScript(`document.querySelectorAll(':is(#key-panel, #busiest) :is(b, img)').length`); count != "0" {
		t.Errorf("the key and the value created %s elements", count)
	}

	writtenAt := page.evaluateScript(`[...document.querySelectorAll('#read-result code')].at(-1).innerText`)
	cluster.postJSON("/v1/put", parameters{"encoding": "base64", "key": base64.StdEncoding.EncodeToString([]byte(key)), "value": "/wAB"})
	page.setField("route", "nearest")
	page.setField("time-mode", "")
	page.inspectKey("leaseholder .* /wAB The value is not printable text")
	page.setField("time-mode", "timestamp")
	page.setField("time", writtenAt)
	page.inspectKey(regexp.QuoteMeta(value))
	page.setField("time", "yesterday")
	page.inspectKey(`invalid_argument: timestamp is "yesterday"`)

	testkit.RequireNoError(t, cluster.FindProcess(3).Kill())
	page.waitForText("#summary", "2 of 3 .* Under-replicated 12 .* Unavailable 0")
	page.waitForText("#nodes tbody tr:first-child", "^3 eu-west .* dead")
	page.clickElement("#search-ranges")
	page.waitForText("#unhealthy", "2 under-replicated Found 10 among 10 ranges")
	page.clickElement("[data-range-cursor]")
	page.waitForText("#unhealthy", "shipment/0000000110 .* Found 2 among 2 ranges.* There are no more")
	page.clickElement("#unhealthy [data-diagnose]")
	page.waitForText("#diagnosis", "from shipment/0000000100 to shipment/0000000110.* node 3 eu-west .* no answer")

	testkit.RequireNoError(t, cluster.FindProcess(1).Kill())
	page.waitForText(".is-stale #notices", "The data below is from .* no valid answer")
	testkit.RequireNoError(t, cluster.FindProcess(1).Restart())
	page.waitForText("#freshness", "^Updated")
}

func TestLagCauses(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	cluster := startCluster(t, localcluster.Config{HasFaultInjection: true})
	cluster.postJSON("/v1/admin/lease-preference", parameters{"prefix": "shipment/", "region": "us-east"})
	page.openPage(cluster.FindProcess(3).GetURL("/"))
	page.waitForText("#summary", "3 of 3")
	page.setField("key", sampleKey)
	page.inspectKey("Answered by")

	// The page and the command both ask node 3, because they hear only the nodes on their side of a partition.
	for _, test := range []struct {
		name, expectedCause string
		holdsLease          bool
		faults              faults.Faults
	}{
		{"updates are dropped", "missed_update", false, faults.Faults{BlockedIncoming: []meta.NodeID{1, 2}}},
		{"apply is slow", "unapplied_index", false, faults.Faults{ApplyDelay: faults.Duration(8 * time.Second)}},
		{"the clock is ahead", "clock", false, faults.Faults{ClockOffset: faults.Duration(5 * time.Second)}},
		{"the clock is behind", "clock", false, faults.Faults{ClockOffset: faults.Duration(-5 * time.Second)}},
		{"the leaseholder is isolated", "no_lease", true, faults.Faults{BlockedNodes: []meta.NodeID{1, 2}}},
	} {
		t.Log(test.name)
		leaseholderRow := "#diagnosis tbody tr:first-child"
		if test.holdsLease {
			leaseholderRow = "#diagnosis tbody tr:last-child"
			cluster.postJSON("/v1/admin/lease-preference", parameters{"prefix": "shipment/", "region": "eu-west"})
		}
		page.waitForText(leaseholderRow, `^node \d \S+ leaseholder`)
		cluster.setFaults(3, test.faults)
		clustertest.WaitUntil(t, func() error {
			if test.faults.ApplyDelay > 0 {
				cluster.postJSON("/v1/put", parameters{"key": sampleKey, "value": "changed"})
			}
			return page.checkText("#diagnosis tbody tr:last-child .badge", "^"+strings.ReplaceAll(test.expectedCause, "_", " ")+"$")
		})
		clustertest.WaitUntil(t, func() error {
			output, err := exec.Command(clustertest.BuildBinary(t), "status", "--key", sampleKey, "--host", cluster.FindProcess(3).GetNode().Address).CombinedOutput()
			if !regexp.MustCompile(`(?m)^3 .* ` + test.expectedCause + `$`).Match(output) {
				return errors.Join(fmt.Errorf("status printed %s, expected cause %s for node 3", output, test.expectedCause), err)
			}
			return nil
		})
		cluster.setFaults(3, faults.Faults{})
		page.waitForText("#diagnosis .badge", "^up to date up to date up to date$")
	}
}

func TestCutOffRegion(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	cluster := startCluster(t, localcluster.Config{HasFaultInjection: true})
	cluster.setFaults(3, faults.Faults{ApplyDelay: faults.Duration(time.Millisecond)})
	page.openPage(cluster.FindProcess(3).GetURL("/"))
	page.cutOffRegion("eu-west", true)
	// The page's own node is cut off, so these numbers come from the other side.
	page.waitForText("#summary", "2 of 3 .* Under-replicated 12 .* Unavailable 0")
	page.waitForText("#nodes tbody tr:first-child", "^3 eu-west .* not live")
	page.waitForText("#lagging", "node 3, eu-west .* missed update")
	page.setField("key", sampleKey)
	page.setField("route", "nearest_only")
	page.inspectKey("not_closed.* can serve reads up to")
	page.setField("origin", "us-west")
	page.inspectKey("Answered by node 2 in us-west")

	page.openPage(cluster.FindProcess(1).GetURL("/"))
	page.waitForText("#identity", "node 1 in us-east")
	page.waitForText("#nodes tbody tr:first-child", "^3 eu-west .* not live")
	page.clickElement(`[data-heal="eu-west"]`)
	page.waitForText("#summary", "3 of 3 .* Under-replicated 0 ")
	page.waitForText("#notices", "^$")
	remaining, err := cluster.FindProcess(3).CallHTTP(t.Context(), http.MethodGet, "/v1/faults", nil)
	if expected := `{"apply_delay":"1ms"}`; err != nil || strings.TrimSpace(string(remaining)) != expected {
		t.Errorf("node 3 has the faults %s (error %v), expected %s", remaining, err, expected)
	}
}

// startTrustingBrowser starts a browser that accepts the nodes' certificate.
func (c testCluster) startTrustingBrowser() *browser {
	directory := c.GetManifest().CertsDirectory
	certificate, err := tls.LoadX509KeyPair(filepath.Join(directory, "node.crt"), filepath.Join(directory, "node.key"))
	testkit.RequireNoError(c.t, err)
	keyHash := sha256.Sum256(certificate.Leaf.RawSubjectPublicKeyInfo)
	return startBrowser(c.t, "--ignore-certificate-errors-spki-list="+base64.StdEncoding.EncodeToString(keyHash[:]))
}

func TestTokensAndRoles(t *testing.T) {
	t.Parallel()
	clustertest.FindProgram(t, "chromium")
	cluster := startCluster(t, localcluster.Config{HasFaultInjection: true, HasTLS: true})
	openAs := func(role security.Role) *browser {
		page := cluster.startTrustingBrowser()
		page.openPage("https://user:" + cluster.createToken(role) + "@" + cluster.FindProcess(1).GetNode().HTTPAddress)
		page.waitForText("#summary", "3 of 3")
		return page
	}

	page := openAs(security.RoleReader)
	page.waitForText("#busiest", "needs the admin role")
	page.waitForText("[data-cut-off]:disabled", "^Cut off Cut off Cut off$")
	page.setField("key", sampleKey)
	page.setField("origin", "us-west")
	page.inspectKey("Answered by node 2 in us-west")

	page = openAs(security.RoleAdmin)
	page.cutOffRegion("us-west", true)
	page.waitForText("#nodes tbody tr:first-child", "^2 us-west .* not live")
}
