package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// The counters of upgrades.
const (
	CounterPreviousRelease    Counter = "cluster started on the previous release"
	CounterRollback           Counter = "node rolled back before a finalization"
	CounterFinalization       Counter = "upgrade finalized"
	CounterMissedFinalization Counter = "node down through a finalization"
)

const (
	upgradePercent = 15
	// previousReleasePercent of the runs start on the previous release, and previousUpgradePercent of those upgrade to this one.
	previousReleasePercent, previousUpgradePercent = 25, 60
)

// upgrade is the progress of the rolling upgrade to getNextVersion.
type upgrade struct {
	// isFromPreviousRelease starts the cluster one version below clusterversion.Latest.
	isFromPreviousRelease bool
	// requestedAt is the time of the first request to finalize, or zero. A node that joins later may follow that command.
	requestedAt time.Duration
	// isActive is true once any disk stores the next version.
	isActive bool
	// generation is that of the activation. A recovery from a minority can drop the command.
	generation meta.ClusterGeneration
}

// drawProtocol chooses the first cluster version. A cluster that has credits from the start often gets so little that most appends wait.
func (s *simulation) drawProtocol(r random) {
	if s.upgrade.isFromPreviousRelease = r.drawChance(previousReleasePercent); s.upgrade.isFromPreviousRelease {
		s.counts[CounterPreviousRelease]++
	} else {
		s.parameters.node.IntakeBytes = drawElement(r, 200, 2000, s.parameters.node.IntakeBytes)
	}
	s.tracef("cluster version %d, intake of %d bytes", s.getFirstVersion(), s.parameters.node.IntakeBytes)
}

func (s *simulation) getFirstVersion() clusterversion.Version {
	if s.upgrade.isFromPreviousRelease {
		return clusterversion.Latest - 1
	}
	return clusterversion.Latest
}

func (s *simulation) getNextVersion() clusterversion.Version { return s.getFirstVersion() + 1 }

// startUpgrade may replace the binary of each machine in the first half of a fault phase, and tries to finalize throughout it.
func (s *simulation) startUpgrade() {
	percent := upgradePercent
	if s.upgrade.isFromPreviousRelease {
		percent = previousUpgradePercent
	}
	if !s.random.drawChance(percent) {
		return
	}
	phase := s.parameters.faultPhase
	for _, m := range s.machines {
		s.scheduleEvent(s.random.drawDuration(0, phase/2), func() { m.installBinary(true) })
	}
	if s.random.drawChance(50) {
		s.scheduleEvent(s.random.drawDuration(phase/4, phase*3/4), func() {
			if m := s.drawMachine(); m.hasNextBinary && !s.upgrade.isActive {
				s.counts[CounterRollback]++
				m.installBinary(false)
			}
		})
	}
	s.repeatAtRandom(phase/20, s.requestFinalization)
}

func (m *machine) installBinary(isNext bool) {
	if m.hasNextBinary != isNext {
		m.simulation.tracef("%v: gets another binary; next release: %t", m, isNext)
		if m.hasNextBinary = isNext; m.process != nil {
			m.restartAfter(m.simulation.random.drawDuration(0, time.Second))
		}
	}
}

// requestFinalization often crashes a node while the command commits.
func (s *simulation) requestFinalization() {
	leader := s.findSystemLeader()
	if leader == nil || s.upgrade.isActive {
		return
	}
	s.upgrade.requestedAt = cmp.Or(s.upgrade.requestedAt, s.now)
	leader.node.Member.FinalizeUpgrade(s.getNextVersion(), func(active clusterversion.Version, err error) {
		s.tracef("%v: finalization returns version %d, error %v", leader.machine, active, err)
		oracle.Require(err != nil || active == s.getNextVersion(), "a finalization of version %d succeeded with version %d", s.getNextVersion(), active)
	})
	if s.random.drawChance(15) {
		s.scheduleEvent(s.random.drawDuration(0, 2*s.parameters.regionLatency), func() { s.injectRandomFault(s.drawFaultTarget()) })
	}
}

// newVersionTracker stores the active version on d.
func (m *machine) newVersionTracker(d *disk) *clusterversion.Tracker {
	s := m.simulation
	versions := clusterversion.Range{Min: cmp.Or(d.version, s.getFirstVersion()), Max: s.getFirstVersion()}
	if m.hasNextBinary = m.hasNextBinary || s.upgrade.isActive; m.hasNextBinary {
		versions.Max, m.hasRunNextBinary = s.getNextVersion(), true
	}
	return clusterversion.NewTracker(versions, func(version clusterversion.Version) error {
		if d.version = version; !s.upgrade.isActive {
			s.upgrade.generation = d.generation
			s.recordActivation()
		}
		return nil
	})
}

// recordActivation also does what the operator must: it upgrades again a node whose rollback has overlapped the finalization.
func (s *simulation) recordActivation() {
	oracle.Require(s.upgrade.requestedAt != 0, "version %d is active without a finalization", s.getNextVersion())
	s.upgrade.isActive = true
	s.counts[CounterFinalization]++
	for _, m := range s.machines {
		isMember := m.disk.nodeID != 0 && !m.disk.isCopy && !m.isDecommissioning && m.joinedAt < s.upgrade.requestedAt
		oracle.Require(m.hasRunNextBinary || !isMember, "version %d is active, and %v has never supported it", s.getNextVersion(), m)
		if m.process == nil && isMember {
			s.counts[CounterMissedFinalization]++
		}
		s.scheduleEvent(0, func() {
			m.installBinary(true)
			// The random faults alone leave a node down in only one finalization of six.
			if isMember && m.process != nil && m.disk.version != s.getNextVersion() && s.random.drawChance(25) {
				s.counts[CounterMissedFinalization]++
				m.restartAfter(s.random.drawDuration(0, time.Second))
			}
		})
	}
}

// checkUpgrade returns an error while only some nodes store a finalized version.
func (s *simulation) checkUpgrade() error {
	hasStored := func(p *process) bool { return p.machine.disk.version == s.getNextVersion() }
	isStoredAnywhere := slices.ContainsFunc(s.listProcesses(), hasStored)
	for _, p := range s.listProcesses() {
		if !hasStored(p) && (isStoredAnywhere || s.upgrade.isActive && p.generation == s.upgrade.generation) {
			return fmt.Errorf("%v has not stored version %d", p.machine, s.getNextVersion())
		}
	}
	return nil
}
