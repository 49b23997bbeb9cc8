package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/recovery"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/server/node"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/storage/raftlog/memlog"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

var errInjectedCrash = errors.New("injected crash")

// suspendedMachine is what the server runs in place of a node during a recovery.
type suspendedMachine struct {
	*recovery.SuspendedNode
	stopped *node.Node
	// wall is the machine's wall clock at the suspension.
	wall hlc.Timestamp
}

// RunAll implements recovery.Endpoints.
func (d *disaster) RunAll(count int, task func(index int)) {
	for _, index := range d.random.Perm(count) {
		task(index)
	}
}

// reachMachine lets time pass, in which the command or the node may crash.
func (d *disaster) reachMachine(address string) (*machine, error) {
	d.runFor(d.random.drawSkewedDuration(time.Second, 8))
	m := d.machines[slices.IndexFunc(d.machines, func(m *machine) bool { return m.getAddress() == address })]
	if d.isCommandDead = d.isCommandDead || d.random.drawChance(d.failurePercent); d.isCommandDead {
		return nil, errInjectedCrash
	}
	if m.isRetired {
		return nil, recovery.ErrNoNode
	}
	if m.process == nil && d.suspended[m] == nil {
		return nil, fmt.Errorf("the survivor %v has lost power during the command", m)
	}
	if d.random.drawChance(d.failurePercent) {
		d.stopMachine(m)
		d.startMachine(m)
	}
	return m, nil
}

// Inspect implements recovery.Endpoints. In place of the transport and the operator's --other-hosts, it names all survivors as peers.
func (d *disaster) Inspect(address string, _ bool) (*recovery.Report, error) {
	m, err := d.reachMachine(address)
	if err != nil {
		return nil, err
	}
	report := d.describeMachine(m)
	if p := m.process; p != nil && p.readClock().IsSynchronized() {
		d.inspectedTime = max(d.inspectedTime, p.readClock().Time)
	}
	report.PeerAddresses = map[meta.NodeID]string{}
	for _, survivor := range d.listSurvivors() {
		report.PeerAddresses[survivor.disk.nodeID] = survivor.getAddress()
	}
	return report, nil
}

// Suspend implements recovery.Endpoints. Unlike the server, it does not sync first.
func (d *disaster) Suspend(address string, attempt recovery.AttemptID, generation meta.ClusterGeneration) (*recovery.Report, error) {
	m, err := d.reachMachine(address)
	if err != nil {
		return nil, err
	}
	if m.process != nil && m.disk.generation == generation {
		d.stopMachine(m)
		d.suspendMachine(m, nil)
	}
	if d.suspended[m] == nil {
		return nil, recovery.CheckGeneration(d.describeMachine(m).Identity, generation)
	}
	d.reportedWalls = append(d.reportedWalls, d.suspended[m].wall)
	return d.suspended[m].Suspend(attempt, generation)
}

// Stage implements recovery.Endpoints.
func (d *disaster) Stage(address string, attempt recovery.AttemptID, chunk recovery.PlanChunk) error {
	m, err := d.reachMachine(address)
	if err != nil {
		return err
	}
	if d.suspended[m] == nil {
		return recovery.NewSupersededAttemptError(m.disk.nodeID)
	}
	return d.suspended[m].Stage(attempt, chunk)
}

// Commit implements recovery.Endpoints. A crash of the command is likelier here, where it leaves two generations.
func (d *disaster) Commit(address string, attempt recovery.AttemptID, generation meta.ClusterGeneration) error {
	m, err := d.reachMachine(address)
	if err == nil {
		err = d.suspended[m].Commit(attempt, generation)
	}
	if err == nil {
		d.observeCommit(generation)
		d.isCommandDead = d.random.drawChance(5 * d.failurePercent)
		m.hasReceivedPlan = d.suspended[m].HasReceivedPlan()
		d.stopMachine(m)
		d.startMachine(m)
		m.hasReceivedPlan = false
	}
	return err
}

// RemoveOutcome implements recovery.Endpoints.
func (d *disaster) RemoveOutcome(address string, _ meta.ClusterGeneration) error {
	m, err := d.reachMachine(address)
	if err != nil {
		return err
	}
	return failingDisk{m.disk, d}.RemoveOutcome()
}

func (d *disaster) describeMachine(m *machine) *recovery.Report {
	if m.process == nil {
		return d.suspended[m].GetReport()
	}
	return m.describeNode(m.process.node)
}

func (m *machine) describeNode(opened *node.Node) *recovery.Report {
	identity := recovery.Identity{
		ClusterID: "simulation", Generation: m.disk.generation, NodeID: m.disk.nodeID,
		Self: system.JoinRequest{Region: m.region, Address: m.getAddress(), HTTPAddress: m.getAddress()},
	}
	report := recovery.NewReport(identity, opened.GetView(), m.simulation.parameters.node, opened.Clock)
	report.IsCopy = m.disk.isCopy
	var outcomeErr error
	report.Outcome, outcomeErr = recovery.LoadOutcome(failingDisk{disk: m.disk})
	err := errors.Join(outcomeErr, report.TakeInventories(opened))
	oracle.Require(err == nil, "taking the inventory of %v: %v", m, err)
	return report
}

// stopMachine is a loss of power.
func (d *disaster) stopMachine(m *machine) {
	if m.process != nil {
		m.crashProcess()
	} else {
		m.disk.losePower(d.random)
		delete(d.suspended, m)
	}
}

// startMachine does what the server does at its start.
func (d *disaster) startMachine(m *machine) {
	plan, err := recovery.LoadPlan(failingDisk{m.disk, d})
	oracle.Require(err == nil, "loading the plan of %v: %v", m, err)
	switch {
	case plan == nil && !m.disk.isCopy:
		m.startProcess()
	case plan == nil || plan.Generation != m.disk.generation:
		d.suspendMachine(m, plan)
	default:
		d.tracef("%v: rebuilds its storage", m)
		m.disk.savedClosed, m.hasOldDisk = nil, false
		clear(m.markerStates[:])
		if err := plan.Apply(d.openStopped(m), failingDisk{m.disk, d}); err != nil {
			oracle.Require(errors.Is(err, errInjectedCrash), "%v cannot apply its plan: %v", m, err)
			d.counts[CounterInterruptedRebuild]++
			m.hasReceivedPlan = false
		}
		d.stopMachine(m)
		d.startMachine(m)
	}
}

func (d *disaster) suspendMachine(m *machine, staged *recovery.NodePlan) {
	d.tracef("%v: is suspended", m)
	stopped := d.openStopped(m)
	d.suspended[m] = &suspendedMachine{recovery.NewSuspendedNode(m.describeNode(stopped), failingDisk{m.disk, d}, staged), stopped, m.clock.ReadWall()}
}

// openStopped shows the oracle the versions that the node writes.
func (d *disaster) openStopped(m *machine) *node.Node {
	disk := m.disk
	for _, log := range []*memlog.Log{disk.storeLog, disk.systemLog} {
		log.OnSync = func() {
			if err := d.drawCrash(); err != nil {
				log.FailSyncs(err)
			}
			log.CompleteSync()
		}
	}
	p := &process{machine: m, nodeID: disk.nodeID, checker: d.model.NewStoppedChecker(disk.nodeID)}
	p.engine = observedStorage{Engine: failingEngine{disk.engine, d}, owner: p}
	config := d.parameters.node
	config.Store.NodeID, config.Store.Generation, config.System.NodeID = disk.nodeID, disk.generation, disk.nodeID
	config.System.Versions = m.newVersionTracker(disk)
	stopped, err := recovery.OpenStopped(config, node.Dependencies{
		Time: &m.clock, Engine: &p.engine, StorageObserver: &p.engine, StoreLog: disk.storeLog, SystemLog: disk.systemLog, Logger: d.newLogger(m), View: disk.view,
	})
	oracle.Require(err == nil, "opening %v: %v", m, err)
	return stopped
}

func (d *disaster) drawCrash() error {
	if d.random.drawChance(d.failurePercent) {
		return errInjectedCrash
	}
	return nil
}

// changeUnlessCrashed may report a crash before change, or after it.
func (d *disaster) changeUnlessCrashed(change func()) error {
	if err := d.drawCrash(); err != nil {
		return err
	}
	change()
	return d.drawCrash()
}

type failingEngine struct {
	engine.Engine
	disaster *disaster
}

func (e failingEngine) NewIngestion() engine.Ingestion {
	return failingIngestion{e.Engine.NewIngestion(), e.disaster}
}

type failingIngestion struct {
	engine.Ingestion
	disaster *disaster
}

func (i failingIngestion) Commit() (err error) {
	return errors.Join(i.disaster.changeUnlessCrashed(func() { err = i.Ingestion.Commit() }), err)
}

// failingDisk implements recovery.Disk.
type failingDisk struct {
	*disk
	disaster *disaster
}

func (f failingDisk) GetGeneration() meta.ClusterGeneration { return f.generation }

func (f failingDisk) CommitRecovery(_ string, generation meta.ClusterGeneration) error {
	f.generation, f.isCopy = generation, false
	return nil
}

func (f failingDisk) ReadPlan() ([]byte, error) { return f.plan, nil }

func (f failingDisk) WritePlan(encoded []byte) error {
	f.plan = encoded
	return nil
}

func (f failingDisk) RemovePlan() error {
	return f.disaster.changeUnlessCrashed(func() { f.plan = nil })
}

func (f failingDisk) ReadOutcome() ([]byte, error) { return f.outcome, nil }

func (f failingDisk) WriteOutcome(encoded []byte) error {
	return f.disaster.changeUnlessCrashed(func() { f.outcome = encoded })
}

func (f failingDisk) RemoveOutcome() error {
	return f.disaster.changeUnlessCrashed(func() { f.outcome = nil })
}

func (f failingDisk) WriteNodes(encodedView []byte) error {
	view, err := system.DecodeView(encodedView)
	return errors.Join(err, f.disaster.changeUnlessCrashed(func() { f.view = view }))
}
