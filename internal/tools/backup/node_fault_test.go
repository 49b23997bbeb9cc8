package backup

import (
	"context"
	"errors"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/server/backupservice"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// runTaskBesideMissingMounts returns the error and the number of calls of a task, if the first unmountedCount nodes lack the backup.
func runTaskBesideMissingMounts(t *testing.T, nodeCount, unmountedCount int, candidates []meta.NodeID) (callCount int, _ error) {
	t.Helper()
	cluster, nodeIDs := &Cluster{topology: &tidemarkv1.Topology{}, nodes: map[string]*nodeState{}}, map[*rpcclient.Client]int{}
	cluster.isDegraded = func(meta.NodeID) bool { return false }
	for id := 1; id <= nodeCount; id++ {
		client := &rpcclient.Client{}
		cluster.topology.Nodes = append(cluster.topology.Nodes, &tidemarkv1.Node{Id: uint32(id), Address: strconv.Itoa(id), IsLive: true})
		cluster.nodes[strconv.Itoa(id)], nodeIDs[client] = &nodeState{client: client}, id
	}
	source := &controlv1.BackupSource{ChainId: "chain", Location: &controlv1.BackupLocation{Directory: filepath.Join(t.TempDir(), "mount")}}
	err := cluster.callNode(t.Context(), candidates, func(_ context.Context, node *rpcclient.Client) (err error) {
		if callCount++; nodeIDs[node] <= unmountedCount {
			service := backupservice.New(backupservice.Config{NodeID: meta.NodeID(nodeIDs[node])})
			_, err = service.VerifySegments(t.Context(), &controlv1.VerifySegmentsRequest{Source: source})
		}
		return err
	})
	return callCount, err
}

func TestAnotherNodeTakesTheTaskOfOneWithoutTheMount(t *testing.T) {
	for _, test := range []struct {
		nodeCount, unmountedCount int
		candidates                []meta.NodeID
		expectedCallCount         int
		expectsRefusal            bool
	}{
		{2, 1, nil, 2, false},
		{3, 2, nil, 3, false},
		{4, 2, []meta.NodeID{1, 4}, 2, false},
		{4, 2, []meta.NodeID{1, 2}, 2, true},
		{1, 1, nil, 1, true},
		{9, 9, nil, maxRefusalCount, true},
	} {
		callCount, err := runTaskBesideMissingMounts(t, test.nodeCount, test.unmountedCount, test.candidates)
		isRefusal := errors.Is(err, router.ErrInvalidArgument) && strings.Contains(err.Error(), "node 1 does not find the command's backup")
		if callCount != test.expectedCallCount || isRefusal != test.expectsRefusal || err != nil && !isRefusal {
			t.Errorf("case %+v made %d calls, and returned %v", test, callCount, err)
		}
	}
}

func TestDegradedAndReadOnlyNodesGetTasksOnlyAfterTheOthersHaveFailed(t *testing.T) {
	const degradedID, readOnlyID, healthyID = 1, 2, 3
	cluster := &Cluster{topology: &tidemarkv1.Topology{}, nodes: map[string]*nodeState{}, isDegraded: func(id meta.NodeID) bool { return id == degradedID }}
	for id := degradedID; id <= healthyID; id++ {
		record := &tidemarkv1.Node{Id: uint32(id), Address: strconv.Itoa(id), IsLive: true, IsReadOnly: id == readOnlyID}
		cluster.topology.Nodes, cluster.nodes[record.GetAddress()] = append(cluster.topology.Nodes, record), &nodeState{}
	}
	for _, expectedID := range []int{healthyID, readOnlyID, degradedID} {
		expected := cluster.nodes[strconv.Itoa(expectedID)]
		for taskIndex := range 3 {
			if node, err := cluster.acquireNode(nil, nil); node != expected || err != nil {
				t.Fatalf("task %d did not go to node %d; the error is %v", taskIndex, expectedID, err)
			}
		}
		expected.avoidedUntil = time.Now().Add(time.Hour)
	}
}

func TestTaskLeavesANodeThatBecomesDegraded(t *testing.T) {
	for nodeCount, expectedDuration := range map[int]time.Duration{1: time.Hour + degradationCheckInterval, 2: degradationCheckInterval} {
		synctest.Test(t, func(t *testing.T) {
			var isFirstDegraded atomic.Bool
			cluster := &Cluster{topology: &tidemarkv1.Topology{}, nodes: map[string]*nodeState{}}
			cluster.isDegraded = func(id meta.NodeID) bool { return id == 1 && isFirstDegraded.Load() }
			for id := 1; id <= nodeCount; id++ {
				cluster.topology.Nodes = append(cluster.topology.Nodes, &tidemarkv1.Node{Id: uint32(id), Address: strconv.Itoa(id), IsLive: true})
				cluster.nodes[strconv.Itoa(id)] = &nodeState{client: &rpcclient.Client{}}
			}
			startTime := time.Now()
			err := cluster.runTask(t.Context(), func(ctx context.Context, node *rpcclient.Client) error {
				if node != cluster.nodes["1"].client {
					return nil
				}
				isFirstDegraded.Store(true)
				return retry.SleepFor(ctx, time.Hour)
			})
			if elapsed := time.Since(startTime); err != nil || elapsed != expectedDuration {
				t.Errorf("with %d nodes, the task returned %v after %v, expected success after %v", nodeCount, err, elapsed, expectedDuration)
			}
		})
	}
}

func TestTaskReachesTheOnlyNodeWhoseDestinationAnswers(t *testing.T) {
	const stallDuration, workingID = 3 * retry.Timeout, 3
	synctest.Test(t, func(t *testing.T) {
		cluster := &Cluster{topology: &tidemarkv1.Topology{}, nodes: map[string]*nodeState{}, isDegraded: func(meta.NodeID) bool { return false }}
		cluster.fetchTopology = func(context.Context) (*tidemarkv1.Topology, error) { return cluster.topology, nil }
		for id := 1; id <= workingID; id++ {
			cluster.topology.Nodes = append(cluster.topology.Nodes, &tidemarkv1.Node{Id: uint32(id), Address: strconv.Itoa(id), IsLive: true})
			cluster.nodes[strconv.Itoa(id)] = &nodeState{client: &rpcclient.Client{}}
		}
		workingNode := cluster.nodes[strconv.Itoa(workingID)].client
		callDestination := func(_ context.Context, node *rpcclient.Client) error {
			if node == workingNode {
				return nil
			}
			time.Sleep(stallDuration)
			return meta.NewError(meta.CodeUnavailable, "the destination has not answered")
		}
		startTime := time.Now()
		for taskIndex := range 3 {
			if err, elapsed := cluster.runTask(t.Context(), callDestination), time.Since(startTime); err != nil || elapsed != 2*stallDuration {
				t.Fatalf("task %d returned %v after %v, expected success after %v", taskIndex, err, elapsed, 2*stallDuration)
			}
		}
		workingNode = nil
		if err := cluster.runTask(t.Context(), callDestination); !errors.Is(err, router.ErrUnavailable) {
			t.Errorf("without a working node, the task returned %v, expected %v", err, router.ErrUnavailable)
		}
	})
}
