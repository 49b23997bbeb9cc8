package sim

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/kv/restartcheck"
	"github.com/tidemark-db/tidemark/internal/kv/store"
	"github.com/tidemark-db/tidemark/internal/server/node"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

const (
	maxMachineCount = 10
	// joinRetryInterval is the pause between two attempts to join.
	joinRetryInterval = 300 * time.Millisecond
)

// machine is a host. It outlives its processes and disks, and so may run as several nodes in turn.
type machine struct {
	simulation *simulation
	index      int
	region     meta.Region
	clock      clock
	timeAnchor timeAnchor
	disk       *disk
	links      [maxMachineCount][meta.ChannelCount]link
	// sentSnapshotBytes is the size of its messages on meta.ChannelSnapshot.
	sentSnapshotBytes int
	// process is nil while the machine is down or joining.
	process *process

	pausedUntil, diskStalledUntil time.Duration
	slowNetwork                   slowNetwork
	slowDisk                      slowDisk
	// hasOldDisk is true from the restore of an old copy until the node gives up its ID, or the system group accepts the copy.
	hasOldDisk bool
	// markerStates holds the boot markers of the store log and the system log. A reboot clears them.
	markerStates [2]restartcheck.MarkerState
	// hasReceivedPlan lasts from the commit of a recovery plan to the next start or crash.
	hasReceivedPlan bool
	// isDecommissioning is true once the operator has asked for it, and isRetired once the process has exited permanently.
	isDecommissioning, isRetired bool
	// joinedAt is when the disk got its node ID.
	joinedAt time.Duration
	// hasNextBinary selects the release of the next process.
	hasNextBinary, hasRunNextBinary bool
}

// process is one run of a node.
type process struct {
	machine                   *machine
	nodeID                    meta.NodeID
	generation                meta.ClusterGeneration
	node                      *node.Node
	engine                    observedStorage
	checker                   *oracle.ProcessChecker
	clockChecker              *oracle.ClockChecker
	storeThread, systemThread thread
	versions                  *clusterversion.Tracker
	failsNextSync             bool
	// tracedReplicas holds the last line traced for each replica.
	tracedReplicas map[meta.RangeID]string
}

func (s *simulation) addMachine() *machine {
	index := len(s.machines)
	m := &machine{simulation: s, index: index, region: meta.Region(fmt.Sprint("region-", index%s.parameters.regionCount)), disk: newDisk()}
	m.clock = clock{scheduler: &s.scheduler, rateErrorPPM: s.random.drawDuration(-maxRateErrorPPM, maxRateErrorPPM)}
	s.correctClock(m)
	s.machines = append(s.machines, m)
	return m
}

func (m *machine) String() string { return fmt.Sprintf("n%d", m.disk.nodeID) }

func (m *machine) getAddress() string { return fmt.Sprint("machine-", m.index) }

func (m *machine) getZone() string {
	if p := &m.simulation.parameters; p.zoneCount > 0 {
		return fmt.Sprint("zone-", m.index/p.regionCount%p.zoneCount)
	}
	return ""
}

// getRunningProcess returns nil if the machine is down or paused.
func (m *machine) getRunningProcess() *process {
	if m.simulation.now < m.pausedUntil {
		return nil
	}
	return m.process
}

func (m *machine) makeJoinRequest() system.JoinRequest {
	request := system.JoinRequest{Region: m.region, Zone: m.getZone(), Address: m.getAddress(), HTTPAddress: m.getAddress()}
	binary.BigEndian.PutUint64(request.StoreID[:], m.simulation.random.Uint64())
	return request
}

// joinCluster repeats request on the system group's leader until the machine's empty disk has an identity.
func (m *machine) joinCluster(request system.JoinRequest) {
	s, emptyDisk := m.simulation, m.disk
	var attempt func()
	attempt = func() {
		if emptyDisk.nodeID != 0 || m.disk != emptyDisk || m.isRetired {
			return
		}
		s.scheduleEvent(joinRetryInterval, attempt)
		// Without a leader, the request ends at a member that knows of none.
		if leader := cmp.Or(s.findSystemLeader(), s.drawMachine().getRunningProcess()); leader != nil {
			leader.node.Member.Join(request, func(result system.JoinResult, err error) {
				s.scheduleEvent(0, func() {
					if err == nil && emptyDisk.nodeID == 0 && m.disk == emptyDisk {
						emptyDisk.generation = leader.generation
						m.bootstrapDisk(result)
					}
				})
			})
		}
	}
	attempt()
}

func (m *machine) bootstrapDisk(result system.JoinResult) {
	ranges, err := result.DecodeRanges()
	if err == nil {
		err = store.Bootstrap(m.disk.engine, result.NodeID, ranges)
	}
	oracle.Require(err == nil, "bootstrapping node %d: %v", result.NodeID, err)
	clear(m.markerStates[:])
	m.disk.nodeID, m.disk.view, m.joinedAt = result.NodeID, result.View, m.simulation.now
	m.simulation.machinesByNode[result.NodeID] = m
	m.startProcess()
}

// startProcess runs a new process on the machine's disk.
func (m *machine) startProcess() {
	s, d := m.simulation, m.disk
	if m.isRetired {
		return
	}
	if d.nodeID == 0 {
		s.scheduleEvent(operatorDelay, s.decommissionAwaitedNodes)
		m.joinCluster(m.makeJoinRequest())
		return
	}
	if d.isCopy {
		m.retireCopy()
		return
	}
	s.tracef("%v: starts on %s", m, m.getAddress())
	m.clock.origin = hlc.Instant(s.random.drawDuration(time.Hour, 2*time.Hour))
	p := &process{machine: m, nodeID: d.nodeID, generation: d.generation, checker: s.model.NewProcessChecker(d.nodeID)}
	p.clockChecker = s.clockModel.NewProcessChecker(m.String(), m.clock.getStoppedDuration)
	p.engine = observedStorage{Engine: d.engine, owner: p}
	p.storeThread.owner, p.systemThread.owner, m.process = p, p, p
	p.attachLog(d.storeLog, &p.storeThread)
	p.attachLog(d.systemLog, &p.systemThread)

	config := s.parameters.node
	p.versions = m.newVersionTracker(d)
	config.System.Versions = p.versions
	config.Store.NodeID, config.Store.Generation, config.Store.RandomSeed = d.nodeID, d.generation, s.random.Uint64()
	config.System.NodeID, config.System.RandomSeed = d.nodeID, s.random.Uint64()
	config.System.Address, config.System.HTTPAddress, config.System.Zone = m.getAddress(), m.getAddress(), m.getZone()
	ages, err := hlc.DecodeAgeLog(d.ages)
	oracle.Require(err == nil, "node %d: %v", d.nodeID, err)
	opened, err := node.Open(config, node.Dependencies{
		Time: &m.clock, Ages: ages, Engine: &p.engine, StoreLog: d.storeLog, SystemLog: d.systemLog, Network: p,
		StoreExecutor: &p.storeThread, SystemExecutor: &p.systemThread, Logger: s.newLogger(m), View: d.view,
		RaftObserver: p.newRaftObserver(), IsPortClosed: func(nodeID meta.NodeID) bool { return s.findProcess(nodeID) == nil },
		StorageObserver: &p.engine, BootMarkers: m.openBootMarkers(), IsGenerationNew: m.hasReceivedPlan,
		OnViewChange: func(view *system.View, mustPersist bool) {
			if mustPersist {
				d.view = view
			}
		},
	})
	if err != nil {
		m.handleExit(err, false)
		return
	}
	p.node, p.storeThread.process, p.systemThread.process = opened, opened.ProcessStore, opened.ProcessSystem
	p.restoreClock()
	p.checkViews()
	p.storeThread.Post(func() {})
	p.systemThread.Post(func() {})
}

// crashProcess ends the process with a loss of power.
func (m *machine) crashProcess() {
	m.simulation.tracef("%v: crashes", m)
	m.process.collectCounts()
	if m.process.node != nil {
		m.disk.ages = m.process.node.EncodeAgeLog()
	}
	m.process, m.pausedUntil = nil, 0
	m.clock.stopFor(0)
	m.disk.engine.SetOverloaded(false)
	m.disk.losePower(m.simulation.random)
	if r := m.simulation.random; m.simulation.isInjectingFaults {
		m.disk.engine.TruncateScratchFiles(func(sizeBytes int) int { return drawElement(r, sizeBytes, sizeBytes, r.IntN(sizeBytes+1)) })
	}
}

func (m *machine) restartAfter(downtime time.Duration) {
	m.crashProcess()
	m.simulation.recordFault(downtime)
	m.simulation.scheduleEvent(downtime, m.startProcess)
}

// handleExit does what the server does after a fatal error, and fails the run if no injected fault explains the error.
func (m *machine) handleExit(err error, hasFailedSync bool) {
	s := m.simulation
	s.tracef("%v: exits: %v", m, err)
	switch {
	case hasFailedSync && errors.Is(err, errInjectedSync):
		m.restartAfter(s.drawFaultDuration())
	case m.hasOldDisk && node.NeedsNewIdentity(err):
		s.counts[CounterOldDiskDetected]++
		m.restartAfter(0)
		m.disk.isCopy = true
	case m.hasRunNextBinary && errors.Is(err, clusterversion.ErrUnsupported):
		// The node's rollback has overlapped the finalization, so the operator upgrades it again.
		m.hasNextBinary = true
		m.restartAfter(operatorDelay)
	case m.isDecommissioning && errors.Is(err, system.ErrDecommissioned):
		s.counts[CounterDecommission]++
		m.crashProcess()
		m.isRetired = true
	default:
		oracle.Fail("node %d stops: %v", m.disk.nodeID, err)
	}
}

// scheduleTask runs task after delay and any pause, unless the process has ended by then.
func (p *process) scheduleTask(delay time.Duration, task func()) {
	m, s := p.machine, p.machine.simulation
	s.scheduleEvent(delay, func() {
		switch {
		case m.process != p:
		case s.now < m.pausedUntil:
			p.scheduleTask(m.pausedUntil-s.now+s.random.drawDuration(0, time.Millisecond), task)
		default:
			task()
		}
	})
}

// checkViews does nothing during recovery, when the process has no readers yet.
func (p *process) checkViews() {
	if p.node != nil {
		p.checker.CheckViews(p.getStore())
	}
}

// findSystemLeader returns a running process that believes that it leads the system group, or nil.
func (s *simulation) findSystemLeader() *process {
	offset := s.random.IntN(len(s.machines))
	for i := range s.machines {
		if p := s.machines[(offset+i)%len(s.machines)].getRunningProcess(); p != nil && p.node.Member.GetLeader() == p.nodeID {
			return p
		}
	}
	return nil
}
