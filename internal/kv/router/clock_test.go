package router_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/net/socket"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

const shortStaleness = 100 * time.Millisecond

// listReadsOfA returns each way to read the value of key a.
func listReadsOfA() map[string]func(context.Context, *router.Client, router.ReadOptions) ([]byte, error) {
	getFirstValue := func(result router.ReadResult, err error) ([]byte, error) {
		if len(result.Items) == 0 {
			return nil, err
		}
		return result.Items[0].Value, err
	}
	return map[string]func(context.Context, *router.Client, router.ReadOptions) ([]byte, error){
		"Get": func(ctx context.Context, db *router.Client, options router.ReadOptions) ([]byte, error) {
			return getFirstValue(db.GetMany(ctx, convertToBytes("a"), options))
		},
		"GetMany": func(ctx context.Context, db *router.Client, options router.ReadOptions) ([]byte, error) {
			return getFirstValue(db.GetMany(ctx, convertToBytes("a", "z"), options))
		},
		"Session.ScanPage": func(ctx context.Context, db *router.Client, options router.ReadOptions) ([]byte, error) {
			return getFirstValue(db.NewSession().ScanPage(ctx, router.ScanRequest{}, options))
		},
		"GetAsyncBatch": func(_ context.Context, db *router.Client, options router.ReadOptions) (value []byte, err error) {
			finished := make(chan struct{})
			db.GetAsyncBatch(convertToBytes("a"), options, func(_ int, result router.GetResult, failure error) {
				value, err = append(value, result.Value...), failure
				close(finished)
			})
			<-finished
			return value, err
		},
	}
}

func TestIdleClientMeasuresStalenessAfterAStep(t *testing.T) {
	for name, read := range listReadsOfA() {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, fakecluster.Config{SplitKeys: []string{"m"}}, func(t *testing.T, cluster *fakecluster.Cluster) {
				cluster.Load("a", "old")
				for nodeID := range router.NodeID(3) {
					cluster.GetNode(nodeID+1).SetClockAccuracy(hlc.Reading{StepID: 1}, 0)
				}
				db, options := dialNode(t, cluster, 3), router.ReadOptions{Staleness: shortStaleness}
				value, err := read(newContext(t), db, options)
				expectEqual(t, "error before the step", err, nil)
				expectEqual(t, "value before the step", string(value), "old")

				for nodeID := range router.NodeID(3) {
					cluster.GetNode(nodeID + 1).SetClockOffset(time.Hour)
					cluster.GetNode(nodeID + 1).SetLag(-time.Hour)
				}
				putKey(t, dialNode(t, cluster, 1), "a", "new")
				time.Sleep(3 * shortStaleness)
				value, err = read(newContext(t), db, options)
				expectEqual(t, "error", err, nil)
				expectEqual(t, "value", string(value), "new")
			})
		})
	}
}

func TestGatewayWithoutTheClusterTimeHidesNoWrite(t *testing.T) {
	for name, read := range listReadsOfA() {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, fakecluster.Config{SplitKeys: []string{"m"}}, func(t *testing.T, cluster *fakecluster.Cluster) {
				cluster.Load("a", "old")
				cluster.GetNode(3).SetClockOffset(-time.Minute)
				cluster.GetNode(3).SetClockAccuracy(hlc.Reading{}, 0)
				putKey(t, dialNode(t, cluster, 1), "a", "new")
				time.Sleep(3 * shortStaleness)
				value, err := read(newContext(t), cluster.GetNode(3).GetGateway(), router.ReadOptions{Staleness: shortStaleness})
				expectEqual(t, "error", err, nil)
				expectEqual(t, "value", string(value), "new")
			})
		})
	}
}

func TestRestartedSurvivorServesOnlyBoundedReads(t *testing.T) {
	for name, isGateway := range map[string]bool{"client": false, "gateway": true} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
				cluster.Load("a", "old")
				cluster.GetNode(1).Kill()
				cluster.GetNode(2).Kill()
				survivor := cluster.GetNode(3)
				survivor.LoseLiveness()
				survivor.SetClockAccuracy(hlc.Reading{}, 0)
				time.AfterFunc(time.Second, func() { survivor.SetClockAccuracy(hlc.Reading{StepID: 1, IsRestored: true}, -30*time.Second) })
				db := survivor.GetGateway()
				if !isGateway {
					db = dialNode(t, cluster, 3)
				}
				expectEqual(t, "value", string(getKey(t, db, "a", router.ReadOptions{MaxStaleness: time.Minute}).Value), "old")

				ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
				defer cancel()
				_, err := db.Get(ctx, []byte("a"), stale)
				expectError(t, err, router.ErrUnavailable)
			})
		})
	}
}

func TestNodeThatMayHaveBeenSuspendedConfirmsNoStaleness(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		cluster.Load("a", "old")
		for nodeID := range router.NodeID(3) {
			cluster.GetNode(nodeID+1).SetClockAccuracy(hlc.Reading{StepID: 2, MayLag: true}, time.Hour)
		}
		_, err := dialNode(t, cluster, 1).Get(newContext(t), []byte("a"), router.ReadOptions{Staleness: time.Minute, Route: router.RouteLocal})
		if err == nil || !strings.Contains(err.Error(), "staleness cannot be measured") {
			t.Errorf("the read ends with %v, expected a refusal to measure its staleness", err)
		}
	})
}

// The simulation checks no read below that timestamp, because it relies on this.
func TestNoReadWithAStalenessIsBelowTheMinStalenessTimestamp(t *testing.T) {
	runWithBothConnectors(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster, connect func() *router.Client) {
		cluster.Load("a", "old")
		putKey(t, dialNode(t, cluster, 1), "a", "new")
		downtimeEnd := hlc.FromTime(time.Now())
		for nodeID := range router.NodeID(3) {
			cluster.GetNode(nodeID+1).SetClockAccuracy(hlc.Reading{StepID: 2, MinStalenessTimestamp: downtimeEnd}, time.Hour)
		}
		cluster.GetNode(3).SetLag(time.Minute)
		db := connect()
		expectEqual(t, "value", string(getKey(t, db, "a", router.ReadOptions{MaxStaleness: time.Hour}).Value), "new")
		if _, err := db.Get(newContext(t), []byte("a"), router.ReadOptions{Staleness: 5 * time.Minute}); err == nil || !strings.Contains(err.Error(), "downtime") {
			t.Errorf("the read ends with %v, expected a refusal that names the downtime", err)
		}
	})
}

func TestShortStalenessWaitsForTheMinStalenessTimestamp(t *testing.T) {
	runWithBothConnectors(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster, connect func() *router.Client) {
		cluster.Load("a", "old")
		putKey(t, dialNode(t, cluster, 1), "a", "new")
		setClockAccuracies(cluster, hlc.Reading{StepID: 4, MinStalenessTimestamp: hlc.FromTime(time.Now())})
		db := connect()
		expectEqual(t, "value once the staleness has elapsed", string(getKey(t, db, "a", router.ReadOptions{Staleness: 3 * shortStaleness}).Value), "new")
		cluster.GetNode(3).SetLag(time.Minute)
		expectEqual(t, "value of the bounded read", string(getKey(t, db, "a", router.ReadOptions{MaxStaleness: 30 * time.Minute}).Value), "new")
		_, err := db.Get(router.WithTimeout(t.Context(), 500*time.Millisecond), []byte("a"), router.ReadOptions{Staleness: 5 * time.Minute})
		expectError(t, err, router.ErrUnavailable)
	})
}

// setClockAccuracies sets the accuracy of all three nodes.
func setClockAccuracies(cluster *fakecluster.Cluster, accuracy hlc.Reading) {
	for nodeID := range router.NodeID(3) {
		cluster.GetNode(nodeID+1).SetClockAccuracy(accuracy, time.Hour)
	}
}

func TestGatewayWithoutTheTimeAsksAnotherNodeForALocalRead(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		cluster.Load("a", "1")
		cluster.GetNode(3).SetClockAccuracy(hlc.Reading{}, 0)
		options := router.ReadOptions{MaxStaleness: time.Hour, Route: router.RouteLocal}
		for ctx := newContext(t); ; {
			_, err := cluster.GetNode(3).GetGateway().Get(ctx, []byte("a"), options)
			if err == nil {
				return
			}
			if ctx.Err() != nil {
				t.Fatal(err)
			}
		}
	})
}

// Node 3 has rebooted. The processes of the others have restarted, and measure their downtime on the boot clock.
func TestRebootedGatewayTakesTheTimeOfARestartedNode(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		cluster.GetNode(1).SetClockAccuracy(hlc.Reading{StepID: 1, IsRestored: true}, -30*time.Second)
		cluster.GetNode(2).SetClockAccuracy(hlc.Reading{StepID: 1, IsRestored: true}, -30*time.Second)
		cluster.GetNode(3).SetClockAccuracy(hlc.Reading{}, 0)
		options := router.ReadOptions{MaxStaleness: time.Hour}
		_, err := cluster.GetNode(2).GetGateway().Get(newContext(t), []byte("a"), options)
		expectEqual(t, "error through the restarted node", err, nil)
		_, err = cluster.GetNode(3).GetGateway().Get(newContext(t), []byte("a"), options)
		testkit.RequireNoError(t, err)
	})
}

func TestGatewayWithOnlySlowSamplesRefusesAStaleness(t *testing.T) {
	const roundTrip, staleness = 1300 * time.Millisecond, 3 * time.Second
	config := fakecluster.Config{RoundTrips: socket.RoundTrips{
		{RegionA: "us-east", RegionB: "eu-west", Duration: roundTrip}, {RegionA: "us-west", RegionB: "eu-west", Duration: roundTrip},
	}}
	runInVirtualTime(t, config, func(t *testing.T, cluster *fakecluster.Cluster) {
		restarted := cluster.GetNode(3)
		restarted.SetClockAccuracy(hlc.Reading{StepID: 1, MayLag: true}, staleness)
		getKey(t, restarted.GetGateway(), "a", strong)
		if result, err := restarted.GetGateway().Get(newContext(t), []byte("a"), router.ReadOptions{Staleness: staleness}); err == nil {
			t.Errorf("the read is served with an age of %v, expected a refusal", time.Since(result.ReadTimestamp.Time()))
		}
	})
}
