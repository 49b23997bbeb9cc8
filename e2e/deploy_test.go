package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
)

func TestPrometheusFiles(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(clustertest.GetModuleRoot(t), "deploy")
	promtool := newProgram(t, clustertest.FindProgram(t, "promtool")).withDirectory(directory)
	promtool.requireSuccess("check", "config", "--syntax-only", "prometheus.yml")
	promtool.requireSuccess("check", "rules", "alerts.yml")
	promtool.requireSuccess("test", "rules", "alerts_test.yml")

	// promtool parses the dashboard's queries if they are presented as rules.
	dashboard := decodeJSON[struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}](t, readFile(t, directory, "grafana-dashboard.json"))
	var rules, leaderlessCases []string
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			query, err := json.Marshal(strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
			testkit.RequireNoError(t, err)
			rules = append(rules, `{"record": "query", "expr": `+string(query)+"}")
			if strings.Contains(target.Expr, "_unavailable_ranges") || strings.Contains(target.Expr, "_under_replicated_ranges") {
				leaderlessCases = append(leaderlessCases, `{"expr": `+string(query)+`, "exp_samples": [{"value": -1}]}`)
			}
		}
	}
	path := filepath.Join(t.TempDir(), "queries.yml")
	testkit.RequireNoError(t, os.WriteFile(path, []byte(`{"groups": [{"name": "dashboard", "rules": [`+strings.Join(rules, ",")+"]}]}"), 0o600))
	requireMatches(t, "query in the dashboard", len(rules))
	promtool.requireSuccess("check", "rules", "--lint", "none", path)

	// Only the system leader exports the counts of unhealthy ranges. Without one, their panels must not look healthy.
	requireMatches(t, "count of unhealthy ranges in the dashboard", len(leaderlessCases))
	testkit.RequireNoError(t, os.WriteFile(path, []byte(`{"tests": [{"promql_expr_test": [`+strings.Join(leaderlessCases, ",")+"]}]}"), 0o600))
	promtool.requireSuccess("test", "rules", path)
}

func TestMonitoringUsesExistingMetrics(t *testing.T) {
	testkit.SkipInQuickRun(t)
	t.Parallel()
	var exposition string
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 3, HasTLS: true})
	manifest := cluster.GetManifest()
	// tidemark_last_backup_age_seconds exists only after a backup.
	newCLI(t, manifest.Nodes[0]).withVariables("TIDEMARK_CERTS_DIR="+manifest.CertsDirectory).requireSuccess("backup", "--to", t.TempDir())
	testkit.WaitUntil(t, clustertest.Timeout, "a scrape includes the system group's leader", func() bool {
		exposition = ""
		for _, process := range cluster.ListProcesses() {
			body, err := process.CallHTTP(t.Context(), "GET", "/metrics", nil)
			testkit.RequireNoError(t, err)
			exposition += string(body)
		}
		return strings.Contains(exposition, "_unavailable_ranges") && strings.Contains(exposition, "_last_backup_age_seconds")
	})
	requireContains(t, exposition, `tidemark_closed_timestamp_lag_seconds_bucket{le="3"}`, `tidemark_reads_total{outcome="ok",role="follower"}`)
	for _, name := range []string{"alerts.yml", "grafana-dashboard.json"} {
		metrics := regexp.MustCompile(`\b(tidemark|process|go)_\w+`).FindAllString(readFile(t, clustertest.GetModuleRoot(t), "deploy", name), -1)
		requireMatches(t, "metric in "+name, len(metrics))
		for _, metric := range metrics {
			if !regexp.MustCompile(`(?m)^` + metric + `[ {]`).MatchString(exposition) {
				t.Errorf("%s uses %s, which no node exports", name, metric)
			}
		}
	}
}

// TestSystemdSettings starts a node with the unit's environment file, and loopback addresses.
func TestSystemdSettings(t *testing.T) {
	testkit.SkipInQuickRun(t)
	t.Parallel()
	manifest := clustertest.Start(t, localcluster.Config{NodeCount: 2, HasTLS: true}).GetManifest()
	variables := regexp.MustCompile(`(?m)^TIDEMARK_(\w+)=.*`).FindAllStringSubmatch(readFile(t, clustertest.GetModuleRoot(t), "deploy/tidemark.env"), -1)
	requireMatches(t, "variable in tidemark.env", len(variables))
	launcher := newProgram(t, clustertest.BuildBinary(t))
	help := launcher.requireSuccess("start", "--help")
	for _, variable := range variables {
		requireContains(t, help, "--"+strings.ToLower(strings.ReplaceAll(variable[1], "_", "-"))+" ")
		launcher = launcher.withVariables(variable[0])
	}
	launcher.withVariables(
		"TIDEMARK_LISTEN=127.0.0.1:0", "TIDEMARK_HTTP=127.0.0.1:0", "TIDEMARK_ADVERTISE=",
		"TIDEMARK_JOIN="+manifest.Nodes[0].Address, "TIDEMARK_CERTS_DIR="+manifest.CertsDirectory,
	).startCommand("start").waitForOutput(`"msg":"serving"`)
}
