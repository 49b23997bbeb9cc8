package collection

import (
	"fmt"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

// ToProto returns the message for c. It panics for an operation of version 5, which is never proposed.
func (c Command) ToProto() *controlv1.CollectionCommand {
	m := &controlv1.CollectionCommand{ElapsedNanos: int64(c.Elapsed)}
	switch o := c.Operation.(type) {
	case RaiseBound:
		m.Operation = &controlv1.CollectionCommand_RaiseBound_{RaiseBound: &controlv1.CollectionCommand_RaiseBound{
			HighestThreshold: int64(o.HighestThreshold), RequestedThreshold: int64(o.RequestedThreshold),
		}}
	case ObserveTime:
		m.Operation = &controlv1.CollectionCommand_ObserveTime_{ObserveTime: &controlv1.CollectionCommand_ObserveTime{
			Time: int64(o.Time), StepStart: int64(o.StepStart), LastExpiry: int64(o.LastExpiry), RetentionNanos: int64(o.Retention),
		}}
	case ExtendStepHold:
		m.Operation = &controlv1.CollectionCommand_ExtendStepHold_{ExtendStepHold: &controlv1.CollectionCommand_ExtendStepHold{
			From: int64(o.From), To: int64(o.To), LastExpiry: int64(o.LastExpiry), RetentionNanos: int64(o.Retention), HasSeveralSteps: o.HasSeveralSteps,
		}}
	case CreateHold:
		m.Operation = &controlv1.CollectionCommand_CreateHold_{CreateHold: &controlv1.CollectionCommand_CreateHold{
			Id: uint64(o.ID), Timestamp: int64(o.Timestamp), Label: o.Label, AllowsPartial: o.AllowsPartial, CanUseReserve: o.CanUseReserve,
		}}
	case RenewHold:
		m.Operation = &controlv1.CollectionCommand_RenewHold_{RenewHold: &controlv1.CollectionCommand_RenewHold{
			Id: uint64(o.ID), TtlNanos: int64(o.TTL),
		}}
	case ReleaseHold:
		m.Operation = &controlv1.CollectionCommand_ReleaseHoldId{ReleaseHoldId: uint64(o.ID)}
	case adoptBound:
		m.Operation = &controlv1.CollectionCommand_AdoptBound{AdoptBound: int64(o.bound)}
	default:
		panic(fmt.Sprintf("operation %T has no encoding", o))
	}
	return m
}

// ParseCommand is the inverse of Command.ToProto.
func ParseCommand(v *wire.Validator, m *controlv1.CollectionCommand) Command {
	c := Command{Elapsed: time.Duration(m.GetElapsedNanos())}
	switch m.GetOperation().(type) {
	case *controlv1.CollectionCommand_RaiseBound_:
		o := m.GetRaiseBound()
		c.Operation = RaiseBound{hlc.Timestamp(o.GetHighestThreshold()), hlc.Timestamp(o.GetRequestedThreshold())}
	case *controlv1.CollectionCommand_ObserveTime_:
		o := m.GetObserveTime()
		c.Operation = ObserveTime{hlc.Timestamp(o.GetTime()), hlc.Timestamp(o.GetStepStart()), hlc.Timestamp(o.GetLastExpiry()), time.Duration(o.GetRetentionNanos())}
	case *controlv1.CollectionCommand_ExtendStepHold_:
		o := m.GetExtendStepHold()
		c.Operation = ExtendStepHold{
			hlc.Timestamp(o.GetFrom()), hlc.Timestamp(o.GetTo()), hlc.Timestamp(o.GetLastExpiry()), time.Duration(o.GetRetentionNanos()), o.GetHasSeveralSteps(),
		}
	case *controlv1.CollectionCommand_CreateHold_:
		o := m.GetCreateHold()
		c.Operation = CreateHold{HoldID(o.GetId()), hlc.Timestamp(o.GetTimestamp()), o.GetLabel(), o.GetAllowsPartial(), o.GetCanUseReserve()}
	case *controlv1.CollectionCommand_RenewHold_:
		c.Operation = RenewHold{HoldID(m.GetRenewHold().GetId()), time.Duration(m.GetRenewHold().GetTtlNanos())}
	case *controlv1.CollectionCommand_ReleaseHoldId:
		c.Operation = ReleaseHold{HoldID(m.GetReleaseHoldId())}
	case *controlv1.CollectionCommand_AdoptBound:
		c.Operation = adoptBound{hlc.Timestamp(m.GetAdoptBound())}
	}
	v.Require(c.Operation != nil)
	return c
}

// ToProto returns the message for s.
func (s *State) ToProto() *controlv1.CollectionState {
	return &controlv1.CollectionState{
		Bound:         int64(s.bound),
		BoundOrigin:   uint32(s.boundOrigin),
		Holds:         wire.ConvertList(s.holds, Hold.ToProto),
		Present:       int64(s.time.present),
		LastExpiry:    int64(s.time.lastExpiry),
		StepFrom:      int64(s.time.stepFrom),
		StepTo:        int64(s.time.stepTo),
		LastStepFrom:  int64(s.time.lastStepFrom),
		StepSumNanos:  int64(s.time.stepSum),
		StepSumExpiry: int64(s.time.stepSumExpiry),
	}
}

// ParseState is the inverse of State.ToProto.
func ParseState(v *wire.Validator, m *controlv1.CollectionState) State {
	return State{
		bound:       hlc.Timestamp(m.GetBound()),
		boundOrigin: wire.ParseEnum(v, m.GetBoundOrigin(), boundUnknown),
		holds:       wire.ConvertList(m.GetHolds(), ParseHold),
		time: timeRecord{
			present:       hlc.Timestamp(m.GetPresent()),
			lastExpiry:    hlc.Timestamp(m.GetLastExpiry()),
			stepFrom:      hlc.Timestamp(m.GetStepFrom()),
			stepTo:        hlc.Timestamp(m.GetStepTo()),
			lastStepFrom:  hlc.Timestamp(m.GetLastStepFrom()),
			stepSum:       time.Duration(m.GetStepSumNanos()),
			stepSumExpiry: hlc.Timestamp(m.GetStepSumExpiry()),
		},
	}
}

// ToProto returns the message for h.
func (h Hold) ToProto() *controlv1.Hold {
	return &controlv1.Hold{
		Id: uint64(h.ID), Timestamp: int64(h.Timestamp), TtlNanos: int64(h.TTL), Label: h.Label,
		PeriodNanos: int64(h.Period), LastExpiry: int64(h.LastExpiry),
	}
}

// ParseHold is the inverse of Hold.ToProto.
func ParseHold(m *controlv1.Hold) Hold {
	return Hold{
		ID: HoldID(m.GetId()), Timestamp: hlc.Timestamp(m.GetTimestamp()), TTL: time.Duration(m.GetTtlNanos()), Label: m.GetLabel(),
		Period: time.Duration(m.GetPeriodNanos()), LastExpiry: hlc.Timestamp(m.GetLastExpiry()),
	}
}
