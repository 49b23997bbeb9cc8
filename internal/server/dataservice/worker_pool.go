package dataservice

import "sync/atomic"

// maxIdleWorkerCount covers the misses of a node whose reads the page cache serves.
const maxIdleWorkerCount = 8

// workerPool reuses goroutines. A new one copies its stack several times on its way to the rows, which is a tenth to a fifth of the cost of a read.
// It is safe for concurrent use.
type workerPool struct {
	// tasks is unbuffered, and its receivers are the idle workers.
	tasks     chan func()
	idleCount atomic.Int32
	// stopped ends the idle workers.
	stopped <-chan struct{}
}

// startTask never waits for a worker.
func (p *workerPool) startTask(task func()) {
	select {
	case p.tasks <- task:
	default:
		go p.runTasks(task)
	}
}

func (p *workerPool) runTasks(task func()) {
	for ; task != nil; task = p.waitForTask() {
		task()
	}
}

// waitForTask returns nil if the worker should end.
func (p *workerPool) waitForTask() func() {
	defer p.idleCount.Add(-1)
	if p.idleCount.Add(1) > maxIdleWorkerCount {
		return nil
	}
	select {
	case task := <-p.tasks:
		return task
	case <-p.stopped:
		return nil
	}
}
