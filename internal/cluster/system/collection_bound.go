package system

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// collectionBound is the replicated limit of all nodes' collection thresholds. Heartbeats request a raise, and their answers
// carry the committed value. So the state covers a node that is down, whatever its retention and the clocks were.
type collectionBound struct {
	// permittedThreshold is the highest threshold that a node may set. It never decreases, and no raise passes the lowest hold.
	permittedThreshold hlc.Timestamp
	// maxThreshold is the highest threshold that a node can have. It is below permittedThreshold after all nodes have confirmed a
	// lower hold, and above it if a node has reported a threshold that this log has not permitted, as after an upgrade or a restore.
	maxThreshold hlc.Timestamp
	// isEnforced is false until the first raiseCollectionBoundCommand. A log from before version 5 has heartbeats without one.
	isEnforced bool
}

// nodeCollectionBound is the collectionBound at a node's last heartbeat.
type nodeCollectionBound struct {
	maxThreshold hlc.Timestamp
	// isKnown is false if the node has sent no heartbeat since collectionBound.isEnforced.
	isKnown bool
}

// appendCollectionBounds follows the nodes in the core.
func (s *state) appendCollectionBounds(buffer []byte) []byte {
	buffer = wire.AppendInt(wire.AppendInt(buffer, s.collection.permittedThreshold), s.collection.maxThreshold)
	buffer = wire.AppendBool(buffer, s.collection.isEnforced)
	for _, node := range s.nodes {
		buffer = wire.AppendBool(wire.AppendInt(buffer, node.collection.maxThreshold), node.collection.isKnown)
	}
	return buffer
}

func (s *state) decodeCollectionBounds(decoder *wire.Decoder) {
	s.collection = collectionBound{wire.ReadInt[hlc.Timestamp](decoder), wire.ReadInt[hlc.Timestamp](decoder), decoder.ReadBool()}
	for _, node := range s.nodes {
		node.collection = nodeCollectionBound{wire.ReadInt[hlc.Timestamp](decoder), decoder.ReadBool()}
	}
}

func (b collectionBound) createNodeBound() nodeCollectionBound {
	return nodeCollectionBound{maxThreshold: max(b.permittedThreshold, b.maxThreshold), isKnown: b.isEnforced}
}

// resetMaxThreshold leaves only the group's bound until the node's next heartbeat, because a restored log can lack its last one.
// An unknown bound stays, so that members agree whichever prefix of a log from before version 5 they have applied.
func (b *nodeCollectionBound) resetMaxThreshold() {
	if b.isKnown {
		b.maxThreshold = hlc.MaxTimestamp
	}
}

// updateMaxThreshold runs after each change of the bound or of a hold.
func (s *state) updateMaxThreshold() {
	s.collection.maxThreshold = max(s.collection.maxThreshold, min(s.collection.permittedThreshold, s.getHistoryHold()))
}

// raiseCollectionBoundCommand has the highest values in the reports of the heartbeats that follow it in the log.
type raiseCollectionBoundCommand struct{ report meta.CollectionReport }

func (c raiseCollectionBoundCommand) applyTo(s *state) error {
	bound := &s.collection
	bound.isEnforced = true
	bound.permittedThreshold = max(bound.permittedThreshold, min(c.report.RequestedThreshold, s.getHistoryHold()))
	bound.maxThreshold = max(bound.maxThreshold, c.report.HighestThreshold)
	s.updateMaxThreshold()
	return nil
}

func (c raiseCollectionBoundCommand) appendTo(buffer []byte) []byte {
	return appendCollectionReport(c.report, wire.AppendInt(buffer, kindRaiseCollectionBound))
}

// lowerMaxThresholdCommand says that no threshold exceeds both threshold and the lowest hold of viewVersion, which all nodes observe.
type lowerMaxThresholdCommand struct {
	threshold   hlc.Timestamp
	viewVersion ViewVersion
}

func (c lowerMaxThresholdCommand) applyTo(s *state) error {
	if c.viewVersion == s.viewVersion {
		s.collection.maxThreshold = min(s.collection.maxThreshold, c.threshold)
		s.updateMaxThreshold()
	}
	return nil
}

func (c lowerMaxThresholdCommand) appendTo(buffer []byte) []byte {
	return wire.AppendInt(wire.AppendInt(wire.AppendInt(buffer, kindLowerMaxThreshold), c.threshold), c.viewVersion)
}

// addCollectionReport takes the report of a heartbeat that waits for enqueueHeartbeats.
func (l *leader) addCollectionReport(report meta.CollectionReport) {
	l.pendingCollection.HighestThreshold = max(l.pendingCollection.HighestThreshold, report.HighestThreshold)
	l.pendingCollection.RequestedThreshold = max(l.pendingCollection.RequestedThreshold, report.RequestedThreshold)
	l.hasPendingCollection = true
}

// enqueueCollectionBound proposes one command for all waiting heartbeats, which shares their entry.
func (l *leader) enqueueCollectionBound() {
	if !l.hasPendingCollection {
		return
	}
	report := l.pendingCollection
	l.pendingCollection, l.hasPendingCollection = meta.CollectionReport{}, false
	l.proposals.enqueueCommand(raiseCollectionBoundCommand{report}, func(err error) {
		if err != nil {
			l.addCollectionReport(report)
		}
	})
}

// GetPermittedThreshold implements store.Cluster.
func (a *Agent) GetPermittedThreshold() hlc.Timestamp { return a.permittedThreshold }

func appendCollectionReport(report meta.CollectionReport, buffer []byte) []byte {
	return wire.AppendInt(wire.AppendInt(buffer, report.HighestThreshold), report.RequestedThreshold)
}

func decodeCollectionReport(decoder *wire.Decoder) meta.CollectionReport {
	return meta.CollectionReport{HighestThreshold: wire.ReadInt[hlc.Timestamp](decoder), RequestedThreshold: wire.ReadInt[hlc.Timestamp](decoder)}
}
