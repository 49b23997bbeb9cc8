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
	runForEachLanguage(t, func(t *testing.T, commands language) {
		t.Helper()
		var violation error
		if output := test.runAction(t, commands); output == "ok" {
			violation = fmt.Errorf("%s succeeded after the rollback, expected %q", test.action, test.expected)
		} else if output != test.expected {
			t.Fatalf("%s printed %q, expected %q", test.action, output, test.expected)
		}
		testkit.RequireKnownIssue(t, violation)
	})
}

// restartAtFirstCall ends the pipeline of the first get, and of every put. Later topologies have the fields of restarted.
func restartAtFirstCall(restarted *v1.Topology) func(*fakeNode) {
	return func(n *fakeNode) {
		var hasRestarted atomic.Bool
		n.getTopologyFields = func() *v1.Topology {
			if hasRestarted.Load() {
				topology := proto.CloneOf(restarted)
				topology.Clock = time.Now().UnixNano()
				return topology
			}
			return &v1.Topology{Generation: 1, Clock: time.Now().UnixNano(), AgeFloor: 100e9, AgeExpiration: 500e9}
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
