package hlc

import "testing"

func TestFirstSampleOutlastsStepsButNotARollback(t *testing.T) {
	clock := NewClientClock(NewSystemSource())
	synchronizeClock := func(floor, stepStart, present Timestamp) Reading {
		reading := Reading{Time: present, StepID: StepID(stepStart), MinStalenessTimestamp: floor, Expiration: present + 3e9}
		now := clock.ReadMonotonic()
		clock.Synchronize(Sample{Reading: reading, SentAt: now}, now)
		return reading
	}
	first := synchronizeClock(100e9, 200e9, 200e9)
	synchronizeClock(300e9, 400e9, 400e9)
	if actual := clock.GetFirstSample(); actual != first {
		t.Errorf("after a step, the first sample is %+v, expected %+v", actual, first)
	}
	restored := synchronizeClock(150e9, 500e9, 500e9)
	if actual := clock.GetFirstSample(); actual != restored {
		t.Errorf("after a rollback, the first sample is %+v, expected %+v", actual, restored)
	}
}
