package clients

import (
	"fmt"
	"maps"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	v1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

var firstRestart = &v1.TimeRestart{AgeFloor: 100e9, StepStart: 200e9}

// The client has seen the floor 100 s and the expiration 500 s, in generation 1.
func TestClientStopsAfterARollback(t *testing.T) {
	rollback, later := &v1.TimeRestart{AgeFloor: 499e9, StepStart: 600e9}, &v1.TimeRestart{AgeFloor: 700e9, StepStart: 800e9}
	rolledBack := newRestartedTopology(1, nil, firstRestart, rollback)
	const stopped = "history_collected 0"
	runRollbackCases(t, map[string]connectionCase{
		"a rollback":                          {"get", stopped, restartAtFirstCall(rolledBack)},
		"a rollback during a put":             {"put-large", "outcome_unknown 0", restartAtFirstCall(rolledBack)},
		"a rollback and a reboot":             {"get", stopped, restartAtFirstCall(newRestartedTopology(1, nil, firstRestart, rollback, later))},
		"a rollback before the first record":  {"get", stopped, restartAtFirstCall(newRestartedTopology(1, []*v1.TimeRestart{rollback}, later))},
		"a rollback to an earlier generation": {"get", stopped, restartAtFirstCall(newRestartedTopology(0, nil, rollback))},

		"a reboot on current disks":         {"get", "ok", restartAtFirstCall(newRestartedTopology(1, nil, firstRestart, later))},
		"a recovery":                        {"get", "ok", restartAtFirstCall(newRestartedTopology(2, nil, rollback))},
		"a node that has missed a recovery": {"get", "ok", restartAtFirstCall(newRestartedTopology(0, nil, firstRestart))},
	})
}

// runRollbackCases runs each case before the upgrade from release 0.6, after it, and with either release after the restart.
func runRollbackCases(t *testing.T, cases map[string]connectionCase) {
	t.Helper()
	allCases := maps.Clone(cases)
	for releases, omitsCheck := range map[string]struct{ before, after bool }{
		"on 0.6": {true, true}, "with an upgrade": {true, false}, "with a downgrade": {false, true},
	} {
		for name, test := range cases {
			allCases[name+" "+releases] = connectionCase{test.action, test.expected, func(n *fakeNode) {
				test.configure(n)
				initial := n.getTopologyFields()
				n.isBeforeFinalize = true
				n.omitsHistoryCheck = func(topology *v1.Topology) bool {
					if topology.GetGeneration() == initial.GetGeneration() && topology.GetAgeFloor() == initial.GetAgeFloor() {
						return omitsCheck.before
					}
					return omitsCheck.after
				}
			}}
		}
	}
	runConnectionCases(t, allCases)
}

// Nodes of release 0.5 list no restarts. The client has seen the same as in TestClientStopsAfterARollback.
func TestClientStopsAfterARollbackToAnEarlierRelease(t *testing.T) {
	const stopped = "history_collected 0"
	runConnectionCases(t, map[string]connectionCase{
		"a rollback that undoes finalize":  {"get", stopped, restartAtFirstCall(&v1.Topology{Generation: 1, AgeFloor: 40e9})},
		"a rollback before finalize":       {"get", stopped, restartBeforeFinalize(&v1.Topology{Generation: 1, AgeFloor: 499e9})},
		"an earlier generation":            {"get", stopped, restartBeforeFinalize(&v1.Topology{AgeClock: 600e9, AgeFloor: 40e9})},
		"a downgrade before finalize":      {"get", "ok", restartBeforeFinalize(&v1.Topology{Generation: 1, AgeFloor: 500e9})},
		"another offset of the same floor": {"get", "ok", restartBeforeFinalize(&v1.Topology{Generation: 1, AgeFloor: 100e9 + 1000})},
		"the floor of a saved clock":       {"get", "ok", restartBeforeFinalize(&v1.Topology{Generation: 1, AgeFloor: 499e9, IsClockEstimated: true})},
		"a removed node": {"get", "ok", func(n *fakeNode) {
			restartAtFirstCall(&v1.Topology{Generation: 1})(n)
			n.isOutdated = func(*fakeStream) bool { return n.getTopologyFields().GetRestarts() == nil }
		}},
	})
}

// The snapshot precedes the restart that gave the client its floor of 100 s, so the node looks like one that has missed it.
func TestKnownIssueRestartHidesARollbackToAnEarlierRelease(t *testing.T) {
	connectionCase{"get", "history_collected 0", restartBeforeFinalize(&v1.Topology{Generation: 1, AgeFloor: 40e9})}.requireMissedRollback(t)
}

func restartBeforeFinalize(restarted *v1.Topology) func(*fakeNode) {
	return func(n *fakeNode) {
		restartAtFirstCall(restarted)(n)
		n.isBeforeFinalize = true
	}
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
	return replaceTopologyAtFirstCall(&v1.Topology{Generation: 1, AgeFloor: 100e9, AgeExpiration: 500e9, Restarts: []*v1.TimeRestart{firstRestart}}, restarted)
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
	runRollbackCases(t, map[string]connectionCase{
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
			topology.Restarts = []*v1.TimeRestart{firstRestart}
			if count := getCount.Load(); count >= restartGetCount {
				topology.AgeFloor, topology.AgeExpiration = ageFloor, 604e9
				topology.Restarts = append(topology.Restarts, &v1.TimeRestart{AgeFloor: ageFloor, StepStart: 600e9})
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

// newRestartedTopology returns the topology of a live node whose last heartbeat follows the last of restarts.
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
	// A node that has missed a restart is not live.
	newLaggingCase := func(initial *v1.Topology, restart *v1.TimeRestart) connectionCase {
		lagging := newRestartedTopology(1, nil, restart)
		lagging.AgeExpiration = 0
		return connectionCase{"get", "ok", replaceTopologyAtFirstCall(initial, lagging)}
	}
	const stopped = "history_collected 0"
	runRollbackCases(t, map[string]connectionCase{
		"two reboots":                    newCase(stopped, recorded, first, rollback),
		"two reboots before finalize":    newCase(stopped, unrecorded, rollback),
		"a reboot and a recovery":        newCase(stopped, recovered, first, rollback),
		"a snapshot with the time ahead": newCase(stopped, recorded, first, ahead, &v1.TimeRestart{AgeFloor: 3950e9, StepStart: 3950e9 + 1}),

		"a reboot on current disks":                   newCase("ok", recorded, first, ahead, last, &v1.TimeRestart{AgeFloor: 4013e9 + 1, StepStart: 4013e9 + 2}),
		"a node that has missed two reboots":          newCase("ok", recorded, first),
		"a node that has missed a step":               newCase("ok", recorded, first, &v1.TimeRestart{AgeFloor: 300e9, StepStart: 301e9}),
		"a node that has missed a recovery":           newCase("ok", recovered, first, ahead),
		"a node in a gap of the unrecorded restarts":  newLaggingCase(newRestartedTopology(1, []*v1.TimeRestart{first}, last), ahead),
		"a restart from before the first of the list": newLaggingCase(recorded, &v1.TimeRestart{AgeFloor: 40e9, StepStart: 50e9}),
	})
}

// The snapshot is from 3950 s, while the cluster time is ahead. The restart on it fits into a gap of the client's unrecorded restarts.
func TestClientStopsAfterARollbackBetweenUnrecordedRestarts(t *testing.T) {
	initial := newRestartedTopology(1, []*v1.TimeRestart{{AgeFloor: 300e9, StepStart: 3900e9}}, &v1.TimeRestart{AgeFloor: 4000e9, StepStart: 4010e9})
	rolledBack := newRestartedTopology(1, initial.GetUnrecordedRestarts(), &v1.TimeRestart{AgeFloor: 3950e9, StepStart: 3950e9 + 1})
	runRollbackCases(t, map[string]connectionCase{"a rollback": {"get", "history_collected 0", replaceTopologyAtFirstCall(initial, rolledBack)}})
}
