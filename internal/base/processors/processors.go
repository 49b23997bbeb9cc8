// Package processors sets how many threads of this process run Go code at once. It has no effect until SetShrunk(true).
// All functions are safe for concurrent use.
package processors

import (
	"os"
	"runtime"
	"sync"
	"time"
)

// minPause is the time for which an idle processor costs more than removing and adding it.
const minPause = 5 * time.Millisecond

var state struct {
	sync.Mutex
	// fullCount is the GOMAXPROCS to return to, or zero unless the process is shrunk.
	fullCount int
	// followsLimits is true if the runtime chooses fullCount.
	followsLimits    bool
	longTaskCount    int
	startedTaskCount int
	// longTaskTime is the sum of the long tasks' durations until countedAt.
	longTaskTime time.Duration
	countedAt    time.Time
}

// SetMaxCount precedes SetShrunk. With a count of zero and no GOMAXPROCS variable, the number of all processors
// follows the CPU affinity and the cgroup's quota, also when they change.
func SetMaxCount(count int) {
	state.Lock()
	defer state.Unlock()
	runtime.GOMAXPROCS(count)
	state.followsLimits = count == 0 && os.Getenv("GOMAXPROCS") == ""
}

// SetShrunk switches between all processors, and one plus one for each long task.
func SetShrunk(isShrunk bool) {
	state.Lock()
	defer state.Unlock()
	if isShrunk && state.fullCount == 0 {
		state.fullCount = runtime.GOMAXPROCS(0)
		addLongTasksLocked(0)
	} else if !isShrunk && state.fullCount != 0 {
		if state.followsLimits {
			runtime.SetDefaultGOMAXPROCS() // Setting a count has ended the runtime's own updates.
		} else {
			runtime.GOMAXPROCS(state.fullCount)
		}
		state.fullCount = 0
	}
}

// GetHalfCount returns the number of processors that one kind of long request may occupy, so that the node's own
// goroutines never wait behind hundreds of runnable ones.
func GetHalfCount() int { return (runtime.GOMAXPROCS(0) + 1) / 2 }

// GetFullCount returns the number of processors that the process has unless it is shrunk.
func GetFullCount() int {
	state.Lock()
	defer state.Unlock()
	return max(state.fullCount, runtime.GOMAXPROCS(0))
}

// RunLongTask runs a task that may compute or stay in a system call for many milliseconds. On a shared processor, each request would
// wait 10 to 20 ms for the runtime to take it back. A change of the count waits for a running collection and
// stops the world, so short and urgent tasks must not use this.
func RunLongTask(task func() error) error {
	StartLongTask()
	defer EndLongTask()
	return task()
}

// StartLongTask and EndLongTask are RunLongTask for a task that a library runs.
func StartLongTask() { addLongTasks(1) }

// EndLongTask follows StartLongTask.
func EndLongTask() { addLongTasks(-1) }

// PauseLongTask calls sleep, which takes about duration, from within a long task. The task's processor would be idle meanwhile,
// and the runtime would wake its thread for every goroutine that becomes runnable.
func PauseLongTask(duration time.Duration, sleep func()) {
	if duration >= minPause {
		EndLongTask()
		defer StartLongTask()
	}
	sleep()
}

// GetLongTaskTime returns the sum of the durations of all long tasks, those in progress included.
func GetLongTaskTime() time.Duration {
	state.Lock()
	defer state.Unlock()
	countLongTaskTimeLocked()
	return state.longTaskTime
}

// GetStartedTaskCount returns how often a long task has started or resumed.
func GetStartedTaskCount() int {
	state.Lock()
	defer state.Unlock()
	return state.startedTaskCount
}

func countLongTaskTimeLocked() {
	now := time.Now()
	state.longTaskTime += time.Duration(state.longTaskCount) * now.Sub(state.countedAt)
	state.countedAt = now
}

func addLongTasks(count int) {
	state.Lock()
	defer state.Unlock()
	state.startedTaskCount += max(count, 0)
	addLongTasksLocked(count)
}

func addLongTasksLocked(count int) {
	countLongTaskTimeLocked()
	if state.longTaskCount += count; state.fullCount != 0 {
		runtime.GOMAXPROCS(min(1+state.longTaskCount, state.fullCount))
	}
}
