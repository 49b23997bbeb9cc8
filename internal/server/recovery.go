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
	p.starter.RestoreClock(stopped.Clock)
	return run(ctx, stopped)
}
