package faultsuite

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
	"github.com/tidemark-db/tidemark/internal/tools/workload"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func runIdleMessages(s *session) {
	const rangeFactor, maxDifference = 100, 0.1
	few := s.measureIdleMessages()
	s.requireNoError(s.cluster.Close())
	s.clusterConfig.Directory = filepath.Join(s.config.Directory, "many-ranges")
	s.clusterConfig.Sample.RangeCount *= rangeFactor
	s.startCluster()
	many := s.measureIdleMessages()
	s.expectMeasurement(math.Abs(many/few-1) <= maxDifference, "idle messages per second: %.0f at %d ranges, %.0f at %d",
		few, s.config.Scale.RangeCount, many, s.clusterConfig.Sample.RangeCount)
}

func (s *session) measureIdleMessages() (messagesPerSecond float64) {
	const settleTime, duration, metric = 10 * time.Second, 20 * time.Second, "tidemark_peer_messages_sent_total"
	s.sleepFor(settleTime)
	start, initialCount := time.Now(), s.sumMetric(metric)
	s.sleepFor(duration)
	elapsed := time.Since(start)
	return (s.sumMetric(metric) - initialCount) / elapsed.Seconds()
}

// runHeldWrite reads every replica while the held write is more than three seconds old.
func runHeldWrite(s *session) {
	const holdDuration, firstCheck, lastCheck = 10 * time.Second, 4 * time.Second, 9 * time.Second
	s.runUnderLoad(s.newLoad(workload.Spec{}), func() {
		ranges := s.readRanges()
		held := drawElement(s.random, ranges)
		others := slices.DeleteFunc(ranges, func(listed client.Range) bool { return listed.RangeID == held.RangeID })
		start := time.Now()
		s.holdWrite(getProbeKey(held), holdDuration)
		s.sleepFor(firstCheck - time.Since(start))
		var checkCount, errorCount int
		for ; time.Since(start) < lastCheck; s.sleepFor(pollInterval) {
			for _, node := range s.listHealthy() {
				s.requireNoError(readLocalReplicas(s.ctx, node, others))
			}
			for _, nodeID := range held.Replicas {
				checkCount++
				if errors.Is(readLocalReplicas(s.ctx, s.cluster.FindProcess(nodeID), []client.Range{held}), client.ErrNotClosed) {
					errorCount++
				}
			}
		}
		s.expectMeasurement(checkCount > 0 && errorCount == checkCount,
			"every replica of %d other ranges served every read; the held range refused %d of %d", len(others), errorCount, checkCount)
		s.healFaults()
	})
}

func runTransfers(s *session) {
	const duration, concurrency = 20 * time.Second, 8
	s.expectNoFailedRequests(s.runUnderLoad(s.newLoad(mixedSpec), func() {
		initialCount := s.sumMetric("tidemark_lease_transfers_total")
		for range concurrency {
			defer s.startTransfers(time.Millisecond).stop()
		}
		s.sleepFor(duration)
		transferCount := s.sumMetric("tidemark_lease_transfers_total") - initialCount
		s.expectMeasurement(transferCount > 0, "%.0f lease transfers in %s", transferCount, duration)
	}))
	s.logger.Print(s.waitForProgress())
}

func runDroppedConnections(s *session) {
	s.expectNoFailedRequests(s.runUnderLoad(s.newLoad(mixedSpec), func() {
		for range 5 {
			faultDropConnections.inject(s, nil)
		}
		s.healFaults()
	}))
}

// runDelayedApply drains the target first, so that it is a follower of all its ranges.
func runDelayedApply(s *session) {
	target := s.findOrdinaryNode()
	s.waitUntil(formatNodes(target)+" is drained", progressTimeout, func(ctx context.Context) error {
		response, err := callNode(ctx, target, (*rpcclient.Client).Drain, &tidemarkv1.DrainRequest{})
		if err == nil && !response.GetProgress().GetIsComplete() {
			err = fmt.Errorf("%d leases remain", response.GetProgress().GetLeaseCount())
		}
		return err
	})
	s.expectNoFailedRequests(s.runUnderLoad(s.newLoad(mixedSpec), func() {
		faultApplyDelay.inject(s, target)
		s.verifyTolerance()
		err := s.checkLocalReads(s.ctx, target)
		s.expectMeasurement(errors.Is(err, client.ErrNotClosed), "a local read on the delayed follower returns: %v", err)
		s.healFaults()
	}))
}

// runRestartAll restarts the cluster under load, and again without any, so that no write helps the followers to resume.
func runRestartAll(s *session) {
	restart := func() {
		faultKillAll.inject(s, nil)
		s.healFaults()
	}
	s.runUnderLoad(s.newLoad(mixedSpec), restart)
	restart()
}
