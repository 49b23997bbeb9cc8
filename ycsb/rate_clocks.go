package main

import (
	"math"
	"time"

	"github.com/magiconair/properties"
	"github.com/pingcap/go-ycsb/pkg/measurement"
	"github.com/pingcap/go-ycsb/pkg/prop"
)

// unrecordedLatency exceeds the range of go-ycsb's histograms, which drop it.
const unrecordedLatency = time.Duration(math.MaxInt64)

// startRateClocks creates the histogram of each operation of a phase. go-ycsb counts a rate from that moment,
// which would otherwise be the end of the first such operation.
func startRateClocks(values *properties.Properties) {
	if values.GetString(prop.MeasurementType, prop.MeasurementTypeDefault) != "histogram" {
		return
	}
	operations := []string{"INSERT"}
	if values.GetBool(prop.DoTransactions, true) {
		operations = nil
		for proportion, names := range map[string][]string{
			prop.ReadProportion: {"READ"}, prop.UpdateProportion: {"UPDATE"}, prop.InsertProportion: {"INSERT"}, prop.ScanProportion: {"SCAN"},
			prop.ReadModifyWriteProportion: {"READ_MODIFY_WRITE", "READ", "UPDATE"},
		} {
			if values.GetFloat64(proportion, 0) > 0 {
				operations = append(operations, names...)
			}
		}
	}
	prefix := ""
	if values.GetInt(prop.BatchSize, prop.DefaultBatchSize) > 1 {
		prefix = "BATCH_"
	}
	measurement.Measure("TOTAL", time.Now(), unrecordedLatency)
	for _, operation := range operations {
		measurement.Measure(prefix+operation, time.Now(), unrecordedLatency)
	}
}
