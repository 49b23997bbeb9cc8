package router

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// Nodes that are all restored from disk snapshots with their seals cannot tell that from a power loss. Cursors and clients have seen the later time.

func newRollbackError(advice string) *Error {
	return meta.NewError(meta.CodeHistoryCollected, "the cluster has restarted on old or empty disks, and has lost its later writes; %s", advice)
}

// advanceTimeMark fails if the cluster has been rolled back since mark, which belongs to a cursor. Otherwise a gateway renews mark.
// It follows each read, because the node may learn the cluster time only while the read waits.
func (c *Client) advanceTimeMark(mark *hlc.TimeMark) *Error {
	reading := c.getReading(c.time.ReadMonotonic())
	if reading.IsRolledBackFrom(*mark) || mark.Expiration != 0 && (c.getRestarts().IsRolledBackFrom(*mark) || c.hasNodePassedFloorOf(*mark)) {
		return newRollbackError("start the scan again, or the watch with a snapshot")
	}
	if present := reading.GetTimeMark(); present.Expiration > mark.Expiration &&
		c.gateway != nil && c.gateway.Versions != nil && c.gateway.Versions.IsActive(clusterversion.CursorTimeMarks) {
		present.IsRecorded = c.gateway.GetRestarts != nil && c.gateway.GetRestarts().CoversMark(present)
		*mark = present
	}
	return nil
}

// hasNodePassedFloorOf exposes a rollback whose restart is below the floor of mark. Only a gateway knows the cluster generation of its samples.
func (c *Client) hasNodePassedFloorOf(mark hlc.TimeMark) bool {
	if c.gateway == nil {
		return false
	}
	reading := c.gateway.Clock.GetReading(c.time.ReadMonotonic())
	if !reading.HasSample() || reading.MinStalenessTimestamp == mark.MinStalenessTimestamp {
		return false
	}
	return reading.GetTimeMark().HasPassedFloorOf(mark) ||
		slices.ContainsFunc(c.getRestarts().ListEarlierMarks(nil), func(earlier hlc.TimeMark) bool { return earlier.HasPassedFloorOf(mark) })
}

// getRestarts returns the newest list that the client has.
func (c *Client) getRestarts() hlc.Restarts {
	if c.gateway != nil && c.gateway.GetRestarts != nil {
		reading := c.gateway.Clock.GetReading(c.time.ReadMonotonic())
		return c.gateway.GetRestarts().AppendReading(reading)
	}
	c.rollback.mutex.Lock()
	defer c.rollback.mutex.Unlock()
	if c.rollback.restarts == nil {
		c.rollback.restarts = apiconvert.DecodeRestarts(c.GetTopology().GetRestarts())
	}
	return c.rollback.restarts
}

// appendTimeMark omits a zero mark, which gives the encoding that earlier releases accept.
func appendTimeMark(buffer []byte, mark hlc.TimeMark) []byte {
	if mark == (hlc.TimeMark{}) {
		return buffer
	}
	return wire.AppendBool(wire.AppendInt(wire.AppendInt(buffer, mark.MinStalenessTimestamp), mark.Expiration), mark.IsRecorded)
}

func decodeTimeMark(decoder *wire.Decoder) hlc.TimeMark {
	if !decoder.HasMore() {
		return hlc.TimeMark{}
	}
	mark := hlc.TimeMark{MinStalenessTimestamp: wire.ReadInt[Timestamp](decoder), Expiration: wire.ReadInt[Timestamp](decoder)}
	mark.IsRecorded = decoder.HasMore() && decoder.ReadBool()
	return mark
}

// rollbackDetector holds the latest mark that a client has seen in a pong.
type rollbackDetector struct {
	mutex sync.Mutex
	mark  hlc.TimeMark
	// earlierMarks belong to the restarts before that of mark. They expose a rollback whose restart is below the floor of mark.
	earlierMarks []hlc.TimeMark
	// generation is the client's highest at the time of mark.
	generation uint32
	// restarts is from the first topology, or from the last confirmRollback.
	restarts hlc.Restarts
	// isConfirming is true while confirmRollback runs.
	isConfirming bool
}

// detectRollback takes the reading of a pong. A gateway needs no check, because the disk of its node exposes the rollback.
func (c *Client) detectRollback(reading hlc.Reading, isRecorded bool) {
	if c.gateway != nil {
		return
	}
	d := &c.rollback
	d.mutex.Lock()
	defer d.mutex.Unlock()
	mark := reading.GetTimeMark()
	switch mark.IsRecorded = isRecorded; {
	case d.isConfirming:
	case reading.IsRolledBackFrom(d.mark), slices.ContainsFunc(d.earlierMarks, reading.IsRolledBackFrom),
		d.mark.Expiration != 0 && mark.Expiration > d.mark.Expiration && mark.MinStalenessTimestamp != d.mark.MinStalenessTimestamp:
		// A restart that the client has missed can be a rollback too.
		d.isConfirming = true
		go c.confirmRollback(reading, mark)
	case mark.Expiration > d.mark.Expiration:
		topology, isFirstMark := c.GetTopology(), d.mark.Expiration == 0
		d.mark, d.generation = mark, max(d.generation, topology.GetGeneration())
		if floor := Timestamp(topology.GetAgeFloor()); floor == mark.MinStalenessTimestamp {
			d.earlierMarks = listEarlierMarks(topology)
		} else if isFirstMark && floor < mark.MinStalenessTimestamp {
			// The time has started or restarted between the topology and the first pong.
			d.isConfirming = true
			go c.confirmRollback(reading, mark)
		}
	}
}

func listEarlierMarks(topology *tidemarkv1.Topology) []hlc.TimeMark {
	return apiconvert.DecodeRestarts(topology.GetRestarts()).ListEarlierMarks(apiconvert.DecodeRestarts(topology.GetUnrecordedRestarts()))
}

// confirmRollback stops the client after a rollback, unless a recovery has reported the loss.
// After an error, or an answer from before the restart of reading, the next pong repeats it.
func (c *Client) confirmRollback(reading hlc.Reading, mark hlc.TimeMark) {
	topology, err := c.FetchTopology(c.lifetime)
	d := &c.rollback
	d.mutex.Lock()
	defer d.mutex.Unlock()
	restarts, isSameGeneration := apiconvert.DecodeRestarts(topology.GetRestarts()), topology.GetGeneration() == d.generation
	unrecorded := apiconvert.DecodeRestarts(topology.GetUnrecordedRestarts())
	hasDiverged := slices.ContainsFunc(d.earlierMarks, restarts.HasRestartBelow)
	switch d.isConfirming = false; {
	case err != nil:
	case isSameGeneration && (hasDiverged || reading.IsRolledBackFrom(d.mark) || restarts.IsRolledBackFrom(d.mark) || unrecorded.HasRestartBelow(d.mark)),
		topology.GetGeneration() < d.generation && isNodeLive(topology, reading) && (hasDiverged || hasRestartedAfter(reading, d.mark)):
		c.endLifetime(newRollbackError("this client may have used them, and has stopped; dial again to accept the loss"))
	case topology.GetGeneration() > d.generation,
		isSameGeneration && mark.Expiration >= d.mark.Expiration && hlc.Timestamp(topology.GetAgeFloor()) >= reading.MinStalenessTimestamp:
		d.mark, d.earlierMarks, d.generation, d.restarts = mark, listEarlierMarks(topology), topology.GetGeneration(), restarts
	}
}

// hasRestartedAfter reports whether reading has a step and a heartbeat after mark. That is false for a node that has only missed a recovery.
func hasRestartedAfter(reading hlc.Reading, mark hlc.TimeMark) bool {
	return reading.Expiration > mark.Expiration && Timestamp(reading.StepID) > mark.MinStalenessTimestamp
}

// isNodeLive reports whether the node of topology has the floor of reading, and a time before its expiration.
func isNodeLive(topology *tidemarkv1.Topology, reading hlc.Reading) bool {
	ageClock := Timestamp(topology.GetAgeClock())
	return Timestamp(topology.GetAgeFloor()) == reading.MinStalenessTimestamp && 0 < ageClock && ageClock < reading.Expiration
}

// getStopError returns the error of the calls of a client whose lifetime has ended.
func (c *Client) getStopError() *Error {
	cause, _ := errors.AsType[*Error](context.Cause(c.lifetime))
	return cause
}
