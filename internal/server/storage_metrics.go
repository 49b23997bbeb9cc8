package server

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

func (s *storage) collectWrittenBytes(output metricOutput) {
	description := prometheus.NewDesc("tidemark_disk_bytes_written_total", "Bytes written to logs and tables.", []string{"purpose"}, nil)
	addCounter := func(purpose string, sizeBytes uint64) {
		output <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(sizeBytes), purpose)
	}
	addCounter("log", s.storeLog.GetWrittenBytes()+s.systemLog.GetWrittenBytes())
	for purpose := range engine.PurposeCount {
		addCounter(purpose.String(), s.engine.GetWrittenBytes(purpose))
	}
}
