package eventloop

import (
	"context"
	"errors"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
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

func TestBacklogDelaysNeitherUrgentTasksNorProcess(t *testing.T) {
	// Each pass has time for one ordinary task.
	loop, errDone := New(&testkit.SteppingSource{Step: maxTaskDuration}), errors.New("done")
	var order []string
	loop.Post(func() {
		order = append(order, "first")
		loop.PostPriorityTask(func() { order = append(order, "urgent") })
	})
	loop.Post(func() { order = append(order, "second") })
	err := loop.Run(t.Context(), func() (hlc.Instant, error) {
		if order = append(order, "process"); slices.Contains(order, "second") {
			return 0, errDone
		}
		return hlc.Never, nil
	})
	if expected := []string{"first", "process", "urgent", "second", "process"}; !errors.Is(err, errDone) || !slices.Equal(order, expected) {
		t.Fatalf("Run returned %v after %v, expected %v", err, order, expected)
	}
}

func TestLoopBorrowsTheCallerOnlyWithOneProcessor(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for processorCount, isExpectedBorrowed := range map[int]bool{1: true, 2: false} {
		runtime.GOMAXPROCS(processorCount)
		synctest.Test(t, func(t *testing.T) {
			loop, stacks := New(hlc.NewSystemSource()), make(chan string, 1)
			go func() { _ = loop.Run(t.Context(), func() (hlc.Instant, error) { return hlc.Never, nil }) }()
			synctest.Wait()
			loop.Dispatch(func() { stacks <- string(debug.Stack()) })
			if isBorrowed := strings.Contains(<-stacks, "(*Loop).Dispatch"); isBorrowed != isExpectedBorrowed {
				t.Errorf("with %d processors isBorrowed is %t", processorCount, isBorrowed)
			}
		})
	}
}

func TestQueueDelayFollowsTheOldestWaitingTask(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const taskCount, taskDuration = 100, 5 * time.Millisecond
		source, errDone := hlc.NewSystemSource(), errors.New("done")
		loop, startedAt, doneCount := New(source), source.ReadMonotonic(), 0
		for range taskCount {
			loop.Post(func() {
				time.Sleep(taskDuration)
				doneCount++
			})
		}
		hasFinished := false
		err := loop.Run(t.Context(), func() (hlc.Instant, error) {
			now := source.ReadMonotonic()
			if hasFinished {
				return 0, errDone
			}
			if delay, expected := loop.GetQueueDelay(), now.Sub(startedAt); delay != expected {
				t.Errorf("the queue delay after %d tasks is %v, expected %v", doneCount, delay, expected)
			}
			hasFinished = doneCount == taskCount
			return now, nil
		})
		if delay := loop.GetQueueDelay(); !errors.Is(err, errDone) || delay != 0 {
			t.Errorf("Run returned %v with a queue delay of %v, expected 0 for an empty queue", err, delay)
		}
	})
}
