package store

import (
	"maps"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// exclusions spares a restarted replica the wait for a node that has been down since before the restart.
//
// The store exchanges no Raft message with an excluded node until the system group shows it live again. So if the disk
// records an exclusion, and the system group shows that the node has not been live since, then that node has witnessed
// nothing that the disk lacks, however old the disk is.
type exclusions struct {
	*environment

	// current is in force, recovered was in the log at the start, and logged is in the log now.
	current, recovered, logged absences
}

// absences maps nodes to the epoch that they had not started.
type absences map[meta.NodeID]meta.Epoch

func (a absences) appendTo(buffer []byte) []byte {
	buffer = wire.AppendInt(buffer, len(a))
	for _, nodeID := range slices.Sorted(maps.Keys(a)) {
		buffer = wire.AppendInt(wire.AppendInt(buffer, nodeID), a[nodeID])
	}
	return buffer
}

func decodeAbsences(decoder *wire.Decoder) absences {
	a := absences{}
	for range decoder.ReadCount() {
		nodeID := wire.ReadInt[meta.NodeID](decoder)
		a[nodeID] = wire.ReadInt[meta.Epoch](decoder)
	}
	return a
}

func (ex *exclusions) isExcluded(nodeID meta.NodeID) bool { return ex.current[nodeID] != 0 }

// wasExcluded reports whether the node has been excluded since before the disk was last written.
func (ex *exclusions) wasExcluded(nodeID meta.NodeID) bool {
	return ex.isExcluded(nodeID) && ex.recovered[nodeID] == ex.current[nodeID]
}

// excludeAbsentNodes runs at the first epoch. It keeps to every exclusion that another copy of the disk may record.
func (ex *exclusions) excludeAbsentNodes() {
	ex.current = absences{}
	for record, isKnown := ex.deps.Cluster.GetNode(1); isKnown; record, isKnown = ex.deps.Cluster.GetNode(record.ID + 1) {
		ex.excludeIfAbsent(record)
	}
}

func (ex *exclusions) excludeIfAbsent(record meta.NodeRecord) {
	if !record.IsLive && record.CanBeWitness() && record.ID != ex.config.NodeID {
		ex.current[record.ID] = record.Epoch
	}
}

// readmitNode ends the node's exclusion if its record has moved on.
func (ex *exclusions) readmitNode(nodeID meta.NodeID) {
	if record, _ := ex.deps.Cluster.GetNode(nodeID); record.IsLive || record.Epoch != ex.current[nodeID] || !record.CanBeWitness() {
		delete(ex.current, nodeID)
	}
}
