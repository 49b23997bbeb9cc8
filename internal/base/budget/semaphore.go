package budget

import (
	"container/list"
	"context"
	"sync"
)

// Semaphore is a weighted semaphore whose limit can change, unlike that of x/sync. It is safe for concurrent use.
// Waiters are admitted in the order of arrival. A weight above the limit is admitted once nothing else is held.
type Semaphore struct {
	mutex             sync.Mutex
	limit, heldWeight int64
	// waiters holds values of semaphoreWaiter.
	waiters list.List
}

type semaphoreWaiter struct {
	weight   int64
	admitted chan struct{}
}

// SetLimit changes the limit, which is initially zero. The current holders may exceed it.
func (s *Semaphore) SetLimit(limit int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.limit = limit
	s.admitWaitersLocked()
}

// GetLimit returns the argument of the last SetLimit.
func (s *Semaphore) GetLimit() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.limit
}

// TryAcquire takes weight, or returns false.
func (s *Semaphore) TryAcquire(weight int64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.waiters.Len() == 0 && s.addWeightLocked(weight)
}

// Acquire takes weight, or returns the error of ctx.
func (s *Semaphore) Acquire(ctx context.Context, weight int64) error {
	waiter := semaphoreWaiter{weight, make(chan struct{})}
	s.mutex.Lock()
	element := s.waiters.PushBack(waiter)
	s.admitWaitersLocked()
	s.mutex.Unlock()
	select {
	case <-waiter.admitted:
	case <-ctx.Done():
	}
	if ctx.Err() == nil {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	select {
	case <-waiter.admitted:
		s.heldWeight -= weight
	default:
		s.waiters.Remove(element)
	}
	s.admitWaitersLocked()
	return ctx.Err()
}

// Release returns acquired weight.
func (s *Semaphore) Release(weight int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.heldWeight -= weight
	s.admitWaitersLocked()
}

func (s *Semaphore) addWeightLocked(weight int64) bool {
	if s.heldWeight > 0 && s.heldWeight+weight > s.limit {
		return false
	}
	s.heldWeight += weight
	return true
}

func (s *Semaphore) admitWaitersLocked() {
	for s.waiters.Len() > 0 && s.addWeightLocked(s.waiters.Front().Value.(semaphoreWaiter).weight) {
		close(s.waiters.Remove(s.waiters.Front()).(semaphoreWaiter).admitted)
	}
}
