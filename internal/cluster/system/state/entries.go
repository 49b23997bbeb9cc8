package state

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
)

// ApplyEntry applies the commands of a normal entry, and passes FinishCommand the refusal of each, or nil.
// It returns an error, and changes nothing, if it cannot decode them all.
func (s *State) ApplyEntry(entry []byte, finishCommand func(error)) error {
	commands, err := decodeEntry(entry)
	if err != nil {
		return err
	}
	for _, c := range commands {
		finishCommand(c.applyTo(s))
	}
	return nil
}

// UnappliedEntries is the end of a replica's log, which may or may not be committed.
type UnappliedEntries struct {
	commands        []loggedCommand
	entryCount      int
	hasMemberChange bool
}

// DecodeUnappliedEntries returns the first error together with the entries that it can decode.
func DecodeUnappliedEntries(entries []raftpb.Entry) (unapplied UnappliedEntries, firstErr error) {
	unapplied.entryCount = len(entries)
	for _, entry := range entries {
		if entry.Type != raftpb.EntryNormal {
			unapplied.hasMemberChange = true
			continue
		}
		decoded, err := decodeEntry(entry.Data)
		if err != nil && firstErr == nil {
			firstErr = fmt.Errorf("decode entry %d of the system log: %w", entry.Index, err)
		}
		unapplied.commands = append(unapplied.commands, decoded...)
	}
	return unapplied, firstErr
}

// MayEndAbsence reports whether one of the entries could start or end an epoch of the node, or change the membership.
func (u UnappliedEntries) MayEndAbsence(nodeID meta.NodeID) bool {
	return u.hasMemberChange || slices.ContainsFunc(u.commands, func(c loggedCommand) bool {
		heartbeat, isHeartbeat := c.(HeartbeatCommand)
		end, isEnd := c.(EndEpochCommand)
		return isHeartbeat && heartbeat.NodeID == nodeID || isEnd && end.NodeID == nodeID
	})
}

// PredictState returns the node records as they would be if unapplied committed. Its ViewVersion is an upper bound.
func (s *State) PredictState(unapplied UnappliedEntries) *State {
	predicted := decodeCore(wire.NewDecoder(s.EncodeCore()))
	for _, c := range unapplied.commands {
		switch c.(type) {
		case UpdateDirectoryCommand:
		case RemoveNodeCommand:
			predicted.ViewVersion++ // Its effect depends on the directory, which predicted lacks.
		default:
			_ = c.applyTo(predicted) // A refused command has no effect.
		}
	}
	if unapplied.hasMemberChange {
		predicted.ViewVersion += system.ViewVersion(len(predicted.Nodes) * unapplied.entryCount)
	}
	return predicted
}
