package collection

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// applyEncoded passes command and the resulting state through their encodings, and returns the code of a refusal.
func applyEncoded(s *State, command Command) meta.Code {
	err := s.ApplyCommand(ParseCommand(new(wire.Validator), command.ToProto()))
	*s = ParseState(new(wire.Validator), s.ToProto())
	if requestErr, isRefused := errors.AsType[*meta.Error](err); isRefused {
		return requestErr.Code
	}
	return ""
}

func TestBoundFollowsTheLowestHold(t *testing.T) {
	const noHold = hlc.MaxTimestamp
	var s State
	for _, step := range []struct {
		name              string
		command           Command
		code              meta.Code
		bound, lowestHold hlc.Timestamp
	}{
		{"a request", Command{0, RaiseBound{RequestedThreshold: 50}}, "", 50, noHold},
		{"a hold below the bound", Command{0, CreateHold{ID: 1, Timestamp: 49}}, meta.CodeHistoryCollected, 50, noHold},
		{"a hold at the bound", Command{time.Hour, CreateHold{ID: 2, Timestamp: 50}}, "", 50, 50},
		{"a renewal", Command{9 * time.Second, RenewHold{2, time.Minute}}, "", 50, 50},
		{"a shorter renewal", Command{0, RenewHold{2, time.Second}}, "", 50, 50},
		{"a request above a hold", Command{59 * time.Second, RaiseBound{RequestedThreshold: 60}}, "", 50, 50},
		{"a later hold", Command{0, CreateHold{ID: 3, Timestamp: 70}}, "", 50, 50},
		{"a renewal after the expiry", Command{time.Second, RenewHold{2, time.Minute}}, meta.CodeConditionFailed, 50, 70},
		{"a request above the later hold", Command{0, RaiseBound{RequestedThreshold: 80}}, "", 70, 70},
		{"a release", Command{0, ReleaseHold{3}}, "", 70, noHold},
		{"a renewal after the release", Command{0, RenewHold{3, time.Minute}}, meta.CodeConditionFailed, 70, noHold},
		{"a partial hold", Command{0, CreateHold{ID: 4, Timestamp: 20, AllowsPartial: true}}, "", 70, 20},
		{"a request above a partial hold", Command{0, RaiseBound{RequestedThreshold: 80}}, "", 70, 20},
		{"a threshold above the bound", Command{0, RaiseBound{HighestThreshold: 90}}, "", 90, 20},
	} {
		if code := applyEncoded(&s, step.command); code != step.code || s.GetBound() != step.bound || s.GetLowestHold() != step.lowestHold {
			t.Fatalf("%s gives code %q and state %+v, expected %+v", step.name, code, s, step)
		}
	}
}

func TestReserveAdmitsOtherAccountsUpToItsLimits(t *testing.T) {
	var s State
	createHolds := func(label string) (holdCount int) {
		for applyEncoded(&s, Command{Operation: CreateHold{ID: HoldID(len(s.holds)), Timestamp: 1, Label: label, CanUseReserve: true}}) != meta.CodeOverloaded {
			holdCount++
		}
		return holdCount
	}
	var holdCounts []int
	for _, label := range []string{"a: x", "a: y", "b: ", "c: ", "d: ", "e: ", "f: ", "g: ", "a", "b", "c", "d", "e", "f"} {
		holdCounts = append(holdCounts, createHolds(label))
	}
	if expected := []int{1000, 0, 100, 100, 100, 100, 100, 0, 100, 100, 100, 100, 100, 0}; !slices.Equal(holdCounts, expected) {
		t.Errorf("the labels got %v holds, expected %v", holdCounts, expected)
	}
}

func TestHoldCountIsLimited(t *testing.T) {
	var s State
	for id := range HoldID(MaxHoldCount + 1) {
		code := applyEncoded(&s, Command{Operation: CreateHold{ID: id, Timestamp: 1}})
		if (code == meta.CodeOverloaded) != (id == MaxHoldCount) {
			t.Fatalf("hold %d gives code %q, expected a refusal only above %d holds", id, code, MaxHoldCount)
		}
	}
}

func TestRecoveryKeepsLoggedHoldsAndMarksThoseBelowItsBound(t *testing.T) {
	var former State
	holds := former.ListPossibleHolds([]Command{
		{0, CreateHold{ID: 1, Timestamp: 10}}, {0, CreateHold{ID: 2, Timestamp: 30}}, {0, RenewHold{2, time.Hour}}, {0, ReleaseHold{2}},
	})
	s := RecoverState(20, holds, hlc.MaxTimestamp)
	if !s.FindHold(1).IsPartial || s.FindHold(2) != (HoldStatus{Hold: Hold{ID: 2, Timestamp: 30, TTL: time.Hour}}) {
		t.Fatalf("the holds are %+v, expected a partial hold 1 and a complete hold 2 of an hour", s.ListHolds())
	}
}
