package collection

import (
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// Command is a change of a State.
type Command struct {
	// Elapsed is the time since the leader's previous command, or since its election, without its pauses. It is subtracted from each hold's TTL
	// before Operation applies, even if that is refused. So no time from before a renewal counts against it.
	Elapsed   time.Duration
	Operation Operation
}

// Operation is ObserveTime, RaiseBound, CreateHold, RenewHold, ReleaseHold, or a step of an upgrade.
type Operation interface {
	applyTo(s *State) error
}

// ApplyCommand returns a *meta.Error if the command's operation is refused.
func (s *State) ApplyCommand(command Command) error {
	for i := range s.holds {
		s.holds[i].TTL -= command.Elapsed
	}
	s.holds = slices.DeleteFunc(s.holds, func(hold Hold) bool { return hold.TTL <= 0 })
	if s.time.present != 0 {
		s.time.present = s.time.present.Add(command.Elapsed)
	}
	return command.Operation.applyTo(s)
}

// RaiseBound has the highest values in the meta.CollectionReport of some heartbeats.
// HighestThreshold exceeds the bound only after an upgrade or a rollback of the group's log.
type RaiseBound struct{ HighestThreshold, RequestedThreshold hlc.Timestamp }

func (o RaiseBound) applyTo(s *State) error {
	s.bound = max(s.bound, o.HighestThreshold, min(o.RequestedThreshold, s.GetLowestHold()))
	return nil
}

// CreateHold adds a hold that lasts InitialHoldTTL. Unless AllowsPartial is set, it is refused below the bound.
type CreateHold struct {
	ID            HoldID
	Timestamp     hlc.Timestamp
	Label         string
	AllowsPartial bool
	// CanUseReserve is false only in logs before cluster version 8.
	CanUseReserve bool
}

// CheckArguments returns an error if o must not be proposed.
func (o CreateHold) CheckArguments() error {
	if o.Timestamp <= 0 {
		return meta.NewError(meta.CodeInvalidArgument, "timestamp is %d, expected a positive value", o.Timestamp)
	}
	if len(o.Label) > MaxLabelBytes {
		return meta.NewError(meta.CodeInvalidArgument, "label has %d bytes, expected at most %d", len(o.Label), MaxLabelBytes)
	}
	return nil
}

func (o CreateHold) applyTo(s *State) error {
	if o.Timestamp < s.bound && !o.AllowsPartial {
		requestErr := meta.NewError(meta.CodeHistoryCollected, "timestamp %s cannot be held, because a replica may have collected "+
			"the history before %s; hold a timestamp while it is within the retention period", o.Timestamp, s.bound)
		requestErr.Timestamp = s.bound
		return requestErr
	}
	return s.addHold(Hold{ID: o.ID, Timestamp: o.Timestamp, TTL: InitialHoldTTL, Label: o.Label}, s.getHoldLimit(o))
}

func (s *State) addHold(hold Hold, limit int) error {
	if len(s.holds) >= limit {
		return meta.NewOverloadedError(meta.ReasonLimit, "the cluster has %d history holds, which is the limit", len(s.holds))
	}
	s.holds = append(s.holds, hold)
	return nil
}

// RenewHold makes a hold last for at least TTL.
type RenewHold struct {
	ID  HoldID
	TTL time.Duration
}

// CheckArguments returns an error if o must not be proposed.
func (o RenewHold) CheckArguments() error {
	if o.TTL <= 0 || o.TTL > MaxHoldTTL {
		return meta.NewError(meta.CodeInvalidArgument, "ttl is %v, expected a positive duration of at most %v", o.TTL, MaxHoldTTL)
	}
	return nil
}

func (o RenewHold) applyTo(s *State) error {
	index := s.findHoldIndex(o.ID)
	if index < 0 {
		return meta.NewError(meta.CodeConditionFailed, "hold %d does not exist; it may have expired or been released", o.ID)
	}
	s.holds[index].TTL = max(s.holds[index].TTL, o.TTL)
	return nil
}

// ReleaseHold removes a hold, if it exists.
type ReleaseHold struct{ ID HoldID }

func (o ReleaseHold) applyTo(s *State) error {
	s.removeHold(o.ID)
	return nil
}

func (s *State) removeHold(id HoldID) {
	s.holds = slices.DeleteFunc(s.holds, func(hold Hold) bool { return hold.ID == id })
}
