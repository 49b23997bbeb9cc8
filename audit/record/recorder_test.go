package record

import (
	"testing"

	"github.com/tidemark-db/tidemark/audit/history"
)

func addNumberedReads(r *recorder, start, end int) {
	for index := start; index < end; index++ {
		r.addRead(history.Read{Limit: index})
	}
}

func verifyNumberedReads(t *testing.T, reads []history.Read, expectedCount int) {
	t.Helper()
	if len(reads) != expectedCount {
		t.Fatalf("the history has %d reads; expected %d", len(reads), expectedCount)
	}
	for index, read := range reads {
		if read.Limit != index {
			t.Fatalf("the read at index %d has the number %d; expected %d", index, read.Limit, index)
		}
	}
}

func TestFinishHistoryKeepsEachReadOnce(t *testing.T) {
	for _, readCount := range []int{0, 1, readChunkLength - 1, readChunkLength, readChunkLength + 1, 3 * readChunkLength, 3*readChunkLength + 1} {
		r := &recorder{}
		addNumberedReads(r, 0, readCount)
		verifyNumberedReads(t, r.finishHistory().Reads, readCount)
	}
}

// A second callback of an asynchronous call is a violation, and is recorded as a read at any time until the clients are closed.
func TestFinishHistoryKeepsConcurrentReads(t *testing.T) {
	const initialCount = 20*readChunkLength + 1
	r := &recorder{}
	addNumberedReads(r, 0, initialCount)
	finished := make(chan *history.History, 1)
	go func() { finished <- r.finishHistory() }()
	readCount := initialCount
	for ; len(finished) == 0; readCount++ {
		addNumberedReads(r, readCount, readCount+1)
	}
	verifyNumberedReads(t, (<-finished).Reads, readCount)
}
