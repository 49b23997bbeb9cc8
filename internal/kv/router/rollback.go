package router

import (
	"context"
	"slices"
	"sync"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/router/directory"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// Cursors and clients expose a rollback of all nodes to old disks. hlc.History.HasLost decides.

func newRollbackError(advice string) *Error {
	return meta.NewError(meta.CodeHistoryCollected, "the cluster has restarted on old or empty disks, and has lost its later writes; %s", advice)
}

// advanceHistoryMark fails if the cluster has lost mark, which belongs to a cursor of generation. Otherwise a gateway renews mark.
// It follows each read, because the node may learn the cluster time only while the read waits.
func (c *Client) advanceHistoryMark(mark *hlc.HistoryMark, generation meta.ClusterGeneration) *Error {
	reading := c.getReading(c.time.ReadMonotonic())
	present := reading.GetHistoryMark()
	if mark.Expiration != 0 && (present.ID != mark.ID || reading.IsRestored) {
		// The reading can be newer than the lineage. Its expiration can belong to another generation.
		seen, newest := mark.ToHistory(uint32(generation)), hlc.HistoryMark{ID: present.ID}.ToHistory(uint32(generation))
		if c.getHistory().HasLost(seen) || reading.HasSample() && newest.HasLost(seen) {
			return newRollbackError("start the scan again, or the watch with a snapshot")
		}
	}
	if present.Expiration > mark.Expiration &&
		c.gateway != nil && c.gateway.Versions != nil && c.gateway.Versions.IsActive(clusterversion.CursorTimeMarks) {
		present.IsRecorded = c.gateway.GetRestarts != nil && c.gateway.GetRestarts().CoversID(present.ID)
		*mark = present
	}
	return nil
}

// getHistory returns that of a gateway's node, or the latest that a client has seen.
func (c *Client) getHistory() hlc.History {
	if c.gateway != nil && c.gateway.GetRestarts != nil {
		reading := c.gateway.Clock.GetReading(c.time.ReadMonotonic())
		if !reading.HasSample() {
			reading = hlc.Reading{}
		}
		return hlc.NewHistory(c.GetTopology().GetGeneration(), nil, c.gateway.GetRestarts().AppendReading(reading), reading.Expiration)
	}
	c.rollback.mutex.Lock()
	defer c.rollback.mutex.Unlock()
	return *c.getSeenHistoryLocked()
}

// appendHistoryMark omits a zero mark, which gives the encoding that earlier releases accept.
func appendHistoryMark(buffer []byte, mark hlc.HistoryMark) []byte {
	if mark == (hlc.HistoryMark{}) {
		return buffer
	}
	return wire.AppendBool(wire.AppendInt(wire.AppendInt(buffer, mark.ID), mark.Expiration), mark.IsRecorded)
}

func decodeHistoryMark(decoder *wire.Decoder) hlc.HistoryMark {
	if !decoder.HasMore() {
		return hlc.HistoryMark{}
	}
	mark := hlc.HistoryMark{ID: wire.ReadInt[hlc.HistoryID](decoder), Expiration: wire.ReadInt[Timestamp](decoder)}
	mark.IsRecorded = decoder.HasMore() && decoder.ReadBool()
	return mark
}

// rollbackDetector holds the latest history that a client has seen.
type rollbackDetector struct {
	mutex sync.Mutex
	seen  hlc.History
	// isChecking is true while checkHistory runs.
	isChecking bool
}

func (c *Client) getSeenHistoryLocked() *hlc.History {
	if len(c.rollback.seen.Lineage) == 0 {
		c.rollback.seen = apiconvert.GetTopologyHistory(c.GetTopology())
	}
	return &c.rollback.seen
}

// detectRollback takes the reading of a pong. A gateway needs no check, because the disk of its node exposes the rollback.
func (c *Client) detectRollback(reading hlc.Reading, isRecorded bool) {
	if c.gateway != nil || !reading.IsSynchronized() {
		return
	}
	c.rollback.mutex.Lock()
	defer c.rollback.mutex.Unlock()
	seen, mark := c.getSeenHistoryLocked(), reading.GetHistoryMark()
	mark.IsRecorded = isRecorded
	if slices.Contains(seen.Lineage, mark.ID) {
		seen.RecordMark(mark)
	} else if !c.rollback.isChecking {
		c.rollback.isChecking = true
		go c.checkHistory(*seen, mark)
	}
}

// checkHistory fetches the lineage of mark, and stops the client if that has lost seen. After an error, the next pong repeats it.
func (c *Client) checkHistory(seen hlc.History, mark hlc.HistoryMark) {
	ctx, cancel := c.applyTimeout(c.lifetime)
	defer cancel()
	present, err := directory.CallAnyNode(ctx, c.directory,
		func(ctx context.Context, service tidemarkv1.DirectoryClient) (hlc.History, error) {
			response, err := directory.RequestTopology(ctx, service)
			history := apiconvert.GetTopologyHistory(response.GetTopology())
			if err == nil && !slices.Contains(history.Lineage, mark.ID) {
				err = directory.ErrAskNextMember
			}
			return history, err
		})
	c.rollback.mutex.Lock()
	defer c.rollback.mutex.Unlock()
	present.RecordMark(mark)
	switch c.rollback.isChecking = false; {
	case err != nil:
	case present.HasLost(seen):
		c.endLifetime(newRollbackError("this client may have used them, and has stopped; dial again to accept the loss"))
	case present.Generation > seen.Generation || present.Generation == seen.Generation && present.Expiration > seen.Expiration:
		c.rollback.seen = present
	}
}

// getStopError returns the error of the calls of a client whose lifetime has ended.
func (c *Client) getStopError() *Error { return c.nodes.GetStopError() }
