package store

import "testing"

func TestLargeRequestsLeaveAPartOfTheLimitToSmallOnes(t *testing.T) {
	const largeBytes, smallBytes = 1 << 20, 1 << 10
	var a admission
	countAdmitted := func(sizeBytes int64) (count int) {
		for a.reserveBytes(sizeBytes) {
			count++
		}
		return count
	}
	a.limitBytes.Store(16 << 20)
	largeCount := countAdmitted(largeBytes)
	a.limitBytes.Store(2 << 20)
	if smallCount := countAdmitted(smallBytes); largeCount != 16 || smallCount != 128 {
		t.Fatalf("%d large and %d small requests are admitted, expected 16 and 128", largeCount, smallCount)
	}
	for range largeCount {
		a.releaseBytes(largeBytes)
	}
	if smallCount := countAdmitted(smallBytes); smallCount != 2048-128 {
		t.Fatalf("%d more small requests are admitted, expected them to stop at the limit", smallCount)
	}
}
