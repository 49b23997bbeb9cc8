//go:build !race

package testkit

import (
	"testing"
	"testing/synctest"
)

// RunInBubble makes t parallel, and calls synctest.Test. No parent of t may be parallel; see bubble_race.go.
func RunInBubble(t *testing.T, test func(*testing.T)) {
	t.Helper()
	t.Parallel()
	synctest.Test(t, test)
}
