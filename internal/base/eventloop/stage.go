package eventloop

import "sync"

// Stage takes one kind of work off a loop's thread while that is busy. Its tasks run in order and one at a time: on a
// background goroutine, or on the owner if that needs their results first. Its zero value is ready, and one thread owns it.
//
// A hand-off costs a wake-up and cache misses, so an owner passes only large tasks to Submit.
type Stage struct {
	// runMutex is held while a task is taken and run.
	runMutex sync.Mutex

	mutex sync.Mutex
	tasks []func()
	// hasWorker is true from the start of a background goroutine until that has found no task.
	hasWorker bool
}

// Submit queues task. startWorker is Executor.Go, or equivalent.
func (s *Stage) Submit(startWorker func(func()), task func()) {
	s.mutex.Lock()
	s.tasks = append(s.tasks, task)
	needsWorker := !s.hasWorker
	s.hasWorker = true
	s.mutex.Unlock()
	if needsWorker {
		startWorker(func() { s.runTasks(true) })
	}
}

// IsIdle reports whether all submitted tasks have ended, so that the owner may do the next one itself.
func (s *Stage) IsIdle() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !s.hasWorker
}

// Finish returns when all submitted tasks have ended. It never waits for a worker that has not started.
func (s *Stage) Finish() { s.runTasks(false) }

func (s *Stage) runTasks(isWorker bool) {
	s.runMutex.Lock()
	defer s.runMutex.Unlock()
	for task := s.takeTask(isWorker); task != nil; task = s.takeTask(isWorker) {
		task()
	}
}

func (s *Stage) takeTask(isWorker bool) (task func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.tasks) == 0 {
		s.hasWorker = s.hasWorker && !isWorker
		return nil
	}
	task, s.tasks[0], s.tasks = s.tasks[0], nil, s.tasks[1:]
	return task
}
