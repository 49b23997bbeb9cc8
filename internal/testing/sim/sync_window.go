package sim

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/raftutil"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// CounterSyncWindowCrash counts the power losses that raftObserver injects.
const CounterSyncWindowCrash Counter = "power loss in a sync window"

// raftObserver checks the Raft replicas of one process, and aims power losses at their unsynced state.
//
// A message that wrongly precedes a sync does harm only if that sync takes longer than the replies, and the power
// fails after the sender has acted on them. Faults at random times seldom line up that way. So a transition, which is
// the first message of a type that a replica sends in a term, may open a sync window: the disk stalls, and the power fails
// at a later transition or at the window's end.
type raftObserver struct {
	*oracle.RaftChecker
	owner *process
	// sentTerms has the term of the last transition of each kind.
	sentTerms      map[transitionKind]meta.Term
	isInSyncWindow bool
}

type transitionKind struct {
	groupID     meta.RangeID
	messageType raftpb.MessageType
}

func (p *process) newRaftObserver() *raftObserver {
	return &raftObserver{RaftChecker: p.machine.simulation.raftModel.NewProcessChecker(p.nodeID), owner: p, sentTerms: map[transitionKind]meta.Term{}}
}

// ObserveSend implements raftutil.Observer.
func (o *raftObserver) ObserveSend(groupID meta.RangeID, message *raftpb.Message) {
	o.RaftChecker.ObserveSend(groupID, message)
	if kind, term := (transitionKind{groupID, message.Type}), meta.Term(message.Term); o.sentTerms[kind] != term {
		o.sentTerms[kind] = term
		o.handleTransition()
	}
}

// ObserveApply implements raftutil.Observer.
func (o *raftObserver) ObserveApply(groupID meta.RangeID, entry *raftpb.Entry) {
	if o.RaftChecker.ObserveApply(groupID, entry); groupID == raftutil.SystemGroupID {
		o.owner.clockChecker.ObserveSystemEntry(meta.Term(entry.Term))
	}
}

func (o *raftObserver) handleTransition() {
	m, s := o.owner.machine, o.owner.machine.simulation
	switch {
	case !s.isInjectingFaults:
	case o.isInSyncWindow:
		if s.random.drawChance(50) {
			o.scheduleCrash()
		}
	case s.random.drawChance(s.parameters.syncWindowPercent):
		duration := s.random.drawDuration(0, 8*s.parameters.regionLatency+4*s.parameters.syncLatency+8*s.parameters.threadLatency)
		s.tracef("%v: the disk stalls until a power loss within %v", m, duration)
		s.recordFault(duration)
		o.isInSyncWindow, m.diskStalledUntil = true, max(m.diskStalledUntil, s.now+duration)
		o.owner.scheduleTask(duration, o.crashProcess)
	}
}

// scheduleCrash also loses what the current step sends to some peers, as if it were still in a socket's buffer.
func (o *raftObserver) scheduleCrash() {
	m, s := o.owner.machine, o.owner.machine.simulation
	for _, other := range s.machines {
		if s.random.drawChance(50) {
			s.cutOneWay(m, other, allChannels, time.Microsecond)
		}
	}
	o.owner.scheduleTask(0, o.crashProcess)
}

func (o *raftObserver) crashProcess() {
	m, s := o.owner.machine, o.owner.machine.simulation
	s.counts[CounterSyncWindowCrash]++
	m.restartAfter(s.random.drawSkewedDuration(s.parameters.maxFaultDuration, 12))
}
