package eventloop

import (
	"slices"
	"sync"
	"testing"
)

func TestStageRunsTasksInOrderAndFinishWaitsForThem(t *testing.T) {
	var stage Stage
	var workers sync.WaitGroup
	defer workers.Wait()
	var order []int
	for index := range 10_000 {
		if index%3 == 0 && stage.IsIdle() {
			order = append(order, index)
		} else {
			stage.Submit(workers.Go, func() { order = append(order, index) })
		}
		if index%100 == 99 {
			if stage.Finish(); len(order) != index+1 || !slices.IsSorted(order) {
				t.Fatalf("after Finish, %d of %d tasks have run; in order: %t", len(order), index+1, slices.IsSorted(order))
			}
		}
	}
}

func TestFinishDoesNotWaitForAWorkerThatHasNotStarted(t *testing.T) {
	var stage Stage
	var worker func()
	runCount := 0
	stage.Submit(func(task func()) { worker = task }, func() { runCount++ })
	if stage.Finish(); runCount != 1 {
		t.Fatalf("the task has run %d times after Finish, expected once", runCount)
	}
	if worker(); runCount != 1 || !stage.IsIdle() {
		t.Errorf("after the worker, the task has run %d times and IsIdle is %t", runCount, stage.IsIdle())
	}
}
