package sim

import "github.com/tidemark-db/tidemark/internal/base/meta"

// Counter names something that a run may reach. Counters show that the checks had something to check.
type Counter string

// Counts holds the occurrences of each Counter.
type Counts map[Counter]uint64

// Counters other than those of errors.
const (
	CounterAcknowledgedWrite     Counter = "write acknowledged"
	CounterAmbiguousWrite        Counter = "write acknowledged after an ambiguous attempt"
	CounterFollowerRead          Counter = "read served by a follower"
	CounterScan                  Counter = "scan or count started"
	CounterAggregate             Counter = "aggregate started"
	CounterStrongRead            Counter = "read served as strong"
	CounterOnDemandRead          Counter = "read closed on demand"
	CounterReadAcrossDeletion    Counter = "read overlapping a deletion"
	CounterReadInvalidated       Counter = "read refused after opening storage"
	CounterElection              Counter = "election"
	CounterTakeover              Counter = "lease takeover"
	CounterTransfer              Counter = "lease transfer"
	CounterSplit                 Counter = "split"
	CounterMissedSplit           Counter = "split missed in a run of splits"
	CounterSnapshot              Counter = "snapshot"
	CounterStreamedEntry         Counter = "entry in a catch-up stream"
	CounterDelayedAppend         Counter = "append delayed for credit"
	CounterFullUpdate            Counter = "full update"
	CounterRangeDelete           Counter = "acknowledged deletion of an interval"
	CounterExpiringPut           Counter = "acknowledged put with a TTL"
	CounterDeletion              Counter = "commit deleting versions"
	CounterExcision              Counter = "merged generations"
	CounterCheckpoint            Counter = "process with a checkpoint"
	CounterFailedSync            Counter = "failed sync"
	CounterEmptyDisk             Counter = "empty disk"
	CounterEmptyDiskWhileGrowing Counter = "empty disk while forming or growing"
	CounterOldDiskDetected       Counter = "old disk detected"
	CounterDecommission          Counter = "decommission"
	CounterAvailableRange        Counter = "range available under a lasting fault"
)

// getErrorCounter returns the counter of the requests that were refused with code.
func getErrorCounter(code meta.Code) Counter { return "error " + Counter(code) }

// Add adds other to c.
func (c Counts) Add(other Counts) {
	for counter, count := range other {
		c[counter] += count
	}
}

// collectCounts adds the store's own counts, at the end of the process or of the run.
func (p *process) collectCounts() {
	if p.node == nil {
		return
	}
	status := p.getStore().GetStatus()
	p.machine.simulation.counts.Add(Counts{
		CounterElection: status.ElectionCount, CounterTakeover: status.TakeoverCount, CounterTransfer: status.TransferCount,
		CounterSplit: status.SplitCount, CounterSnapshot: status.SnapshotCount, CounterFullUpdate: status.FullUpdateCount,
		CounterMerge: status.RangeMergeCount, CounterAbortedMerge: status.AbortedRangeMergeCount, CounterDelayedAppend: status.DelayedAppendCount, CounterStreamedEntry: status.CatchUpEntryCount,
		CounterPartRecovery: status.TransactionRecoveryCount, CounterCheckpoint: min(p.machine.disk.storeLog.GetOldestSegment(), 1),
		CounterCertifiedCheck: status.CertifiedCheckCount,
	})
}
