// Package collection is the part of the system group's state that limits the garbage collection of history.
//
// No node collects above the replicated bound, and no request raises the bound past the lowest hold. So a hold is complete
// if its timestamp is at or above the bound when it applies, whichever nodes are down and whatever their clocks show.
//
// A hold is a lease. The server chooses its ID, a renewal never shortens it, and a release is final.
// A delayed or repeated request can therefore only keep history longer.
package collection

import (
	"slices"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const (
	// InitialHoldTTL is the duration of a hold until its first renewal. It is short, because nobody knows the ID of a hold
	// whose creation has timed out.
	InitialHoldTTL = 10 * time.Second
	// MaxHoldTTL is the longest renewal.
	MaxHoldTTL = 7 * 24 * time.Hour
	// MaxHoldCount and MaxLabelBytes keep the first chunk of a snapshot small. CreateHold.CanUseReserve at most doubles the count.
	MaxHoldCount = 1000
	// MaxLabelBytes is the limit of Hold.Label.
	MaxLabelBytes = 128
)

// HoldID identifies a hold. That of a client's hold is random, so only its owner and administrators know it.
type HoldID uint64

// MaxHoldID is the highest integer that every JSON parser reads exactly.
const MaxHoldID = 1<<53 - 1

// MinClientHoldID is above the IDs of the holds that the cluster creates. Those are predictable, so only administrators may release them.
const MinClientHoldID = 1 << 48

// Hold keeps the history from Timestamp on.
type Hold struct {
	ID        HoldID
	Timestamp hlc.Timestamp
	// TTL is the remaining duration. It is replicated, so that a new leader does not restart it.
	TTL time.Duration
	// Label tells an operator who owns the hold.
	Label string
	// Period and LastExpiry are zero, except in the hold of a long step of the cluster time. That hold ends when the time
	// would have reached LastExpiry without the step. Until then, Timestamp advances to that time once per Period.
	Period     time.Duration
	LastExpiry hlc.Timestamp
}

// State is replicated. Its zero value is that of a new cluster. It is not safe for concurrent use.
type State struct {
	bound       hlc.Timestamp
	boundOrigin boundOrigin
	holds       []Hold
	time        timeRecord
}

// GetBound returns the highest collection threshold that a node may have.
func (s *State) GetBound() hlc.Timestamp { return s.bound }

// GetLowestHold returns the lowest held timestamp, or hlc.MaxTimestamp.
func (s *State) GetLowestHold() hlc.Timestamp {
	lowest := hlc.MaxTimestamp
	for _, hold := range s.holds {
		lowest = min(lowest, hold.Timestamp)
	}
	return lowest
}

// HoldStatus describes a hold to its owner or an operator.
type HoldStatus struct {
	Hold
	// IsPartial is true if a replica may have collected Timestamp. The hold then only stops further collection.
	IsPartial bool
}

// FindHold returns the zero value if no hold has id.
func (s *State) FindHold(id HoldID) HoldStatus {
	if index := s.findHoldIndex(id); index >= 0 {
		return s.describeHold(s.holds[index])
	}
	return HoldStatus{}
}

// FindSharedHold returns the ID of the hold that request continues instead of creating one. See meta.SharedHoldSuffix.
func (s *State) FindSharedHold(request CreateHold) (_ HoldID, isFound bool) {
	for _, hold := range s.holds {
		if hold.Label == request.Label && hold.Timestamp == request.Timestamp && request.AllowsPartial && strings.HasSuffix(hold.Label, meta.SharedHoldSuffix) {
			return hold.ID, true
		}
	}
	return 0, false
}

// ListHolds returns the holds in the order of their creation.
func (s *State) ListHolds() (holds []HoldStatus) {
	for _, hold := range s.holds {
		holds = append(holds, s.describeHold(hold))
	}
	return holds
}

func (s *State) describeHold(hold Hold) HoldStatus {
	return HoldStatus{Hold: hold, IsPartial: hold.Timestamp < s.bound}
}

func (s *State) findHoldIndex(id HoldID) int {
	return slices.IndexFunc(s.holds, func(hold Hold) bool { return hold.ID == id })
}
