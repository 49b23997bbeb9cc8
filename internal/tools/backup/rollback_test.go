package backup

import (
	"testing"

	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func TestHoldOfAnEarlierAttemptCountsOnlyWithoutAnUnknownRestart(t *testing.T) {
	run := &controlv1.BackupManifest{After: 100e9, Through: 300e9, AgeFloor: 50e9, AgeExpiration: 303e9}
	restarts := []*tidemarkv1.TimeRestart{{AgeFloor: 50e9, StepStart: 60e9}}
	for name, testCase := range map[string]struct {
		topology *tidemarkv1.Topology
		expected bool
	}{
		"no restart since the run":              {&tidemarkv1.Topology{AgeFloor: 50e9, Restarts: restarts}, true},
		"a node without the cluster time":       {&tidemarkv1.Topology{IsClockEstimated: true, Restarts: restarts}, false},
		"an earlier release without a restart":  {&tidemarkv1.Topology{}, true},
		"an earlier release, restarted earlier": {&tidemarkv1.Topology{AgeFloor: 150e9}, true},
		"an earlier release, restarted later":   {&tidemarkv1.Topology{AgeFloor: 250e9}, false},
	} {
		if actual := isHoldOfRun(&tidemarkv1.Hold{Timestamp: 200e9}, run, testCase.topology); actual != testCase.expected {
			t.Errorf("%s: isHoldOfRun returns %t for the hold at 200 s, expected %t", name, actual, testCase.expected)
		}
		if !isHoldOfRun(&tidemarkv1.Hold{Timestamp: run.GetThrough()}, run, testCase.topology) {
			t.Errorf("%s: isHoldOfRun returns false for the run's own hold", name)
		}
	}
}
