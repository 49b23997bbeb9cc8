package replica

import (
	"bytes"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// Split gives the keys from Key upward to a new range on the same nodes.
type Split struct {
	Key     []byte
	RightID meta.RangeID
	// Timestamp is assigned like a write's, and is the previous write of both halves.
	Timestamp hlc.Timestamp
	// LeftCommits and RightCommits may be incomplete, or empty.
	LeftCommits, RightCommits Commits
	// IsUneven marks a split that lists commits although it is not by size.
	IsUneven bool
	// IsAutomatic marks a split that no operator has requested, and that a merge may therefore undo.
	IsAutomatic bool
}

func (c *Command) appendSplit(buffer []byte) []byte {
	buffer = wire.AppendBytes(buffer, c.Split.Key)
	buffer = wire.AppendInt(wire.AppendInt(buffer, c.Split.RightID), c.Split.Timestamp)
	if buffer = c.Split.RightCommits.appendTo(c.Split.LeftCommits.appendTo(buffer)); c.Split.IsUneven || c.Split.IsAutomatic {
		buffer = wire.AppendBool(buffer, c.Split.IsUneven)
	}
	if c.Split.IsAutomatic {
		buffer = wire.AppendBool(buffer, true)
	}
	return buffer
}

func (c *Command) decodeSplit(body []byte) error {
	decoder := wire.NewDecoder(body)
	c.Split = Split{
		Key:       decoder.ReadBytes(),
		RightID:   wire.ReadInt[meta.RangeID](decoder),
		Timestamp: wire.ReadInt[hlc.Timestamp](decoder),
	}
	c.Split.LeftCommits = decodeCommits(decoder)
	c.Split.RightCommits = decodeCommits(decoder)
	c.Split.IsUneven = decoder.HasMore() && decoder.ReadBool()
	c.Split.IsAutomatic = decoder.HasMore() && decoder.ReadBool()
	return decoder.Finish()
}

func (m *Machine) applySplitCommand(command *Command, _ Data, effect *Effect) (err error) {
	effect.Right, err = m.applySplit(command.Split)
	effect.IsRejected = effect.Right == nil
	return err
}

// applySplit returns the right half, or nil if the key does not divide the range, or divides a prepared part.
// The right half inherits no promise: it starts from the split's own timestamp.
func (m *Machine) applySplit(split Split) (*Machine, error) {
	span := m.State.Descriptor.Span
	if !span.ContainsKey(split.Key) || bytes.Equal(split.Key, span.Start) || m.Transactions.isDividedBy(split.Key) {
		return nil, nil
	}
	if err := m.advanceLastWrite(split.Timestamp); err != nil {
		return nil, err
	}
	leftDescriptor, rightDescriptor := m.State.Descriptor.CloneNextVersion(), m.State.Descriptor.CloneNextVersion()
	leftDescriptor.Span.End = split.Key
	rightDescriptor.RangeID, rightDescriptor.Span.Start = split.RightID, split.Key

	m.State.Descriptor = leftDescriptor.Pack()
	m.State.SizeBytes /= 2
	m.Retries.ReleaseExpired(split.Timestamp)
	right := &Machine{State: m.State, Retries: m.Retries.copyWithout(split.LeftCommits), Requests: m.Requests}
	m.Retries = m.Retries.copyWithout(split.RightCommits)
	right.State.Descriptor = rightDescriptor.Pack()
	m.Transactions.markCommitsDivided()
	right.Transactions = m.Transactions.CopySpan(rightDescriptor.Span, true)
	m.Transactions = m.Transactions.CopySpan(leftDescriptor.Span, false)
	right.State.AppliedIndex, right.State.AppliedTerm = InitialIndex, InitialTerm
	right.State.UnconfirmedSplits = nil
	right.State.IsStartReleased = split.IsAutomatic
	m.State.UnconfirmedSplits = append(slices.Clip(m.State.UnconfirmedSplits), SplitRecord{
		Entry:   EntryID{Index: m.State.AppliedIndex, Term: m.State.AppliedTerm},
		RightID: split.RightID, DescriptorVersion: rightDescriptor.Version, LeaseSequence: m.State.Lease.Sequence,
	})
	return right, nil
}
