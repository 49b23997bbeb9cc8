package clients

import (
	"testing"

	v1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// The snapshot has the last heartbeat that the client has seen, so the floor after the rollback equals its expiration of 500 s.
// A reboot on current disks gives the same topology: a fix needs a further field, which the fake node must then set.
func TestKnownIssueClientMissesARollbackWithoutALaterHeartbeat(t *testing.T) {
	rolledBack := newRestartedTopology(1, nil, &v1.TimeRestart{AgeFloor: 500e9, StepStart: 600e9})
	connectionCase{"get", "history_collected 0", restartAtFirstCall(rolledBack)}.requireMissedRollback(t)
}
