// Package processors sets how many threads of this process run Go code at once. It has no effect until SetShrunk(true).
// All functions are safe for concurrent use.
package processors

import (
	"runtime"
	"sync"
)

var state struct {
	sync.Mutex
	// fullCount is the GOMAXPROCS to return to, or zero unless the process is shrunk.
	fullCount     int
	longTaskCount int
}

// SetShrunk switches between all processors, and one plus one for each long task.
func SetShrunk(isShrunk bool) {
	state.Lock()
	defer state.Unlock()
	if isShrunk && state.fullCount == 0 {
		state.fullCount = runtime.GOMAXPROCS(0)
		addLongTasksLocked(0)
	} else if !isShrunk && state.fullCount != 0 {
		runtime.GOMAXPROCS(state.fullCount)
		state.fullCount = 0
	}
}

// RunLongTask runs a task that may compute for many milliseconds. On a shared processor, each request would wait
// for the end of the task's time slice of 10 to 20 ms. A change of the count stops the world, so short tasks must not use this.
func RunLongTask(task func() error) error {
	addLongTasks(1)
	defer addLongTasks(-1)
	return task()
}

func addLongTasks(count int) {
	state.Lock()
	defer state.Unlock()
	addLongTasksLocked(count)
}

func addLongTasksLocked(count int) {
	if state.longTaskCount += count; state.fullCount != 0 {
		runtime.GOMAXPROCS(min(1+state.longTaskCount, state.fullCount))
	}
}
