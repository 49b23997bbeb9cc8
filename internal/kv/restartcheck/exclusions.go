package restartcheck

import (
	"maps"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// Exclusions spares a restarted replica the wait for a node that has been down since before the restart.
//
// The store exchanges no Raft message with an excluded node until the system group shows it live again. So if the disk
// records an exclusion, and the system group shows that the node has not been live since, then that node has verified
// nothing that the disk lacks, however old the disk is.
type Exclusions struct {
	// current is in force, recovered was in the log at the start, and logged is in the log now.
	current, recovered, logged Absences
	// uncovered has the exceptions to logged, whose estimated size is uncoveredBytes.
	uncovered      []UncoveredSpan
	uncoveredBytes int
	// minEpochs has the epoch of each node's last exclusion, or else the one that it had at this process's first epoch.
	minEpochs map[meta.NodeID]meta.Epoch
}

// Absences maps nodes to the epoch that they had not started.
type Absences map[meta.NodeID]meta.Epoch

// AppendTo appends the encoding to buffer.
func (a Absences) AppendTo(buffer []byte) []byte {
	buffer = wire.AppendInt(buffer, len(a))
	for _, nodeID := range slices.Sorted(maps.Keys(a)) {
		buffer = wire.AppendInt(wire.AppendInt(buffer, nodeID), a[nodeID])
	}
	return buffer
}

// DecodeAbsences consumes an encoding.
func DecodeAbsences(decoder *wire.Decoder) Absences {
	a := Absences{}
	for range decoder.ReadCount() {
		nodeID := wire.ReadInt[meta.NodeID](decoder)
		a[nodeID] = wire.ReadInt[meta.Epoch](decoder)
	}
	return a
}

// Recover takes a record of the log.
func (e *Exclusions) Recover(logged Absences, uncovered []UncoveredSpan) {
	*e = Exclusions{recovered: logged, logged: logged}
	e.AddUncovered(uncovered)
}

// IsExcluded reports whether the store must exchange no Raft message with the node.
func (e *Exclusions) IsExcluded(nodeID meta.NodeID) bool { return e.current[nodeID] != 0 }

// WasExcluded reports whether the node has been excluded since before the disk was last written.
func (e *Exclusions) WasExcluded(nodeID meta.NodeID) bool {
	return e.IsExcluded(nodeID) && e.recovered[nodeID] == e.current[nodeID]
}

// ExcludeAllAbsent runs at the first epoch of self. It keeps to every exclusion that another copy of the disk may record.
func (e *Exclusions) ExcludeAllAbsent(self meta.NodeID, getNode GetNodeFunc) {
	e.current, e.minEpochs = Absences{}, map[meta.NodeID]meta.Epoch{}
	getNode.visitAll(func(record meta.NodeRecord) {
		if record.ID != self {
			e.minEpochs[record.ID] = record.Epoch
			e.ExcludeIfAbsent(record)
		}
	})
}

// ExcludeIfAbsent excludes another node if its epoch has ended. That includes a revoked one, whose logs may diverge from now on.
func (e *Exclusions) ExcludeIfAbsent(record meta.NodeRecord) {
	if isAbsent(record) {
		e.current[record.ID], e.minEpochs[record.ID] = record.Epoch, record.Epoch
	}
}

// GetMinEpoch returns the epoch below which the node's messages stay excluded after its readmission, or zero.
func (e *Exclusions) GetMinEpoch(nodeID meta.NodeID) meta.Epoch { return e.minEpochs[nodeID] }

func isAbsent(record meta.NodeRecord) bool {
	return !record.IsLive && (record.CanBeVerifier() || record.IsRevoked && record.Membership != meta.MembershipRemoved)
}

// Readmit ends the node's exclusion if its record has moved on, unless to a revocation.
func (e *Exclusions) Readmit(nodeID meta.NodeID, record meta.NodeRecord) {
	if record.IsRevoked && isAbsent(record) && e.current != nil {
		e.ExcludeIfAbsent(record)
	} else if !isAbsent(record) || record.Epoch != e.current[nodeID] {
		delete(e.current, nodeID)
	}
}

// GetLogged returns what the log must record.
func (e *Exclusions) GetLogged() Absences { return e.logged }

// IsLogged reports whether GetLogged returns the exclusions that are in force.
func (e *Exclusions) IsLogged() bool { return maps.Equal(e.current, e.logged) }

// GetCurrent returns the exclusions that are in force.
func (e *Exclusions) GetCurrent() Absences { return e.current }

// LogCurrent makes GetLogged return the exclusions that are in force, and GetUncovered their exceptions.
func (e *Exclusions) LogCurrent(uncovered []UncoveredSpan) {
	e.logged, e.uncovered, e.uncoveredBytes = maps.Clone(e.current), nil, 0
	e.AddUncovered(uncovered)
}

// AddUncovered adds exceptions to the logged exclusions. Beyond MaxUncoveredBytes, one for all keys replaces them.
func (e *Exclusions) AddUncovered(spans []UncoveredSpan) {
	for _, span := range spans {
		e.uncovered, e.uncoveredBytes = append(e.uncovered, span), e.uncoveredBytes+span.EstimateSize()
	}
	if e.uncoveredBytes > MaxUncoveredBytes {
		e.uncovered = []UncoveredSpan{{Nodes: slices.Sorted(maps.Keys(e.logged))}}
	}
}

// GetUncovered returns the exceptions that the log must record.
func (e *Exclusions) GetUncovered() []UncoveredSpan { return e.uncovered }

// ListUncoveredNodes returns the nodes whose logged exclusion is no evidence for the replica of span, in ascending order.
func (e *Exclusions) ListUncoveredNodes(span meta.Span) (nodeIDs []meta.NodeID) {
	for _, uncovered := range e.uncovered {
		if uncovered.Span.Overlaps(span) {
			nodeIDs = append(nodeIDs, uncovered.Nodes...)
		}
	}
	slices.Sort(nodeIDs)
	return slices.Compact(nodeIDs)
}
