package admin

import (
	"context"
	"errors"
	"testing"
)

func TestCanceledCallSubmitsNoCommand(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	err := awaitError(ctx, func(func(error)) { t.Error("the command was submitted after the cancellation of its context") })
	if !errors.Is(err, context.Canceled) {
		t.Errorf("awaitError returned %v, expected context.Canceled", err)
	}
}
