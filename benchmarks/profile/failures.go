package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/workload"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// failureDuration is the measured period that begins with a kill. It covers the longest target, 6 s.
const failureDuration = 8 * time.Second

// survivorTraffic covers the clients outside the region of the killed nodes.
type survivorTraffic struct {
	failedReadCount, failedWriteCount            int
	longestReadMilliseconds, longestWriteSeconds float64
}

func (s *session) measureFailures(ctx context.Context) error {
	for _, measure := range []func(context.Context) error{s.measureLeaseholderFailure, s.measureSystemLeaderFailure, s.measureRegionFailure} {
		if err := measure(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (s *session) measureLeaseholderFailure(ctx context.Context) error {
	_, nodes, err := s.readClusterState(ctx)
	if err != nil {
		return err
	}
	index := max(slices.IndexFunc(nodes, func(node *tidemarkv1.Node) bool { return !node.GetIsSystemMember() }), 0)
	_, survivors, err := s.killUnderLoad(ctx, "leaseholder killed", s.cluster.FindProcess(meta.NodeID(nodes[index].GetId())))
	if err != nil {
		return err
	}
	s.Table.AddUpperBound("Leaseholder killed: failed reads in other regions", "%.0f", float64(survivors.failedReadCount), 0)
	s.Table.AddUpperBound("Leaseholder killed: their longest wait", "%.0f ms", survivors.longestReadMilliseconds, 100)
	s.Table.AddRow("Leaseholder killed: longest write", fmt.Sprintf("%.2f s, %d failed", survivors.longestWriteSeconds, survivors.failedWriteCount),
		"<= 4 s", survivors.longestWriteSeconds <= 4 && survivors.failedWriteCount == 0)
	return nil
}

func (s *session) measureSystemLeaderFailure(ctx context.Context) error {
	leader, before, err := s.readClusterState(ctx)
	if err != nil {
		return err
	}
	report, _, err := s.killUnderLoad(ctx, "system group leader killed", s.cluster.FindProcess(leader))
	if err != nil {
		return err
	}
	_, after, err := s.readClusterState(ctx)
	if err != nil {
		return err
	}
	endedEpochCount := 0
	for _, node := range before {
		isUnchanged := func(later *tidemarkv1.Node) bool {
			return later.GetId() == node.GetId() && later.GetEpoch() == node.GetEpoch()
		}
		if meta.NodeID(node.GetId()) != leader && !slices.ContainsFunc(after, isUnchanged) {
			endedEpochCount++
		}
	}
	s.Table.AddUpperBound("System leader killed: other epochs ended", "%.0f", float64(endedEpochCount), 0)
	s.Table.AddUpperBound("System leader killed: failed reads", "%.0f", float64(report.FailedReadCount), 0)
	return nil
}

func (s *session) measureRegionFailure(ctx context.Context) error {
	targets := slices.DeleteFunc(s.cluster.ListProcesses(), func(process *localcluster.Process) bool {
		return process.GetNode().Region != localcluster.RegionUSEast
	})
	_, survivors, err := s.killUnderLoad(ctx, "us-east killed", targets...)
	if err != nil {
		return err
	}
	longestSeconds := max(survivors.longestReadMilliseconds/1000, survivors.longestWriteSeconds)
	failedCount := survivors.failedReadCount + survivors.failedWriteCount
	s.Table.AddRow("Region lost: longest read and write elsewhere",
		fmt.Sprintf("%.2f s, %.2f s, %d failed", survivors.longestReadMilliseconds/1000, survivors.longestWriteSeconds, failedCount),
		"<= 6 s", longestSeconds <= 6 && failedCount == 0)
	return nil
}

// killUnderLoad kills processes of one region when the measured period begins, and restarts them after it.
func (s *session) killUnderLoad(ctx context.Context, label string, targets ...*localcluster.Process) (*workload.Report, survivorTraffic, error) {
	config := s.configureLoad(s.ReadsPerSecond)
	config.Duration = failureDuration
	killErrors := make(chan error, len(targets))
	config.OnMeasurementStart = func() {
		for _, target := range targets {
			go func() { killErrors <- target.Kill() }()
		}
	}
	config.BeforeReadBack = func(context.Context) error {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		var errs []error
		for _, target := range targets {
			errs = append(errs, <-killErrors, target.Restart())
		}
		ctx, cancel := context.WithTimeout(ctx, startTimeout)
		defer cancel()
		return errors.Join(errors.Join(errs...), s.cluster.WaitUntilServing(ctx))
	}
	report, err := s.RunLoad(ctx, label, config)
	if err != nil {
		return nil, survivorTraffic{}, err
	}
	var survivors survivorTraffic
	for name, region := range report.Regions {
		if name != targets[0].GetNode().Region {
			survivors.failedReadCount += region.FailedReadCount
			survivors.failedWriteCount += region.FailedWriteCount
			survivors.longestReadMilliseconds = max(survivors.longestReadMilliseconds, region.LongestReadWaitMilliseconds)
			survivors.longestWriteSeconds = max(survivors.longestWriteSeconds, region.LongestWriteWaitMilliseconds/1000)
		}
	}
	return report, survivors, nil
}

// readClusterState returns the leader of the system group and the node records.
func (s *session) readClusterState(ctx context.Context) (meta.NodeID, []*tidemarkv1.Node, error) {
	node, err := s.cluster.ListProcesses()[0].NewRPCClient()
	if err != nil {
		return 0, nil, err
	}
	defer node.Close()
	status, err := node.GetClusterStatus(ctx, &tidemarkv1.GetClusterStatusRequest{})
	if err != nil {
		return 0, nil, err
	}
	if status.GetSystem().GetLeader() == 0 {
		return 0, nil, errors.New("the system group has no leader")
	}
	topology, err := node.Directory.GetTopology(ctx, &tidemarkv1.GetTopologyRequest{})
	return meta.NodeID(status.GetSystem().GetLeader()), topology.GetTopology().GetNodes(), err
}
