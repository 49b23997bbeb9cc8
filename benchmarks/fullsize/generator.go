package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/benchmarks/internal/harness"
)

// historyTimeout bounds how long a generator and the coordinator wait for each other after a phase.
const historyTimeout = 5 * time.Minute

// loaderRecord is one generator's result of the load.
type loaderRecord struct {
	Duration time.Duration
	Error    string
}

// listBenchFlags returns the flags that "bench" and "bench load" share.
func (m *machine) listBenchFlags() []string {
	return []string{
		"--cluster", m.getManifestPath(), fmt.Sprint("--keys=", m.keyCount), fmt.Sprint("--value-size=", valueBytes),
		"--region", string(getRegion(m.generatorIndex, len(m.generators))), fmt.Sprintf("--generator=%d/%d", m.generatorIndex, len(m.generators)),
	}
}

func (m *machine) loadRows(ctx context.Context) error {
	if err := m.sleepUntil(ctx, 0); err != nil {
		return err
	}
	_, err := m.runTidemark(ctx, nil, append([]string{"bench", "load"}, m.listBenchFlags()...)...)
	record := loaderRecord{Duration: time.Since(m.startAt)}
	if err != nil {
		record.Error = err.Error()
	}
	return errors.Join(err, writeJSON(filepath.Join(m.outputDirectory, m.runName+loaderSuffix), record))
}

// generateRequests runs this generator's share of p, and then passes its history to the coordinator.
func (m *machine) generateRequests(ctx context.Context, p phase) error {
	workloadPath, historyPath := filepath.Join(m.dataDirectory, "workload.yaml"), filepath.Join(m.dataDirectory, m.runName+".history")
	if err := writeFile(workloadPath, []byte(cmp.Or(p.workload, "{}"))); err != nil {
		return err
	}
	readRate := m.readsPerSecond / float64(len(m.generators))
	output, err := m.runTidemark(ctx, nil, slices.Concat([]string{
		"bench", "--expect-loaded", "--json", "--time-series", "--pacing-interval=1ms", "--workload", workloadPath, "--history", historyPath,
		fmt.Sprint("--start-at=", m.startAt.UnixNano()), fmt.Sprint("--warm-up=", warmUp), fmt.Sprint("--duration=", p.duration-warmUp),
		fmt.Sprintf("--reads-per-second=%.0f", p.readFactor*readRate), fmt.Sprintf("--writes-per-second=%.0f", p.writeFactor*readRate/harness.ReadsPerWrite),
	}, m.listBenchFlags(), strings.Fields(m.benchFlags))...)
	return errors.Join(err, writeFile(filepath.Join(m.outputDirectory, m.runName+".generator.json.gz"), output), m.serveHistory(ctx, historyPath))
}

// serveHistory serves one file until a request for it has been answered, and then deletes it.
func (m *machine) serveHistory(ctx context.Context, path string) error {
	listener, err := net.Listen("tcp", m.getListenAddress(historyPort))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, historyTimeout)
	defer cancel()
	servingContext, stopServing := context.WithCancel(ctx)
	defer stopServing()
	handler := http.NewServeMux()
	handler.HandleFunc("GET /"+filepath.Base(path), func(writer http.ResponseWriter, request *http.Request) {
		http.ServeFile(writer, request, path)
		stopServing()
	})
	server := &http.Server{Handler: handler, ReadHeaderTimeout: historyTimeout}
	go server.Serve(listener) //nolint:errcheck // It ends with Shutdown.
	<-servingContext.Done()
	if err := errors.Join(server.Shutdown(ctx), ctx.Err()); err != nil {
		return fmt.Errorf("the coordinator has not fetched %s: %w", path, err)
	}
	return os.Remove(path)
}
