// Package backupstate is the part of the system group's state that records the last backup, the unfinished restores and the last reverts.
package backupstate

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

// These limits keep the first chunk of a snapshot small.
const (
	maxRestoreCount = 16
	maxRevertCount  = 256
	maxChainIDBytes = 64
)

// ChainHoldPrefix starts the label of the hold that keeps the history for a chain's next run.
const ChainHoldPrefix = "backup chain "

// RestoreHoldPrefix starts the labels of the holds at a restore's start timestamp.
const RestoreHoldPrefix = "unfinished restore "

// IsHoldLabel reports whether label is that of a chain or a restore. Neither continues after a recovery.
func IsHoldLabel(label string) bool {
	return strings.HasPrefix(label, ChainHoldPrefix) || strings.HasPrefix(label, RestoreHoldPrefix)
}

// LateWriteWindow is the time after the end of a Restore in which a paused or cut-off node can still commit its rows.
const LateWriteWindow = 8 * time.Second

// Restore has found the keys with Prefix empty, and has not written all its rows yet.
type Restore struct {
	// ID is not zero, and differs between restores with different start timestamps. It is even if the restore has only an interval of the keys.
	ID        uint64
	ChainID   string
	Timestamp hlc.Timestamp
	Prefix    []byte
}

// Revert has finished. It lets a repeat of the command tell which versions may be its own.
type Revert struct {
	// ID is a digest of the command's options, and not zero.
	ID uint64
	// FirstAttemptAt precedes all its writes.
	FirstAttemptAt hlc.Timestamp
}

// State is replicated. Its zero value is that of a new or recovered cluster.
type State struct {
	// LastBackup is the highest timestamp of a complete backup, or zero.
	LastBackup hlc.Timestamp
	// Restores have disjoint prefixes. The slice is replaced, never modified.
	Restores []Restore
	// Reverts are the last that have finished. The slice is replaced, never modified.
	Reverts []Revert
}

// Command is a change of a State. Its zero fields have no effect.
type Command struct {
	LastBackup   hlc.Timestamp
	BeginRestore Restore
	EndRestoreID uint64
	FinishRevert Revert
}

// CheckArguments returns an error if c must not be proposed.
func (c Command) CheckArguments() error {
	if r := c.BeginRestore; len(r.ChainID) > maxChainIDBytes || len(r.Prefix) > meta.MaxKeyBytes {
		return meta.NewError(meta.CodeInvalidArgument, "chain_id has %d bytes and prefix has %d, expected at most %d and %d",
			len(r.ChainID), len(r.Prefix), maxChainIDBytes, meta.MaxKeyBytes)
	}
	return nil
}

// ApplyCommand returns a *meta.Error if the command's restore is refused.
func (s *State) ApplyCommand(c Command) error {
	s.LastBackup = max(s.LastBackup, c.LastBackup)
	if c.FinishRevert.ID != 0 && s.FindRevert(c.FinishRevert.ID).ID == 0 {
		s.Reverts = slices.Concat(s.Reverts[max(len(s.Reverts)+1-maxRevertCount, 0):], []Revert{c.FinishRevert})
	}
	s.Restores = slices.DeleteFunc(slices.Clone(s.Restores), func(r Restore) bool { return r.ID == c.EndRestoreID })
	switch other := s.FindRestore(c.BeginRestore.Prefix); {
	case c.BeginRestore.ID == 0 || c.BeginRestore.ID == other.ID:
		return nil
	case other.ID != 0:
		return other.NewConflictError()
	case len(s.Restores) >= maxRestoreCount:
		return meta.NewError(meta.CodeConditionFailed, "the cluster has %d unfinished restores, which is the limit", len(s.Restores))
	}
	s.Restores = append(s.Restores, c.BeginRestore)
	return nil
}

// HasRestore reports whether the restore with id is unfinished.
func (s *State) HasRestore(id uint64) bool {
	return slices.ContainsFunc(s.Restores, func(r Restore) bool { return r.ID == id })
}

// FindRestore returns a restore that shares a key with prefix, or the zero value.
func (s *State) FindRestore(prefix []byte) Restore {
	for _, r := range s.Restores {
		if bytes.HasPrefix(prefix, r.Prefix) || bytes.HasPrefix(r.Prefix, prefix) {
			return r
		}
	}
	return Restore{}
}

// FindRevert returns the zero value if no recorded revert has id.
func (s *State) FindRevert(id uint64) Revert {
	if index := slices.IndexFunc(s.Reverts, func(r Revert) bool { return r.ID == id }); index >= 0 {
		return s.Reverts[index]
	}
	return Revert{}
}

// GetHoldLabel returns the label of the holds at the restore's start timestamp.
func (r Restore) GetHoldLabel() string { return RestoreHoldPrefix + strconv.FormatUint(r.ID, 16) }

// NewConflictError refuses an operation that r excludes.
func (r Restore) NewConflictError() error {
	keys := "prefix"
	if r.ID%2 == 0 {
		keys = "an interval (--start, --end) within prefix"
	}
	return meta.NewError(meta.CodeConditionFailed, "the restore of %s %.64q at timestamp %s from backup chain %s is unfinished; "+
		"repeat its command, or run 'tidemark restore --cancel' with that --prefix", keys, r.Prefix, r.Timestamp, r.ChainID)
}

func (r Restore) toProto() *controlv1.RestoreRecord {
	return &controlv1.RestoreRecord{Id: r.ID, ChainId: r.ChainID, Timestamp: int64(r.Timestamp), Prefix: r.Prefix}
}

func parseRestore(m *controlv1.RestoreRecord) Restore {
	return Restore{ID: m.GetId(), ChainID: m.GetChainId(), Timestamp: hlc.Timestamp(m.GetTimestamp()), Prefix: m.GetPrefix()}
}

// toProto returns nil for the zero value, because an older node stops at the field.
func (r Revert) toProto() *controlv1.RevertRecord {
	if r == (Revert{}) {
		return nil
	}
	return &controlv1.RevertRecord{Id: r.ID, FirstAttemptAt: int64(r.FirstAttemptAt)}
}

func parseRevert(m *controlv1.RevertRecord) Revert {
	return Revert{ID: m.GetId(), FirstAttemptAt: hlc.Timestamp(m.GetFirstAttemptAt())}
}

// ToProto returns the message for s.
func (s *State) ToProto() *controlv1.BackupState {
	return &controlv1.BackupState{
		LastBackup: int64(s.LastBackup), Restores: wire.ConvertList(s.Restores, Restore.toProto), Reverts: wire.ConvertList(s.Reverts, Revert.toProto),
	}
}

// ParseState is the inverse of State.ToProto.
func ParseState(m *controlv1.BackupState) State {
	return State{
		LastBackup: hlc.Timestamp(m.GetLastBackup()), Restores: wire.ConvertList(m.GetRestores(), parseRestore), Reverts: wire.ConvertList(m.GetReverts(), parseRevert),
	}
}

// ToProto returns the message for c.
func (c Command) ToProto() *controlv1.BackupCommand {
	return &controlv1.BackupCommand{
		LastBackup: int64(c.LastBackup), BeginRestore: c.BeginRestore.toProto(), EndRestoreId: c.EndRestoreID, FinishRevert: c.FinishRevert.toProto(),
	}
}

// ParseCommand is the inverse of Command.ToProto.
func ParseCommand(m *controlv1.BackupCommand) Command {
	return Command{
		LastBackup: hlc.Timestamp(m.GetLastBackup()), BeginRestore: parseRestore(m.GetBeginRestore()), EndRestoreID: m.GetEndRestoreId(),
		FinishRevert: parseRevert(m.GetFinishRevert()),
	}
}
