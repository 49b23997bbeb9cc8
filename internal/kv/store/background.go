package store

// maxBackgroundScans is the concurrency of one scanQueue.
const maxBackgroundScans = 2

// scanJob reads storage on another thread, and returns what to do with the result on the store's thread.
type scanJob func() (finish func())

// scanQueue runs jobs in order, a few at a time. Each replica has at most one job in a queue.
type scanQueue struct {
	waiting      []scanJob
	runningCount int
}

func (q *scanQueue) addJob(env *environment, job scanJob) {
	if q.waiting = append(q.waiting, job); q.runningCount < maxBackgroundScans {
		q.startNext(env)
	}
}

func (q *scanQueue) startNext(env *environment) {
	if len(q.waiting) == 0 {
		return
	}
	job := q.waiting[0]
	q.waiting[0], q.waiting = nil, q.waiting[1:]
	q.runningCount++
	env.deps.Executor.Go(func() {
		finish := job()
		env.postTask(func() {
			finish()
			q.runningCount--
			q.startNext(env)
		})
	})
}
