package main

import (
	"context"
	"errors"
	"net/http"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/benchmarks/internal/harness"
	"github.com/tidemark-db/tidemark/benchmarks/internal/timeline"
	"github.com/tidemark-db/tidemark/internal/base/retry"
)

const (
	ledWritesMetric = "tidemark_write_duration_seconds_count"
	// loadIdleDuration is the time without a write after which a server takes the load as ended.
	loadIdleDuration = 20 * time.Second
	profileDuration  = 10 * time.Second
	rowBytes         = len("shipment/0000000000") + valueBytes
)

// serverRecord is one server's result of one run. Its times count from Start.
type serverRecord struct {
	timeline.Timeline
	Host, Phase string
	Start       time.Time
	// The measured period is from MeasuredFrom to Duration. With a fault, it begins at the fault's end.
	MeasuredFrom, Duration time.Duration
	HasFault, IsAffected   bool
	// DueBytes is what the node must store in the measured period: its share of the rows, or of the writes during its fault.
	DueBytes           float64
	DiskBytesPerSecond float64
}

// recordServer samples the node during p, injects its fault, and saves a CPU profile from the start of the measured period.
func (m *machine) recordServer(ctx context.Context, p phase) error {
	if err := errors.Join(readJSON(m.getStatePath(), &m.server), m.sleepUntil(ctx, 0)); err != nil {
		return err
	}
	record := serverRecord{Host: m.host, Phase: p.name, Start: m.startAt, HasFault: p.injectFault != nil, DiskBytesPerSecond: m.server.DiskBytesPerSecond}
	record.IsAffected = !record.HasFault || p.isAffected(m.serverIndex, len(m.servers))
	dueRowCount := float64(m.keyCount)
	if !p.isLoad() {
		record.MeasuredFrom = p.faultEnd
		dueRowCount = p.writeFactor * m.readsPerSecond / harness.ReadsPerWrite * (p.faultEnd - p.faultStart).Seconds()
	}
	record.DueBytes = dueRowCount * float64(rowBytes*len(regions)) / float64(len(m.servers))

	recorder := timeline.Recorder{GetPID: func() int { return m.getNode().PID }, ReadMetrics: m.readMetrics, MetricInterval: time.Second, UsageInterval: 100 * time.Millisecond}
	stopRecorder := recorder.Start(ctx, m.startAt)
	var tasks errgroup.Group
	tasks.Go(func() error {
		if p.isLoad() {
			return m.waitForEndOfLoad(ctx)
		}
		return m.sleepUntil(ctx, p.duration)
	})
	tasks.Go(func() error {
		if record.HasFault && record.IsAffected {
			if err := m.sleepUntil(ctx, p.faultStart); err != nil {
				return err
			}
			if err := p.injectFault(m, ctx, p.faultEnd); err != nil {
				return err
			}
		}
		return m.saveProfile(ctx, p)
	})
	err := tasks.Wait()
	record.Timeline, record.Duration = *stopRecorder(), p.duration
	if p.isLoad() {
		record.Duration = time.Since(m.startAt)
	}
	return errors.Join(err, writeJSON(filepath.Join(m.outputDirectory, m.runName+timelineSuffix), record))
}

func (m *machine) readMetrics(ctx context.Context) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, text, err := m.getNode().CallHTTP(ctx, http.MethodGet, "/metrics", nil)
	return text, err
}

func (m *machine) waitForEndOfLoad(ctx context.Context) error {
	var previousCount float64
	for wroteAt := time.Now(); time.Since(wroteAt) < loadIdleDuration; {
		// A node that is too busy to answer has not finished.
		text, err := m.readMetrics(ctx)
		if count := timeline.ParseMetrics(text).SumSeries(ledWritesMetric); err != nil || count != previousCount {
			previousCount, wroteAt = count, time.Now()
		}
		if err := retry.SleepFor(ctx, time.Second); err != nil {
			return err
		}
	}
	return nil
}

// saveProfile profiles one server of each region, and a server that alone has the fault.
func (m *machine) saveProfile(ctx context.Context, p phase) error {
	if m.serverIndex%(len(m.servers)/len(regions)) != 0 && m.serverIndex != len(m.servers)/2 {
		return nil
	}
	// A restarted node needs a moment to listen.
	if err := errors.Join(m.sleepUntil(ctx, p.faultEnd), retry.SleepFor(ctx, 2*time.Second)); err != nil {
		return err
	}
	return m.getNode().SaveCPUProfile(ctx, filepath.Join(m.outputDirectory, m.runName+".pprof"), profileDuration)
}
