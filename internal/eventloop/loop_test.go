package eventloop

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/hlc"
)

func TestLoopRunsTasksInOrderThenTimersUntilAnError(t *testing.T) {
	source := hlc.NewSystemSource()
	loop, errDone := New(source), errors.New("done")
	var order []int
	loop.Post(func() { order = append(order, 1) })
	loop.Post(func() {
		order = append(order, 2)
		loop.Go(func() { loop.Post(func() { order = append(order, 3) }) })
	})
	var deadline hlc.Instant
	err := loop.Run(t.Context(), func() (hlc.Instant, error) {
		now := source.ReadMonotonic()
		switch {
		case len(order) < 3:
			return now.Add(time.Hour), nil
		case deadline == 0:
			deadline = now.Add(5 * time.Millisecond)
		case now >= deadline:
			return 0, errDone
		}
		return deadline, nil
	})
	if !errors.Is(err, errDone) || !slices.Equal(order, []int{1, 2, 3}) {
		t.Fatalf("Run returned %v after tasks %v", err, order)
	}
}

func TestRunWaitsForBackgroundTasks(t *testing.T) {
	source := hlc.NewSystemSource()
	loop := New(source)
	ctx, cancel := context.WithCancel(t.Context())
	isFinished := false
	loop.Go(func() {
		cancel()
		time.Sleep(10 * time.Millisecond)
		isFinished = true
	})
	err := loop.Run(ctx, func() (hlc.Instant, error) { return source.ReadMonotonic().Add(time.Hour), nil })
	if err != nil || !isFinished {
		t.Fatalf("Run returned %v with the background task finished: %t", err, isFinished)
	}
}
