package store

import (
	"fmt"
	"math/rand/v2"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/processors"
)

// environment is what all parts of a store share: the settings, the connections to the outside, and the state of the
// thread. It refers to no part and no replica.
type environment struct {
	// Any goroutine may use config and deps, except for the fields that Store.LimitMemory replaces.
	config Config
	deps   Dependencies

	clock  *hlc.Clock
	random *rand.Rand
	faults Faults
	// err is the first fatal error. After it, nothing leaves the node.
	err error
	// now is the monotonic clock at the last entry into the store.
	now    hlc.Instant
	counts Status
	// highestThreshold is that of meta.CollectionReport.
	highestThreshold hlc.Timestamp
}

func newEnvironment(config Config, deps Dependencies) environment {
	return environment{
		config: config,
		deps:   deps,
		clock:  hlc.NewClock(deps.Time, config.MaxClockOffset),
		random: rand.New(rand.NewPCG(config.RandomSeed, uint64(config.NodeID))), //nolint:gosec // Election jitter must be replayable.
	}
}

// cacheLinePadding separates what one thread writes from what others read.
type cacheLinePadding [128]byte

func (env *environment) newNotLeaseholderError(r *localReplica) *meta.Error {
	requestErr := meta.NewError(meta.CodeNotLeaseholder, "node %d is not serving range %d", env.config.NodeID, r.getRangeID())
	requestErr.Ranges = []meta.RangeInfo{r.state.GetInfo()}
	return requestErr
}

// newBeyondBoundError returns the final CodeTimestampRefused only if no lag of this node's clock can explain the lead of timestamp.
// After a suspension or a missed step of the cluster time, a valid timestamp is beyond the bound until the next sample.
func (env *environment) newBeyondBoundError(name string, timestamp hlc.Timestamp) *meta.Error {
	now := env.deps.Time.ReadMonotonic()
	env.deps.Time.DetectSuspension(now)
	// The uncertainty is read first: a sample between the two readings lowers it, and must then have advanced the time.
	maxLag := env.deps.Time.MeasureUncertainty(now).MaxLag
	reading := env.deps.Time.GetReading(now)
	lead := timestamp.Sub(reading.Time)
	if !reading.CanMeasure(0) || lead <= env.config.MaxClockOffset+maxLag {
		return meta.NewError(meta.CodeUnavailable, "%s %d is %v ahead of the clock of node %d, which may lag", name, timestamp, lead, env.config.NodeID)
	}
	return meta.NewError(meta.CodeTimestampRefused, "%s %d is %v ahead of the leaseholder's clock; the clock bound is %v",
		name, timestamp, lead, env.config.MaxClockOffset)
}

func (env *environment) hasEpochEnded(nodeID meta.NodeID, epoch meta.Epoch) bool {
	record, _ := env.deps.Cluster.GetNode(nodeID)
	return record.Epoch > epoch
}

// runInBackground runs work on another thread, and then finish on the store's. An error of work is fatal.
func (env *environment) runInBackground(action string, work func() error, finish func()) {
	env.deps.Executor.Go(func() {
		err := processors.RunLongTask(work)
		env.postTask(func() {
			if err != nil {
				env.recordFatalError(fmt.Errorf("%s: %w", action, err))
			} else if env.err == nil {
				finish()
			}
		})
	})
}

func (env *environment) getRegion(nodeID meta.NodeID) meta.Region {
	record, _ := env.deps.Cluster.GetNode(nodeID)
	return record.Region
}

func (env *environment) getZoneID(nodeID meta.NodeID) meta.ZoneID {
	record, _ := env.deps.Cluster.GetNode(nodeID)
	return record.GetZoneID()
}

func (env *environment) readClock() { env.now = env.deps.Time.ReadMonotonic() }

// postTask runs task on the store's thread. It is safe for concurrent use.
func (env *environment) postTask(task func()) {
	env.deps.Executor.Post(func() {
		env.readClock()
		task()
	})
}

// recordFatalError records err, if it is the first fatal error.
func (env *environment) recordFatalError(err error) {
	if env.err == nil {
		env.err = err
	}
}
