//go:build nextversion

package state

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"

	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

// The build tag nextversion adds a command and a field of the stored core, as a next release might. A binary without the tag
// refuses both. The rolling upgrade test in e2e searches the data directories for their values.

// nextVersionFieldNumber is in no schema.
const nextVersionFieldNumber = 1000

var (
	nextVersionEntry     = AppendCommand(nil, nextVersionCommand{})
	nextVersionCoreField = encodeNextVersionField("nextversion core")
)

// encodeNextVersionField repeats value, because the stamp at the end of each sector of the log can divide one copy.
func encodeNextVersionField(value string) []byte {
	return protowire.AppendString(protowire.AppendTag(nil, nextVersionFieldNumber, protowire.BytesType), value+value)
}

type nextVersionState struct {
	// isApplied is replicated. isCheckpointed is true once this process has started a checkpoint with its current value.
	isApplied, isCheckpointed bool
}

func (n *nextVersionState) appendToCore(core []byte) []byte {
	if n.isApplied {
		return append(core, nextVersionCoreField...)
	}
	return core
}

func (n *nextVersionState) cutFromCore(core []byte) []byte {
	core, n.isApplied = bytes.CutSuffix(core, nextVersionCoreField)
	return core
}

type nextVersionCommand struct{}

func (nextVersionCommand) applyTo(s *State) error {
	s.nextVersion = nextVersionState{isApplied: true}
	return nil
}

func (nextVersionCommand) toCommandProto() *controlv1.Command {
	m := &controlv1.Command{}
	m.ProtoReflect().SetUnknown(encodeNextVersionField("nextversion command"))
	return m
}

func decodeNextVersionEntry(entry []byte) []loggedCommand {
	if bytes.Equal(entry, nextVersionEntry) {
		return []loggedCommand{nextVersionCommand{}}
	}
	return nil
}

// GetNextVersionCommand returns nil once the command has applied.
func (s *State) GetNextVersionCommand() Command {
	if s.nextVersion.isApplied {
		return nil
	}
	return nextVersionCommand{}
}

// TakeNextVersionCheckpoint returns true once after each start and after the command.
func (s *State) TakeNextVersionCheckpoint() bool {
	isDue := !s.nextVersion.isCheckpointed
	s.nextVersion.isCheckpointed = true
	return isDue
}
