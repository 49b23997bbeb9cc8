package sim

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/server/node"
)

// parameters is the configuration of one run.
type parameters struct {
	machineCount, regionCount   int
	keyCount, initialRangeCount int
	node                        node.Config
	// zoneCount is the number of zones per region, or zero. readOnlyMachineCount machines join after the first machineCount.
	zoneCount, readOnlyMachineCount int
	// togglesReadOnly lets operations turn their region into an ordinary one, and back.
	togglesReadOnly bool
	// hasStandbys begins each fault phase with two replicas per region, and togglesStandbys changes that setting during it.
	hasStandbys, togglesStandbys bool
	// hasRegionOutages adds the outages of whole regions to each fault phase, and hasLongOutage that of one machine.
	hasRegionOutages, hasLongOutage bool

	// Ordinary latencies. regionLatency is one way.
	regionLatency, syncLatency, threadLatency time.Duration
	// clockSkew bounds the offset of a correct clock.
	clockSkew time.Duration
	// rebootPercent is the share of restarts that lose the saved clock.
	rebootPercent int

	// The remaining fields apply while faults are injected, which happens roundCount times for faultPhase.
	roundCount               int
	faultPhase               time.Duration
	hasFailuresDuringReboots bool
	noise                    networkNoise
	backgroundLatency        time.Duration
	maxFaultDuration         time.Duration
	// Mean intervals between events of each kind.
	faultInterval, operationInterval, writeInterval, readInterval time.Duration
	// sharingPercent is the share of the transactions that ask for shared locks. The others are from clients of earlier releases.
	sharingPercent int
	// hasHotKeys makes most transactions blind, and lets them have additions. Every second key is then a counter.
	hasHotKeys bool
	// transactionInterval is zero in a run without transactions and increments.
	transactionInterval      time.Duration
	hasExpiryAndRangeDeletes bool
	// startsOnPreviousRelease is for scenarios. A random run draws it in drawProtocol.
	startsOnPreviousRelease bool
	// realTimeCallInterval is zero in a run without read-only transactions and watches from now.
	realTimeCallInterval time.Duration
	// mergeInterval is zero in a run in which only the planner merges ranges.
	mergeInterval time.Duration
	// changeFaultPercent is the share of lease and descriptor changes that a fault follows at once.
	changeFaultPercent int
	// storageCrashPercent is the share of the engine's changes that a crash follows.
	storageCrashPercent int
	// syncWindowPercent is the share of Raft transitions that open a sync window; see raftObserver.
	syncWindowPercent int
	// missedSplitCount, unless zero, begins each fault phase with injectMissedSplits.
	missedSplitCount int
}

// newParameters returns a three-region cluster with one range and the production settings.
func newParameters(machineCount int) parameters {
	config := node.NewConfig(0)
	config.System.Versions = nil       // Each process has its own.
	config.Store.BufferBytes = 1 << 20 // A buffer's hash table is allocated whole.
	return parameters{
		machineCount: machineCount, regionCount: 3, keyCount: 8, initialRangeCount: 1, node: config,
		regionLatency: 30 * time.Millisecond, syncLatency: time.Millisecond, threadLatency: 100 * time.Microsecond,
		maxFaultDuration: 8 * time.Second, rebootPercent: 100,
	}
}

// drawParameters shrinks every size limit, so that what is rare in production happens all the time.
func drawParameters(r random) parameters {
	const ms, maxShortFaultPhase = time.Millisecond, 18 * time.Second
	p := newParameters(drawElement(r, 1, 2, 3, 3, 3, 3, 3, 3, 3, 3, 4, 4, 4, 4, 4, 4, 5, 5, 5, 6, 7))
	p.regionCount = drawElement(r, 1, 2, 3, 3, 3)
	p.keyCount = drawElement(r, 2, 4, 8, 16)
	p.initialRangeCount = min(drawElement(r, 1, 1, 2, 4), p.keyCount)
	p.regionLatency = drawElement(r, ms, 10*ms, 33*ms, 73*ms)
	p.syncLatency = drawElement(r, ms/4, 2*ms, 20*ms)
	p.threadLatency = drawElement(r, ms/20, ms, 5*ms)
	p.clockSkew = drawElement(r, 0, 100*ms, 200*ms)
	p.rebootPercent = drawElement(r, 0, 50, 100)

	p.roundCount, p.faultPhase = 1, r.drawDuration(4*time.Second, maxShortFaultPhase)
	if r.drawChance(2) {
		p.faultPhase *= 8
	} else if r.drawChance(3) {
		p.roundCount = 4
	}
	p.changeFaultPercent = drawElement(r, 0, 10, 30)
	p.storageCrashPercent = drawElement(r, 0, 0, 2, 10)
	p.syncWindowPercent = drawElement(r, 0, 0, 5, 25)
	if r.drawChance(60) {
		p.noise = networkNoise{drawElement(r, 0, 1, 5, 15), drawElement(r, 0, 2, 10), drawElement(r, 0, 2, 20)}
	}
	p.backgroundLatency = drawElement(r, 10*ms, time.Second, 4*time.Second)
	p.maxFaultDuration = drawElement(r, 2*time.Second, 6*time.Second, 6*time.Second, 15*time.Second)
	p.faultInterval = drawElement(r, 500*ms, 1500*ms, 4000*ms)
	p.operationInterval = drawElement(r, 150*ms, 600*ms, 2500*ms)
	p.writeInterval = drawElement(r, 30*ms, 100*ms, 100*ms, 500*ms)
	p.readInterval = drawElement(r, 30*ms, 100*ms)

	storeConfig, systemConfig := &p.node.Store, &p.node.System
	storeConfig.CloseInterval = drawElement(r, 100*ms, 200*ms, 200*ms, 200*ms)
	if p.clockSkew > 0 {
		// Requests then close timestamps up to the clock bound, which exercises the rules on leases.
		storeConfig.MaxRequestedLead = 2 * time.Hour
	}
	storeConfig.Retention = drawElement(r, 200*ms, time.Second, 5*time.Second, 10*time.Minute)
	storeConfig.RequestRetention = drawElement(r, 200*ms, 2*time.Second, storeConfig.RequestRetention)
	storeConfig.ExpiryPageBytes = drawElement[int64](r, 100, 1<<20)
	storeConfig.SplitBytes = drawElement[int64](r, 300, 1500, 1<<20, 1<<20)
	storeConfig.CheckpointBytes = drawElement[int64](r, 200, 2000, 1<<20)
	storeConfig.BufferBytes = drawElement[int64](r, 4<<10, 64<<10)
	storeConfig.MaxSortedRunCount = drawElement(r, 4, 8, 32)
	storeConfig.MergeStepBytes = drawElement[int64](r, 2000, 1<<20)
	storeConfig.RetainedLogBytes = drawElement[int64](r, 0, 0, 10, 500, 500, 1<<20)
	storeConfig.PendingBytes = drawElement[int64](r, 20<<10, 1<<20)
	if storeConfig.PendingBytes < 1<<20 {
		storeConfig.MaxWritesPerPass, storeConfig.BacklogStepSize, storeConfig.CensusStepSize = 1, 1, 4
		storeConfig.MaxLockTimePerPass = 0
	}
	storeConfig.MinWindowBytes = storeConfig.PendingBytes / 16
	storeConfig.CacheBytes = drawElement[int64](r, 4<<10, 16<<10, 64<<10)
	storeConfig.SnapshotChunkBytes = drawElement(r, 200, 2000, 1<<20)
	storeConfig.IncomingSnapshotBytes = drawElement[int64](r, 800, 8000, 1<<20)
	if p.faultPhase > maxShortFaultPhase {
		// Four chunks take a round trip, and a long run's snapshot must still arrive within progressTimeout.
		storeConfig.SnapshotChunkBytes *= 10
	}
	if p.machineCount >= 3 && r.drawChance(1) {
		p.keyCount, p.initialRangeCount, p.missedSplitCount = missedSplitsKeyCount, 1, drawElement(r, 8, 40, missedSplitsKeyCount)
		// The run of splits needs its keys, and makes the phase long.
		p.operationInterval, p.faultInterval, p.writeInterval, p.readInterval = 10*time.Second, 4*time.Second, 500*ms, 500*ms
		storeConfig.SplitBytes, storeConfig.SnapshotChunkBytes, storeConfig.RetainedLogBytes = 1<<20, 1<<20, 0
		storeConfig.IncomingSnapshotBytes = 1 << 20
	}
	systemConfig.MinRetention = min(systemConfig.MinRetention, storeConfig.Retention)
	systemConfig.ClockStepDelay = drawElement(r, 0, time.Second, 10*time.Second)
	systemConfig.DeadNodeTimeout = drawElement(r, 3*time.Second, 10*time.Second, 5*time.Minute)
	systemConfig.CheckpointBytes = drawElement(r, 300, 3000, 1<<20)
	systemConfig.RetainedEntryCount = drawElement(r, 1, 10, 1000)
	systemConfig.ChunkBytes = drawElement(r, 200, 1<<20)
	if p.missedSplitCount == 0 {
		p.transactionInterval = drawElement(r, 0, 0, 60*ms, 200*ms, 700*ms)
		p.hasExpiryAndRangeDeletes = r.drawChance(60)
		p.mergeInterval = drawElement(r, 0, 200*ms, 1000*ms)
		storeConfig.MergeDelay = drawElement(r, 600*ms, 6*time.Second, time.Hour)
	}
	return p
}
