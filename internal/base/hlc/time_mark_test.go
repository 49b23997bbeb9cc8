package hlc

import "testing"

func TestOnlyARestartBelowTheMarkIsARollback(t *testing.T) {
	mark := Reading{StepID: 200e9, MinStalenessTimestamp: 100e9, Expiration: 500e9}.GetTimeMark()
	for name, test := range map[string]struct {
		later      Reading
		isRollback bool
	}{
		"the same step":                        {Reading{StepID: 200e9, MinStalenessTimestamp: 100e9}, false},
		"a restart on current disks":           {Reading{StepID: 900e9, MinStalenessTimestamp: 500e9}, false},
		"a step towards the wall clocks":       {Reading{StepID: 900e9, MinStalenessTimestamp: 100e9}, false},
		"a node that has missed the last step": {Reading{StepID: 50e9, MinStalenessTimestamp: 40e9}, false},
		"a node without the cluster time":      {Reading{}, false},
		"a snapshot from the same step":        {Reading{StepID: 900e9, MinStalenessTimestamp: 499e9}, true},
		"a second restart from one snapshot":   {Reading{StepID: 200e9, MinStalenessTimestamp: 100e9 - 1}, true},
		"a new cluster":                        {Reading{StepID: 499e9, MinStalenessTimestamp: 7}, true},
		"a snapshot from an earlier step":      {Reading{StepID: 900e9, MinStalenessTimestamp: 70e9}, true},
	} {
		if actual := test.later.IsRolledBackFrom(mark); actual != test.isRollback || test.later.IsRolledBackFrom(TimeMark{}) {
			t.Errorf("%s: IsRolledBackFrom returns %t, expected %t, and false for the zero mark", name, actual, test.isRollback)
		}
	}
}

func TestOnlyAHeartbeatOfAnEarlierRestartPassesTheFloorOfAMark(t *testing.T) {
	mark := TimeMark{MinStalenessTimestamp: 100e9, Expiration: 500e9}
	for name, test := range map[string]struct {
		present  TimeMark
		mark     TimeMark
		expected bool
	}{
		"a rollback":                       {TimeMark{MinStalenessTimestamp: 40e9, Expiration: 100e9 + 1}, mark, true},
		"a node that has missed a restart": {TimeMark{MinStalenessTimestamp: 40e9, Expiration: 100e9}, mark, false},
		"the same restart":                 {TimeMark{MinStalenessTimestamp: 100e9, Expiration: 600e9}, mark, false},
		"a later restart":                  {TimeMark{MinStalenessTimestamp: 500e9, Expiration: 600e9}, mark, false},
		"a restart without a heartbeat":    {TimeMark{MinStalenessTimestamp: 40e9, Expiration: 600e9}, TimeMark{100e9, 100e9, false}, false},
	} {
		if actual := test.present.HasPassedFloorOf(test.mark); actual != test.expected {
			t.Errorf("%s: HasPassedFloorOf returns %t, expected %t", name, actual, test.expected)
		}
	}
}
