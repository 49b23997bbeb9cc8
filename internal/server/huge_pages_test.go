package server

import (
	"testing"
	"time"
)

func TestJoiningTakesASmallShareOfALightLoad(t *testing.T) {
	const sampleCount, cpuTimePerSample = 100, 150 * time.Millisecond
	var joiner pageJoiner
	var joinTime time.Duration
	for sample := range sampleCount {
		if joiner.takeTurn(time.Duration(sample) * cpuTimePerSample) {
			joinTime += joinTurnDuration
		}
	}
	if share := float64(joinTime) / float64(sampleCount*cpuTimePerSample); share < 0.01 || share > 0.02 {
		t.Errorf("joining takes %.3f of the CPU time, expected 0.01 to 0.02", share)
	}
}
