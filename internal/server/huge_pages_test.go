package server

import (
	"testing"
	"time"
)

func TestOnlyABusyNodeJoinsPages(t *testing.T) {
	const sampleCount = 100
	for cpuTimePerSecond, expectedCount := range map[time.Duration]int{150 * time.Millisecond: 0, 500 * time.Millisecond: sampleCount / 2} {
		joiner, sample, turnCount := pageJoiner{}, loadSample{}, 0
		for range sampleCount {
			if sample.time, sample.cpuTime = sample.time.Add(time.Second), sample.cpuTime+cpuTimePerSecond; joiner.takeTurn(sample) {
				turnCount++
			}
		}
		if turnCount != expectedCount {
			t.Errorf("with %s of CPU time a second, %d samples have %d turns, expected %d", cpuTimePerSecond, sampleCount, turnCount, expectedCount)
		}
	}
}
