package server

import (
	"context"
	"errors"

	"github.com/tidemark-db/tidemark/internal/base/eventloop"
	"github.com/tidemark-db/tidemark/internal/cluster/recovery"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/kv/store"
	"github.com/tidemark-db/tidemark/internal/server/node"
)

// Results of runIdentity after which the process goes on.
var (
	errSuspended = errors.New("a recover command has suspended the node")
	errRecovered = errors.New("the node has rebuilt its storage")
)

// newReporter returns a function that starts the reports of a node.
func (p *process) newReporter(opened *node.Node) func() *recovery.Report {
	stored := p.directory.GetIdentity()
	identity := recovery.Identity{ClusterID: stored.ClusterID, Generation: stored.Generation, NodeID: stored.NodeID, Self: p.describeSelf()}
	config := p.newNodeConfig(stored.NodeID)
	return func() *recovery.Report {
		report := recovery.NewReport(identity, opened.GetView(), config, opened.Clock)
		report.IsDiskFull, report.IsCopy = p.isDiskFull(), p.directory.IsCopy()
		return report
	}
}

// isDiskFull reports whether the node may lack the space to close its storage and to rebuild it.
// The ballast does not count, because whatever has filled the disk can take its space too.
func (p *process) isDiskFull() bool {
	space, err := p.directory.MeasureSpace()
	return p.disk.IsFull() || err == nil && space.AvailableBytes < minBallastBytes
}

// takeReport reports on a node that runs.
func (r *runningNode) takeReport(ctx context.Context) (*recovery.Report, error) {
	report := r.startReport()
	report.PeerAddresses = r.transport.ListAddresses()
	var storeErr, memberErr error
	report.Store, storeErr = eventloop.Await(ctx, func(done func(store.Inventory, error)) {
		r.storeLoop.Post(func() { done(r.node.Store.TakeInventory()) })
	})
	report.Member, memberErr = eventloop.Query(ctx, r.systemLoop, r.node.Member.TakeInventory)
	return report, errors.Join(storeErr, memberErr)
}

// runRecovery opens the storage without running the node. It serves the recover command until that commits
// a plan, unless staged is committed already, and applies the plan. staged may be nil.
func (p *process) runRecovery(ctx context.Context, front *frontend, view *system.View, staged *recovery.NodePlan) error {
	p.hasReceivedPlan = false
	return p.runOnStoppedNode(ctx, view, func(ctx context.Context, stopped *node.Node) (err error) {
		if staged == nil || staged.Generation != p.directory.GetGeneration() {
			if staged, err = p.waitForCommit(ctx, front, stopped, staged); err != nil {
				return err
			}
		}
		p.config.Logger.Warn("rebuilding the storage for a new cluster generation", "generation", staged.Generation, "replica_count", len(staged.Store.Ranges))
		if err := p.directory.SetGeneration(staged.Generation, staged.Store.WriteLowerBound); err != nil {
			return err
		}
		return staged.Apply(stopped, p.directory)
	})
}

// runOnStoppedNode opens the storage for the duration of run, whose context ends if the engine fails.
func (p *process) runOnStoppedNode(ctx context.Context, view *system.View, run func(context.Context, *node.Node) error) (err error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	disks, err := p.openStorage(fail)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, disks.closeFiles()) }()
	stopped, err := recovery.OpenStopped(p.newNodeConfig(p.directory.GetIdentity().NodeID), node.Dependencies{
		Time: p.time, Ages: p.loadAgeLog(), Engine: disks.engine, StoreLog: disks.storeLog, SystemLog: disks.systemLog, Logger: p.config.Logger, View: view,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, stopped.Store.Close()) }()
	p.restoreClock(stopped.Clock)
	return run(ctx, stopped)
}

func (p *process) takeStoppedReport(stopped *node.Node) (report *recovery.Report, err error) {
	report = p.newReporter(stopped)()
	report.Outcome, err = recovery.LoadOutcome(p.directory)
	return report, errors.Join(err, report.TakeInventories(stopped))
}

func (p *process) waitForCommit(ctx context.Context, front *frontend, stopped *node.Node, staged *recovery.NodePlan) (*recovery.NodePlan, error) {
	report, err := p.takeStoppedReport(stopped)
	if err != nil {
		return nil, err
	}
	p.config.Logger.Warn(explainSuspension(report))
	suspended := recovery.NewSuspendedNode(report, p.directory, staged)
	front.recovery.setSuspended(suspended)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	getStagedClusterID := func() (clusterID string) {
		_ = front.recovery.callSuspended(func(suspended *recovery.SuspendedNode) error { // It fails once the suspension has ended.
			clusterID = suspended.GetStagedClusterID()
			return nil
		})
		return clusterID
	}
	go func() { cancel(front.discovery.WaitForRemoval(ctx, report.NodeID, report.View, getStagedClusterID)) }()
	if report.IsCopy {
		go front.retireCopy(ctx, report, cancel)
	} else {
		go front.discovery.AnnounceMove(ctx, report.NodeID, report.View)
	}
	select {
	case <-front.recovery.committed:
		p.hasReceivedPlan = suspended.HasReceivedPlan()
		return recovery.LoadPlan(p.directory)
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}
