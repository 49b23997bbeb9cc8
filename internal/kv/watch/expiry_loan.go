package watch

import "github.com/tidemark-db/tidemark/internal/base/hlc"

// Each refill of a schedule reads the subscription's whole span. The expirations that are due leave with the next batch,
// so subscriptions with small shares take turns with a larger amount of memory, instead of refilling once per share.

// minExpiryLoanFactor is how many times a loan must exceed a share to be worth the wait for it.
const minExpiryLoanFactor = 4

// borrowExpiryMemory precedes a refill, and waits for a loan if the schedule has overflowed with expirations that are due.
func (s *Subscription) borrowExpiryMemory(closed hlc.Timestamp) {
	loanBytes := s.feed.config.MemoryBytes / 4 / MaxConcurrentScans
	if s.expiries.hasOverflowed && s.expiries.limit.at <= closed && loanBytes > minExpiryLoanFactor*s.expiries.maxBytes {
		s.feed.expiryLoans <- struct{}{}
		s.borrowedBytes = loanBytes
		s.expiries.maxBytes += loanBytes
	}
}

// returnExpiryMemory ends the loan, if there is one, and drops the candidates that exceed the subscription's share.
func (s *Subscription) returnExpiryMemory() {
	if s.borrowedBytes == 0 {
		return
	}
	s.expiries.maxBytes -= s.borrowedBytes
	s.borrowedBytes = 0
	s.expiries.trimCandidates()
	<-s.feed.expiryLoans
}
