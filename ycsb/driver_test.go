package main

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/magiconair/properties"
	"github.com/pingcap/go-ycsb/pkg/prop"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
)

func startCluster(t *testing.T) settings {
	t.Helper()
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 3})
	return settings{host: cluster.GetManifest().Nodes[0].Address}
}

func TestCoreWorkloads(t *testing.T) {
	s := startCluster(t)
	// With dataintegrity, go-ycsb verifies every field that it reads, and exits if one is wrong.
	s.overrides = []string{"recordcount=200", "operationcount=200", "threadcount=4", "dataintegrity=true"}
	testkit.RequireNoError(t, s.runPhases(clustertest.NewContext(t), []string{"load", "a", "b", "c", "f", "d", "e"}))
	database, err := s.openDriver(clustertest.NewContext(t), properties.NewProperties())
	testkit.RequireNoError(t, err)
	defer database.Close()
	if rows, err := database.Scan(t.Context(), "usertable", "", 1000, nil); err != nil || len(rows) < 200 {
		t.Errorf("the table has %d records (%v), expected at least 200", len(rows), err)
	}
}

func TestConcurrentUpdatesKeepAllFields(t *testing.T) {
	ctx := clustertest.NewContext(t)
	database, err := startCluster(t).openDriver(ctx, properties.NewProperties())
	testkit.RequireNoError(t, err)
	defer database.Close()
	expected := record{}
	for i := range 5 {
		expected[fmt.Sprint("field", i)] = fmt.Append(nil, "value", i)
	}
	for _, table := range []string{"users", "users2"} {
		testkit.RequireNoError(t, database.Insert(ctx, table, "1", record{"field0": []byte("old")}))
	}
	var group sync.WaitGroup
	for field, value := range expected {
		group.Go(func() {
			if err := database.Update(ctx, "users", "1", record{field: value}); err != nil {
				t.Error(err)
			}
		})
	}
	group.Wait()
	rows, err := database.Scan(ctx, "users", "", 10, nil)
	if err != nil || len(rows) != 1 || !maps.EqualFunc(rows[0], expected, slices.Equal) {
		t.Fatalf("Scan returned %q, %v; expected only %q", rows, err, expected)
	}
}

func TestBatchSizeRunsOrIsRefused(t *testing.T) {
	s := startCluster(t)
	s.overrides = []string{"recordcount=200", "operationcount=200", "threadcount=4", "batch.size=10"}
	testkit.RequireNoError(t, s.runPhases(clustertest.NewContext(t), []string{"load", "a", "b", "c", "d"}))
	for _, phase := range []string{"f", "e"} {
		if err := s.runPhases(clustertest.NewContext(t), []string{phase}); err == nil || !strings.Contains(err.Error(), "batch.size") {
			t.Errorf("phase %s returned %v, expected a refusal of batch.size", phase, err)
		}
	}
}

func TestBatchedInsertsHaveAllFields(t *testing.T) {
	s, ctx := startCluster(t), clustertest.NewContext(t)
	s.overrides = []string{"operationcount=10", "threadcount=1", "batch.size=10", "readproportion=0", "insertproportion=1"}
	testkit.RequireNoError(t, s.runPhases(ctx, []string{"d"}))
	database, err := s.openDriver(ctx, properties.NewProperties())
	testkit.RequireNoError(t, err)
	defer database.Close()
	rows, err := database.Scan(ctx, "usertable", "", 100, nil)
	if err != nil || len(rows) != 10 || slices.ContainsFunc(rows, func(row map[string][]byte) bool { return len(row) != 10 }) {
		t.Errorf("Scan returned %.8q, %v; expected 10 records of 10 fields", rows, err)
	}
}

func TestBatchesAreMeasured(t *testing.T) {
	s, outputPath := startCluster(t), filepath.Join(t.TempDir(), "measurements")
	s.overrides = []string{"recordcount=200", "operationcount=200", "threadcount=4", "batch.size=10", prop.MeasurementRawOutputFile + "=" + outputPath}
	for _, test := range []struct{ phase, operation string }{{"load", "BATCH_INSERT"}, {"c", "BATCH_READ"}} {
		testkit.RequireNoError(t, s.runPhases(clustertest.NewContext(t), []string{test.phase}))
		output, err := os.ReadFile(outputPath)
		if testkit.RequireNoError(t, err); !strings.Contains(string(output), test.operation) {
			t.Errorf("phase %s measured %q, expected %s", test.phase, output, test.operation)
		}
	}
}

func TestCountsMustConsistOfWholeBatches(t *testing.T) {
	for _, test := range []struct{ phase, overrides, refusedProperty string }{
		{"load", "batch.size=100", prop.RecordCount},
		{"load", "batch.size=100 recordcount=1600", ""},
		{"load", "batch.size=100 recordcount=1600 insertcount=800", prop.InsertCount},
		{"load", "batch.size=100 insertcount=1600", ""},
		{"c", "batch.size=100 recordcount=1600", prop.OperationCount},
		{"c", "batch.size=100 operationcount=3200", ""},
		{"c", "batch.size=1", ""},
	} {
		_, err := settings{overrides: strings.Fields(test.overrides)}.loadProperties(test.phase)
		if (err != nil) != (test.refusedProperty != "") || err != nil && !strings.Contains(err.Error(), test.refusedProperty) {
			t.Errorf("phase %s with %s returned %v, expected the refused property %q", test.phase, test.overrides, err, test.refusedProperty)
		}
	}
}

func TestRateOfAShortRunIncludesItsFirstBatch(t *testing.T) {
	testkit.RequireNoError(t, checkRateOfOneBatch(t, startCluster(t)))
}

// checkRateOfOneBatch returns an error if the reported rate exceeds what the reported latency allows.
func checkRateOfOneBatch(t *testing.T, s settings) error {
	t.Helper()
	outputPath := filepath.Join(t.TempDir(), "measurements")
	s.overrides = []string{"recordcount=500", "threadcount=1", "batch.size=500", prop.MeasurementRawOutputFile + "=" + outputPath}
	startTime := time.Now()
	testkit.RequireNoError(t, s.runPhases(clustertest.NewContext(t), []string{"load"}))
	actualRate := 1 / time.Since(startTime).Seconds()
	output, err := os.ReadFile(outputPath)
	testkit.RequireNoError(t, err)
	_, measurements, _ := strings.Cut(string(output), "BATCH_INSERT")
	_, measurements, _ = strings.Cut(measurements, "Count: 1, OPS: ")
	var reportedRate, latencyMicroseconds float64
	_, err = fmt.Sscanf(measurements, "%f, Avg(us): %f", &reportedRate, &latencyMicroseconds)
	testkit.RequireNoError(t, err)
	if (reportedRate-0.05)*latencyMicroseconds > 1.1e6 { // The rate is rounded to one digit.
		return fmt.Errorf("one thread reports %.1f batches a second, and ran %.1f", reportedRate, actualRate)
	}
	return nil
}
