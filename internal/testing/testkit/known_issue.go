package testkit

// KnownIssueReporter is the part of testing.TB that RequireKnownIssue uses.
type KnownIssueReporter interface {
	Reporter
	Logf(format string, arguments ...any)
}

// RequireKnownIssue marks a test of an open bug as expected to fail. The violation describes how the bug showed.
// A nil violation ends the test, and so does any failure of its setup, so neither goes unnoticed.
func RequireKnownIssue(t KnownIssueReporter, violation error) {
	t.Helper()
	if violation == nil {
		t.Fatalf("the known issue did not show; if it is fixed, turn this into a regression test and remove its line from docs/known-issues.md")
	}
	t.Logf("expected failure: %v", violation)
}

// SearchForKnownIssue is RequireKnownIssue for a bug that a stall of the machine can hide. One violation in several trials proves it.
func SearchForKnownIssue(t KnownIssueReporter, runTrial func() (violation error)) {
	t.Helper()
	const maxTrialCount = 10
	var violation error
	for trialCount := 0; violation == nil && trialCount < maxTrialCount; trialCount++ {
		violation = runTrial()
	}
	RequireKnownIssue(t, violation)
}
