package clients

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	v1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// The client has seen the floor 100 s and the expiration 500 s, in generation 1.
func TestClientStopsAfterARollback(t *testing.T) {
	first := &v1.TimeRestart{AgeFloor: 100e9, StepStart: 200e9}
	rollback, later := &v1.TimeRestart{AgeFloor: 499e9, StepStart: 600e9}, &v1.TimeRestart{AgeFloor: 700e9, StepStart: 800e9}
	rolledBack := &v1.Topology{Generation: 1, Restarts: []*v1.TimeRestart{first, rollback}}
	runConnectionCases(t, map[string]connectionCase{
		"a rollback":                   {"get", "history_collected 0", restartAtFirstCall(rolledBack)},
		"a rollback during a put":      {"put-large", "outcome_unknown 0", restartAtFirstCall(rolledBack)},
		"a rollback and a reboot":      {"get", "history_collected 0", restartAtFirstCall(&v1.Topology{Generation: 1, Restarts: []*v1.TimeRestart{first, rollback, later}})},
		"a rollback before finalize":   {"get", "history_collected 0", restartAtFirstCall(&v1.Topology{Generation: 1, UnrecordedRestarts: []*v1.TimeRestart{rollback}})},
		"a reboot on current disks":    {"get", "ok", restartAtFirstCall(&v1.Topology{Generation: 1, Restarts: []*v1.TimeRestart{first, {AgeFloor: 500e9, StepStart: 600e9}}})},
		"an earlier restart":           {"get", "ok", restartAtFirstCall(&v1.Topology{Generation: 1, Restarts: []*v1.TimeRestart{{AgeFloor: 40e9, StepStart: 50e9}, first}})},
		"a recovery":                   {"get", "ok", restartAtFirstCall(&v1.Topology{Generation: 2, Restarts: []*v1.TimeRestart{rollback}})},
		"a node of an earlier release": {"get", "ok", restartAtFirstCall(&v1.Topology{Generation: 1})},

		"a rollback to an earlier release": {"get", "history_collected 0", restartAtFirstCall(&v1.Topology{Generation: 1, AgeFloor: 499e9})},
		"a reboot with an earlier release": {"get", "ok", restartAtFirstCall(&v1.Topology{Generation: 1, AgeFloor: 500e9})},
		"another offset of the same floor": {"get", "ok", restartAtFirstCall(&v1.Topology{Generation: 1, AgeFloor: 100e9 + 1000})},
		"the floor of a saved clock":       {"get", "ok", restartAtFirstCall(&v1.Topology{Generation: 1, AgeFloor: 499e9, IsClockEstimated: true})},

		"a rollback to an earlier generation": {"get", "history_collected 0", restartAtFirstCall(&v1.Topology{AgeFloor: 499e9, AgeExpiration: 604e9, Restarts: []*v1.TimeRestart{rollback}})},
		"an earlier generation and release":   {"get", "history_collected 0", restartAtFirstCall(&v1.Topology{AgeClock: 600e9, AgeFloor: 40e9})},
		"a node that has missed a recovery":   {"get", "ok", restartAtFirstCall(&v1.Topology{AgeFloor: 100e9, AgeExpiration: 300e9, Restarts: []*v1.TimeRestart{first}})},
		"a lost majority without a restart":   {"get", "ok", restartAtFirstCall(&v1.Topology{AgeFloor: 40e9, AgeExpiration: 604e9, Restarts: []*v1.TimeRestart{{AgeFloor: 40e9, StepStart: 50e9}}})},
	})
}

// The snapshot precedes the restart that gave the client's mark its floor of 100 s, and nodes of 27f54bb7 list no restarts.
func TestKnownIssueRestartHidesARollbackToAnEarlierRelease(t *testing.T) {
	test := connectionCase{"get", "history_collected 0", func(n *fakeNode) {
		restartAtFirstCall(&v1.Topology{Generation: 1, AgeClock: 600e9, AgeFloor: 40e9})(n)
		interceptRestart := n.interceptCall
		n.interceptCall = func(stream *fakeStream, call *v1.Call) (bool, error) {
			if _, err := interceptRestart(stream, call); err != nil || call.GetGetEach() == nil {
				return false, err
			}
			// The default ReadTimestamp is too far below AgeClock for the staleness of the get.
			response := n.newResponse(stream, call)
			response.GetReplies()[0].GetGet().ReadTimestamp = 600e9
			stream.sendResponse(response)
			return true, nil
		}
	}}
	test.requireMissedRollback(t)
}

// requireMissedRollback declares the known issue that the action succeeds.
func (c connectionCase) requireMissedRollback(t *testing.T) {
	t.Helper()
	runForEachLanguage(t, func(t *testing.T, commands language) {
		t.Helper()
		var violation error
		if output := c.runAction(t, commands); output == "ok" {
			violation = fmt.Errorf("%s succeeded after the rollback, expected %q", c.action, c.expected)
		} else if output != c.expected {
			t.Fatalf("%s printed %q, expected %q", c.action, output, c.expected)
		}
		testkit.RequireKnownIssue(t, violation)
	})
}

// restartAtFirstCall ends the pipeline of the first get, and of every put. Later topologies have the fields of restarted.
func restartAtFirstCall(restarted *v1.Topology) func(*fakeNode) {
	return replaceTopologyAtFirstCall(&v1.Topology{Generation: 1, AgeFloor: 100e9, AgeExpiration: 500e9}, restarted)
}

// replaceTopologyAtFirstCall is restartAtFirstCall for a node whose first topologies have the fields of initial.
func replaceTopologyAtFirstCall(initial, restarted *v1.Topology) func(*fakeNode) {
	return func(n *fakeNode) {
		var hasRestarted atomic.Bool
		n.getTopologyFields = func() *v1.Topology {
			topology := proto.CloneOf(initial)
			if hasRestarted.Load() {
				topology = proto.CloneOf(restarted)
			}
			topology.Clock = time.Now().UnixNano()
			return topology
		}
		n.interceptCall = func(_ *fakeStream, call *v1.Call) (bool, error) {
			if call.GetGetTopology() == nil && (!hasRestarted.Swap(true) || call.GetPut() != nil) {
				return false, status.Error(codes.Unavailable, "the fake node restarts")
			}
			return false, nil
		}
	}
}

// The snapshot follows the topologies of the connection, and the nodes stop long before the periodic refresh.
func TestClientStopsAfterARollbackToARecentSnapshot(t *testing.T) {
	runConnectionCases(t, map[string]connectionCase{
		"a rollback":                {"get", "history_collected 0", restartAfterGets(502e9)},
		"a reboot on current disks": {"get", "ok", restartAfterGets(504e9)},
	})
}

// restartAfterGets raises the expiration from 500 s to 504 s at the first get. Gets find no row until the node has restarted with ageFloor.
func restartAfterGets(ageFloor int64) func(*fakeNode) {
	return func(n *fakeNode) {
		const restartGetCount = 20
		var getCount atomic.Int64
		n.getTopologyFields = func() *v1.Topology {
			topology := &v1.Topology{Generation: 1, Clock: time.Now().UnixNano(), AgeFloor: 100e9, AgeExpiration: 500e9}
			if count := getCount.Load(); count >= restartGetCount {
				topology.AgeFloor, topology.AgeExpiration = ageFloor, 604e9
				topology.Restarts = []*v1.TimeRestart{{AgeFloor: ageFloor, StepStart: 600e9}}
			} else if count > 0 {
				topology.AgeExpiration = 504e9
			}
			return topology
		}
		n.interceptCall = func(stream *fakeStream, call *v1.Call) (bool, error) {
			if call.GetGetEach() == nil {
				return false, nil
			}
			count := getCount.Add(1)
			if count == restartGetCount {
				return false, status.Error(codes.Unavailable, "the fake node restarts")
			} else if count < restartGetCount {
				stream.sendResponse(newGetResponse(call))
			}
			return count < restartGetCount, nil
		}
	}
}

// newRestartedTopology returns the topology of a node whose last heartbeat follows the last of restarts.
func newRestartedTopology(generation uint32, unrecorded []*v1.TimeRestart, restarts ...*v1.TimeRestart) *v1.Topology {
	last := restarts[len(restarts)-1]
	return &v1.Topology{
		Generation: generation, AgeFloor: last.GetAgeFloor(), AgeExpiration: last.GetStepStart() + 3e9, Restarts: restarts, UnrecordedRestarts: unrecorded,
	}
}

func TestClientStopsAfterARollbackBelowItsFloor(t *testing.T) {
	first, ahead := &v1.TimeRestart{AgeFloor: 100e9, StepStart: 200e9}, &v1.TimeRestart{AgeFloor: 300e9, StepStart: 3900e9}
	last, rollback := &v1.TimeRestart{AgeFloor: 4000e9, StepStart: 4010e9}, &v1.TimeRestart{AgeFloor: 290e9, StepStart: 500e9}
	recorded := newRestartedTopology(1, nil, first, ahead, last)
	unrecorded, recovered := newRestartedTopology(1, []*v1.TimeRestart{first, ahead}, last), newRestartedTopology(2, []*v1.TimeRestart{first, ahead}, last)
	newCase := func(expected string, initial *v1.Topology, restarts ...*v1.TimeRestart) connectionCase {
		return connectionCase{"get", expected, replaceTopologyAtFirstCall(initial, newRestartedTopology(1, nil, restarts...))}
	}
	const stopped = "history_collected 0"
	runConnectionCases(t, map[string]connectionCase{
		"two reboots":                    newCase(stopped, recorded, first, rollback),
		"two reboots before finalize":    newCase(stopped, unrecorded, rollback),
		"a reboot and a recovery":        newCase(stopped, recovered, first, rollback),
		"a snapshot with the time ahead": newCase(stopped, recorded, first, ahead, &v1.TimeRestart{AgeFloor: 3950e9, StepStart: 3950e9 + 1}),

		"a reboot on current disks":                   newCase("ok", recorded, first, ahead, last, &v1.TimeRestart{AgeFloor: 4013e9 + 1, StepStart: 4013e9 + 2}),
		"a node that has missed two reboots":          newCase("ok", recorded, first),
		"a node that has missed a step":               newCase("ok", recorded, first, &v1.TimeRestart{AgeFloor: 300e9, StepStart: 301e9}),
		"a node that has missed a recovery":           newCase("ok", recovered, first, ahead),
		"a node in a gap of the unrecorded restarts":  newCase("ok", newRestartedTopology(1, []*v1.TimeRestart{first}, last), ahead),
		"a restart from before the first of the list": newCase("ok", recorded, &v1.TimeRestart{AgeFloor: 40e9, StepStart: 50e9}),
	})
}

// The snapshot is from 3950 s, while the cluster time is ahead. The restart on it fits into a gap of the client's unrecorded restarts.
func TestKnownIssueClientMissesARollbackBetweenUnrecordedRestarts(t *testing.T) {
	initial := newRestartedTopology(1, []*v1.TimeRestart{{AgeFloor: 300e9, StepStart: 3900e9}}, &v1.TimeRestart{AgeFloor: 4000e9, StepStart: 4010e9})
	rolledBack := newRestartedTopology(1, initial.GetUnrecordedRestarts(), &v1.TimeRestart{AgeFloor: 3950e9, StepStart: 3950e9 + 1})
	connectionCase{"get", "history_collected 0", replaceTopologyAtFirstCall(initial, rolledBack)}.requireMissedRollback(t)
}
