package commandticket

import (
	"context"
	"errors"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func runCommand(ctx context.Context, sequencer *Sequencer, command Command, tickets ...string) error {
	_, err := AwaitCommand(WithIncoming(ctx, tickets), sequencer, command, func(done func(struct{}, error)) { done(struct{}{}, nil) })
	return err
}

func TestTicketIsValidUntilALaterCommandCanHaveRun(t *testing.T) {
	command := Command{Subject: "retention", Term: "1"}
	for name, testCase := range map[string]struct {
		later, delayed        Command
		isRestarted, isUsable bool
	}{
		"another subject":  {later: Command{Subject: "region", Term: "1"}, delayed: command, isUsable: true},
		"the same subject": {later: command, delayed: command},
		"another term":     {delayed: Command{Subject: "retention", Term: "10"}},
		"another process":  {delayed: command, isRestarted: true},
	} {
		sequencer := &Sequencer{}
		ticket, isIssued := FindTicket(runCommand(t.Context(), sequencer, command, noTicket))
		if testCase.isRestarted {
			sequencer = &Sequencer{}
		}
		if err := runCommand(t.Context(), sequencer, testCase.later); err != nil || !isIssued {
			t.Fatalf("%s: the command without tickets returned %v, and isIssued is %t", name, err, isIssued)
		}
		if err := runCommand(t.Context(), sequencer, testCase.delayed, noTicket, ticket); (err == nil) != testCase.isUsable {
			t.Errorf("%s: the delayed command returned %v, but isUsable is %t", name, err, testCase.isUsable)
		}
	}
}

func TestOutcomeIsUnknownOnceATicketHasBeenSent(t *testing.T) {
	for _, testCase := range []struct {
		failingIndex       int
		code, expectedCode meta.Code
	}{
		{0, meta.CodeUnavailable, meta.CodeUnavailable},
		{1, meta.CodeUnavailable, meta.CodeOutcomeUnknown},
		{1, meta.CodeOverloaded, meta.CodeOutcomeUnknown}, // An earlier attempt of the gateway may have run.
		{1, meta.CodeInvalidArgument, meta.CodeInvalidArgument},
	} {
		sequencer, index := &Sequencer{}, -1
		err := RunCall(t.Context(), func(tickets []string) error {
			if index++; index == testCase.failingIndex {
				return meta.NewError(testCase.code, "the attempt fails")
			}
			return runCommand(t.Context(), sequencer, Command{}, tickets...)
		})
		if !errors.Is(err, &meta.Error{Code: testCase.expectedCode}) {
			t.Errorf("after a failure of attempt %d the error is %v, expected %s", testCase.failingIndex, err, testCase.expectedCode)
		}
	}
}
