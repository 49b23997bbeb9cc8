package server

import (
	"context"
	"runtime"
	"testing"
	"time"
)

func TestProcessorsFollowTheLoad(t *testing.T) {
	isExpanded := true
	scaler := &processorScaler{setExpanded: func(value bool) { isExpanded = value }}
	for _, step := range []struct {
		description          string
		duration, timerDelay time.Duration
		cores                float64
		isExpectedExpanded   bool
	}{
		{"a load above shrinkCores", 3 * shrinkPeriod, 0, 0.6, true},
		{"a short pause", shrinkPeriod / 2, 0, 0.3, true},
		{"a light load", shrinkPeriod / 2, 0, 0.3, false},
		{"a load below expandCores", 3 * shrinkPeriod, 0, 0.6, false},
		{"a burst", busyScaleInterval, 0, 0.9, true},
		{"no load", shrinkPeriod, 0, 0, false},
		{"a starved thread", 3 * shrinkPeriod, 2 * maxTimerDelay, 0.1, true},
	} {
		for range step.duration / busyScaleInterval {
			scaler.recordInterval(busyScaleInterval, time.Duration(step.cores*float64(busyScaleInterval)), step.timerDelay)
		}
		if isExpanded != step.isExpectedExpanded {
			t.Fatalf("isExpanded is %t after %s", isExpanded, step.description)
		}
	}
}

func TestScalerRestoresGOMAXPROCS(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3))
	scaler := newProcessorScaler()
	scaler.recordInterval(shrinkPeriod, 0, 0)
	shrunkCount := runtime.GOMAXPROCS(0)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	scaler.followLoad(ctx)
	if restoredCount := runtime.GOMAXPROCS(0); shrunkCount != 1 || restoredCount != 3 {
		t.Errorf("GOMAXPROCS is %d and then %d, expected 1 and 3", shrunkCount, restoredCount)
	}
}
