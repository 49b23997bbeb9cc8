package testkit

import (
	"os"
	"testing"
)

// SkipIfShort keeps a test out of the quick run and the race detector's run, which both pass -short.
func SkipIfShort(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("slow, and not needed for the race detector")
	}
}

// SkipInQuickRun keeps a slow test of concurrent code out of the quick run. The race detector still runs it.
func SkipInQuickRun(t testing.TB) {
	t.Helper()
	if testing.Short() && !HasRaceDetector {
		t.Skip("slow; it runs without -short, or with -race")
	}
}

// SkipOutsideCI skips a test whose prerequisite is missing, except under CI=true, where it fails the test.
func SkipOutsideCI(t testing.TB, reason string) {
	t.Helper()
	if os.Getenv("CI") == "true" {
		t.Fatal(reason)
	}
	t.Skip(reason)
}
