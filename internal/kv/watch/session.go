package watch

import (
	"bytes"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// maxSourcesPerNode is the number of sources on one node above which Rebalance joins them.
const maxSourcesPerNode = 4

// Source is the gateway's end of a Subscription.
type Source struct {
	NodeID meta.NodeID
	// Pieces is the argument of Feed.Subscribe.
	Pieces []Piece
	// Cancel is set by the session's owner, and is called when the session no longer uses the source.
	Cancel func()

	assignment
	// isFallback is true if a piece is not on its nearest replica.
	isFallback, hasAnswered, hasEnded bool
}

// Location lists the replicas of the keys up to End, in the order of preference.
type Location struct {
	End     []byte
	NodeIDs []meta.NodeID
	// IsFallback is true if a nearer replica than the first may become available.
	IsFallback bool
}

// Session divides one watch among nodes. Each key is in one source or is unassigned, and keeps its exact progress
// when it moves, so that a session delivers each change once.
type Session struct {
	sources    []*Source
	unassigned []Piece
	// unassignedAfter is the lowest After of unassigned.
	unassignedAfter hlc.Timestamp
}

// NewSession returns a session for the changes of span above after.
func NewSession(span meta.Span, after hlc.Timestamp) *Session {
	return &Session{unassigned: []Piece{{Span: span, After: after}}, unassignedAfter: after}
}

// GetResolved returns the timestamp through which ApplyBatch has accepted all changes.
func (s *Session) GetResolved() hlc.Timestamp {
	resolved := s.unassignedAfter
	for _, source := range s.sources {
		resolved = min(resolved, source.Resolved)
	}
	return resolved
}

// HasUnassigned reports whether AssignPieces has work.
func (s *Session) HasUnassigned() bool { return len(s.unassigned) > 0 }

// IsEstablished reports whether a replica has accepted each piece.
func (s *Session) IsEstablished() bool {
	return !s.HasUnassigned() && !slices.ContainsFunc(s.sources, func(source *Source) bool { return !source.hasAnswered })
}

// AssignPieces returns new sources for the unassigned keys. Those for which locate returns no node stay unassigned.
func (s *Session) AssignPieces(locate func(key []byte) Location) (added []*Source) {
	pieces, byNode := s.unassigned, map[meta.NodeID]*Source{}
	s.unassigned, s.unassignedAfter = nil, hlc.MaxTimestamp
	slices.SortFunc(pieces, func(a, b Piece) int { return bytes.Compare(a.Start, b.Start) })
	for len(pieces) > 0 {
		part, location := pieces[0], locate(pieces[0].Start)
		if len(location.End) > 0 && part.EndsAfter(location.End) {
			part.End, pieces[0].Start = location.End, location.End
		} else {
			pieces = pieces[1:]
		}
		if len(location.NodeIDs) == 0 {
			s.addUnassigned(part)
			continue
		}
		index := slices.IndexFunc(location.NodeIDs, func(nodeID meta.NodeID) bool { return !slices.Contains(part.triedNodes, nodeID) })
		if index < 0 {
			index, part.triedNodes = 0, nil
		}
		nodeID := location.NodeIDs[index]
		if byNode[nodeID] == nil {
			byNode[nodeID] = &Source{NodeID: nodeID}
			added = append(added, byNode[nodeID])
		}
		byNode[nodeID].addPiece(part, index > 0 || location.IsFallback)
	}
	for _, source := range added {
		source.pieces = source.Pieces
		source.raiseResolved()
	}
	s.sources = append(s.sources, added...)
	return added
}

func (source *Source) addPiece(piece Piece, isFallback bool) {
	source.isFallback = source.isFallback || isFallback
	if count := len(source.Pieces); count > 0 {
		if last := &source.Pieces[count-1]; bytes.Equal(last.End, piece.Start) && last.After == piece.After && slices.Equal(last.triedNodes, piece.triedNodes) {
			last.End = piece.End
			return
		}
	}
	source.Pieces = append(source.Pieces, piece)
}

func (s *Session) addUnassigned(piece Piece) {
	s.unassigned, s.unassignedAfter = append(s.unassigned, piece), min(s.unassignedAfter, piece.After)
}

// ApplyBatch takes the batches of a source in order. It returns false if the source has ended, so that the changes must be dropped.
func (s *Session) ApplyBatch(source *Source, batch *Batch) (isAccepted bool) {
	if source.hasEnded {
		return false
	}
	if source.Progress, source.hasAnswered = batch.Progress, true; len(batch.Released) > 0 {
		s.unassignSpans(source, batch.Released, true)
	}
	return true
}

// FailSource unassigns the pieces of a source whose node has failed or does not answer.
func (s *Session) FailSource(source *Source) {
	if !source.hasEnded {
		s.unassignSpans(source, []meta.Span{{}}, true)
	}
}

// RestartSource unassigns the pieces of a source that the gateway has ended, so they may return to the same node.
func (s *Session) RestartSource(source *Source) {
	if !source.hasEnded {
		s.unassignSpans(source, []meta.Span{{}}, false)
	}
}

// Rebalance unassigns the pieces that have a nearer replica again, and those of nodes with many sources.
// A new subscription first reads storage, so it leaves a source that is still catching up to now, which might otherwise never finish.
func (s *Session) Rebalance(now hlc.Timestamp, locate func(key []byte) Location) {
	counts := map[meta.NodeID]int{}
	for _, source := range s.sources {
		counts[source.NodeID]++
	}
	for _, source := range slices.Clone(s.sources) {
		isCatchingUp := !source.hasAnswered || now.Sub(source.Resolved) > maxReplicaLag
		if !isCatchingUp && (counts[source.NodeID] > maxSourcesPerNode || source.isFallback && source.hasBetterReplica(locate)) {
			s.unassignSpans(source, []meta.Span{{}}, false)
		}
	}
}

func (source *Source) hasBetterReplica(locate func(key []byte) Location) bool {
	for _, piece := range source.pieces {
		for hasRest := true; hasRest; {
			location := locate(piece.Start)
			if len(location.NodeIDs) > 0 && location.NodeIDs[0] != source.NodeID {
				return true
			}
			hasRest, piece.Start = len(location.End) > 0 && piece.EndsAfter(location.End), location.End
		}
	}
	return false
}

func (s *Session) unassignSpans(source *Source, spans []meta.Span, hasFailed bool) {
	for _, piece := range source.removeSpans(spans) {
		if piece.triedNodes = append(slices.Clip(piece.triedNodes), source.NodeID); !hasFailed {
			piece.triedNodes = nil
		}
		s.addUnassigned(piece)
	}
	if len(source.pieces) == 0 {
		source.hasEnded, s.sources = true, slices.DeleteFunc(s.sources, func(other *Source) bool { return other == source })
		source.Cancel()
	}
}
