package flowcontrol

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const testLimitBytes = 2 << 20

// admitWideAttempt returns how many of its 20 parts are admitted. They exceed testLimitBytes together.
func admitWideAttempt(a *Admission, priority hlc.Timestamp) (admittedCount int) {
	step := meta.Step{Priority: priority, Participants: make([]meta.Participant, 60)}
	step.ID.Attempt.Expiration = priority
	for step.ID.Index = range 20 {
		if a.AdmitPart(&step, testLimitBytes/10, false, testStart) {
			admittedCount++
		}
	}
	return admittedCount
}

func TestPartsOfAWideAttemptAreAdmittedTogetherAndTheOldestFirst(t *testing.T) {
	var a Admission
	a.SetLimit(testLimitBytes)
	for _, attempt := range []struct {
		priority      hlc.Timestamp
		expectedCount int
	}{{5, 20}, {6, 0}, {3, 20}, {4, 0}} {
		if admittedCount := admitWideAttempt(&a, attempt.priority); admittedCount != attempt.expectedCount {
			t.Errorf("%d parts with the priority %d are admitted, expected %d", admittedCount, attempt.priority, attempt.expectedCount)
		}
	}
	a.attempts.JudgePart(&meta.Step{Participants: make([]meta.Participant, 60)}, true, testStart.Add(verdictLifetime))
	if count := len(a.attempts.isAdmitted); count != 1 {
		t.Errorf("%d verdicts remain after %v, expected only the new one", count, verdictLifetime)
	}
}

func TestWaitingReadsAndWritesTakeNothingFromEachOther(t *testing.T) {
	var a Admission
	a.SetLimit(testLimitBytes)
	if a.AdmitRead(testLimitBytes, false) != nil || a.AdmitRead(1, false) == nil || !a.ReserveBytes(testLimitBytes) {
		t.Fatal("the reads have no limit of their own")
	}
	if a.ReleaseRead(testLimitBytes); a.AdmitRead(testLimitBytes, false) != nil || a.hasRejected.Load() {
		t.Error("the writes refuse a read, or a refused read limits the writes")
	}
}

func TestRetryAfterIsTheDrainTimeOfTheAdmittedWrites(t *testing.T) {
	const interval, intervalBytes = 200 * time.Millisecond, testLimitBytes / 10
	var a Admission
	for index := range 50 {
		a.RecordAcknowledgement(intervalBytes, time.Millisecond)
		a.UpdateLimit(testStart.Add(time.Duration(index)*interval), testLimitBytes)
	}
	a.ReserveBytes(testLimitBytes)
	if retryAfter := a.NewOverloadedError(1).RetryAfter; (retryAfter - 10*interval).Abs() > interval/4 {
		t.Errorf("RetryAfter is %v, expected %v", retryAfter, 10*interval)
	}
}
