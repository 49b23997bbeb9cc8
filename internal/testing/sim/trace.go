package sim

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/store"
)

func (s *simulation) tracef(format string, arguments ...any) {
	if s.trace != nil {
		fmt.Fprintf(s.trace, "%10.6f %s\n", s.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// newLogger directs a node's log to the trace.
func (s *simulation) newLogger(m *machine) *slog.Logger {
	if s.trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	omitTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Attr{}
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(logWriter{m}, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: omitTime}))
}

type logWriter struct{ machine *machine }

func (w logWriter) Write(line []byte) (int, error) {
	w.machine.simulation.tracef("%v: %s", w.machine, strings.TrimSpace(string(line)))
	return len(line), nil
}

// traceReplicas traces the node's liveness and replicas, if they have changed since the last call.
func (p *process) traceReplicas() {
	s := p.machine.simulation
	if s.trace == nil {
		return
	}
	record, _ := p.node.GetView().GetNode(p.nodeID)
	lines := map[meta.RangeID]string{0: fmt.Sprintf("system: live %t, epoch %d, leader n%d, members %v",
		p.node.IsLive(), record.Epoch, p.node.Member.GetLeader(), p.node.GetView().ListMembers())}
	for rangeID := range p.tracedReplicas {
		if rangeID != 0 {
			lines[rangeID] = fmt.Sprintf("r%d is absent", rangeID)
		}
	}
	p.getStore().VisitReplicas(func(status store.ReplicaStatus) { lines[status.Range.Descriptor.RangeID] = describeReplica(status) })
	for _, rangeID := range slices.Sorted(maps.Keys(lines)) {
		if lines[rangeID] != p.tracedReplicas[rangeID] {
			s.tracef("%v: %s", p.machine, lines[rangeID])
		}
	}
	p.tracedReplicas = lines
}

func describeReplica(status store.ReplicaStatus) string {
	role := "follower"
	if status.IsServing {
		role = "serving"
	} else if status.IsLeader {
		role = "leader"
	}
	return fmt.Sprintf("%s term %d %s, lease %d of n%d/e%d, applied %d, announced %d, lag cause %s", describeRange(status.Range.Descriptor),
		status.Term, role, status.Range.LeaseSequence, status.Range.Leaseholder, status.LeaseEpoch, status.AppliedIndex, status.AnnouncedIndex, status.Cause)
}

// describeRange writes each replica as node/replica ID, with L after a learner, N after a non-voter, + after an incoming voter and - after an outgoing one.
func describeRange(descriptor *meta.Descriptor) string {
	var members []string
	for _, member := range descriptor.Replicas {
		text := fmt.Sprintf("n%d/%d", member.NodeID, member.ID)
		switch {
		case member.IsLearner():
			text += "L"
		case member.IsNonVoter():
			text += "N"
		case !descriptor.IsOldVoter(member):
			text += "+"
		case !descriptor.IsNewVoter(member):
			text += "-"
		}
		members = append(members, text)
	}
	return fmt.Sprintf("r%d [%s,%s) g%d %v", descriptor.RangeID, descriptor.Span.Start, descriptor.Span.End, descriptor.Version, members)
}
