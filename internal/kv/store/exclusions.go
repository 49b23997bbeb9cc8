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

func (e *exclusions) isExcluded(nodeID meta.NodeID) bool { return e.current[nodeID] != 0 }

// wasExcluded reports whether the node has been excluded since before the disk was last written.
func (e *exclusions) wasExcluded(nodeID meta.NodeID) bool {
	return e.isExcluded(nodeID) && e.recovered[nodeID] == e.current[nodeID]
}

// excludeAbsentNodes runs at the first epoch. It keeps to every exclusion that another copy of the disk may record.
func (s *Store) excludeAbsentNodes() {
	s.exclusions.current = absences{}
	for record, isKnown := s.deps.Cluster.GetNode(1); isKnown; record, isKnown = s.deps.Cluster.GetNode(record.ID + 1) {
		s.excludeIfAbsent(record)
	}
}

func (s *Store) excludeIfAbsent(record meta.NodeRecord) {
	if !record.IsLive && record.CanBeWitness() && record.ID != s.config.NodeID {
		s.exclusions.current[record.ID] = record.Epoch
	}
}

// readmitNode ends the node's exclusion if its record has moved on.
func (s *Store) readmitNode(nodeID meta.NodeID) {
	if record, _ := s.deps.Cluster.GetNode(nodeID); record.IsLive || record.Epoch != s.exclusions.current[nodeID] || !record.CanBeWitness() {
		delete(s.exclusions.current, nodeID)
	}
}

// updateExclusions excludes the silent peers whose epoch has ended. The record must wait for the checks of all voters,
// because it claims that the log holds whatever the excluded nodes have witnessed.
func (s *Store) updateExclusions() {
	e := &s.exclusions
	if !s.health.isVerified() {
		return
	}
	for _, p := range s.peers.all {
		if record, isKnown := s.deps.Cluster.GetNode(p.id); isKnown && len(p.replicas) > 0 && !s.hasRecentBeacon(p) {
			s.excludeIfAbsent(record)
		}
	}
	if !maps.Equal(e.current, e.logged) && !s.checks.hasVoterCheck(func(*witnessCheck) bool { return true }) {
		e.logged = maps.Clone(e.current)
		s.logExclusions()
	}
}

// withdrawExclusions precedes the record of a voter that the logged exclusions say nothing about.
func (s *Store) withdrawExclusions() {
	if len(s.exclusions.logged) > 0 {
		s.exclusions.logged = nil
		s.logExclusions()
	}
}

func (s *Store) logExclusions() {
	s.appendNodeRecord(&logRecord{kind: recordExclusions, exclusions: s.exclusions.logged})
}
