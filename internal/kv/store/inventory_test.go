package store

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

// A crash just after a snapshot leaves the sender's threshold beside the closed timestamp from before the snapshot.
func TestCopyIsCompleteThroughItsCollectionThreshold(t *testing.T) {
	const savedClosed, lastWrite, threshold = 10, 20, 30
	machine := &replica.Machine{State: replica.State{LastWrite: lastWrite, CollectionThreshold: threshold}}
	if closed := describeCopy(machine, savedClosed).Closed; closed != lastWrite {
		t.Errorf("before its first lease, the copy is complete through %d, expected %d", closed, lastWrite)
	}
	machine.State.Lease.Holder.Epoch = 1
	if closed := describeCopy(machine, savedClosed).Closed; closed != threshold {
		t.Errorf("the copy is complete through %d, expected %d", closed, threshold)
	}
}
