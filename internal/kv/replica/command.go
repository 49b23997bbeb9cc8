package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/prefetch"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/lease"
)

// CommandKind says which fields of a Command are set.
type CommandKind uint8

// The kinds of command.
const (
	CommandNone CommandKind = iota // a new leader's empty entry
	CommandWrite
	CommandLease
	CommandSplit
	CommandChangeReplicas
	CommandExpireRequests
)

// The store prefetches the first prefetchedBytes of an entry, and Decode the rest up to maxPrefetchedBytes.
const prefetchedBytes, maxPrefetchedBytes = 384, 64 << 10

// encodedReadingWrite is the encoded kind of a CommandWrite that has a write for which ReadsStorage is true.
const encodedReadingWrite = 64

// EntryReadsStorage reports, without decoding entry, whether it has a write for which ReadsStorage is true.
// It is false for the entries of format 1.
func EntryReadsStorage(entry *raftpb.Entry) bool {
	return entry.Type == raftpb.EntryNormal && len(entry.Data) > 0 && entry.Data[0] == encodedReadingWrite
}

// Command is the content of one log entry.
type Command struct {
	Kind CommandKind
	// LeaseSequence is the lease under which the command was proposed. Under any other it has no effect.
	LeaseSequence meta.LeaseSequence
	// Writes are independent of each other, and in ascending order of timestamp.
	Writes []StampedWrite
	// Lease replaces the range's lease.
	Lease lease.Lease
	Split Split
	// Descriptor replaces the descriptor of the previous generation. It changes one replica,
	// or enters or leaves a joint configuration.
	Descriptor *meta.Descriptor
	Expiry     *RequestExpiry
}

// StampedWrite is a write with the timestamp that it got when it was appended.
type StampedWrite struct {
	meta.Write
	Timestamp hlc.Timestamp
}

// ReadsStorage reports whether applying the write reads Data.
func (w *StampedWrite) ReadsStorage() bool { return w.HasCondition || w.HasRequestID() }

// Split gives the keys from Key upward to a new range on the same nodes.
type Split struct {
	Key     []byte
	RightID meta.RangeID
	// Timestamp is assigned like a write's, and is the previous write of both halves.
	Timestamp hlc.Timestamp
	// LeftCommits and RightCommits may be incomplete, or empty.
	LeftCommits, RightCommits Commits
}

// Flags of an encoded write.
const (
	flagDelete uint8 = 1 << iota
	flagCondition
	// flagVersion1ID is only decoded. See convertVersion1ID.
	flagVersion1ID
	flagNonce
	flagRetry
	flagRequestID
)

// AppendTo appends the command's encoding to buffer.
func (c *Command) AppendTo(buffer []byte) []byte {
	kindOffset := len(buffer)
	buffer = wire.AppendInt(wire.AppendInt(buffer, c.Kind), c.LeaseSequence)
	switch c.Kind {
	case CommandWrite:
		buffer = wire.AppendInt(buffer, len(c.Writes))
		for i := range c.Writes {
			if buffer = c.Writes[i].appendTo(buffer); c.Writes[i].ReadsStorage() {
				buffer[kindOffset] = encodedReadingWrite
			}
		}
	case CommandLease:
		buffer = c.Lease.AppendTo(buffer)
	case CommandSplit:
		buffer = wire.AppendBytes(buffer, c.Split.Key)
		buffer = wire.AppendInt(wire.AppendInt(buffer, c.Split.RightID), c.Split.Timestamp)
		buffer = c.Split.RightCommits.appendTo(c.Split.LeftCommits.appendTo(buffer))
	case CommandChangeReplicas:
		buffer = c.Descriptor.AppendTo(buffer)
	case CommandExpireRequests:
		buffer = c.Expiry.appendTo(buffer)
	case CommandNone:
	}
	return buffer
}

// Decode replaces c, reusing the capacity of c.Writes. Keys and values alias data.
func (c *Command) Decode(data []byte) error {
	*c = Command{Writes: c.Writes[:0]}
	if len(data) == 0 {
		return nil
	}
	decoder := wire.NewDecoder(data)
	c.Kind, c.LeaseSequence = wire.ReadInt[CommandKind](decoder), wire.ReadInt[meta.LeaseSequence](decoder)
	switch c.Kind {
	case CommandWrite, encodedReadingWrite:
		c.Kind = CommandWrite
		// Each write's position depends on the previous one, so without this each is a cache miss of its own.
		prefetch.LoadWholeSlice(data[min(len(data), prefetchedBytes):min(len(data), maxPrefetchedBytes)])
		for count := decoder.ReadCount(); count > 0 && decoder.Err() == nil; count-- {
			c.Writes = append(c.Writes, decodeWrite(decoder))
		}
	case CommandLease:
		c.Lease = lease.Decode(decoder)
	case CommandSplit:
		c.Split = Split{
			Key:       decoder.ReadBytes(),
			RightID:   wire.ReadInt[meta.RangeID](decoder),
			Timestamp: wire.ReadInt[hlc.Timestamp](decoder),
		}
		c.Split.LeftCommits = decodeCommits(decoder)
		c.Split.RightCommits = decodeCommits(decoder)
	case CommandChangeReplicas:
		c.Descriptor = meta.DecodeDescriptor(decoder)
	case CommandExpireRequests:
		c.Expiry = decodeRequestExpiry(decoder)
	default:
		decoder.Fail()
	}
	return decoder.Finish()
}

// GetFirstTimestamp returns the lowest timestamp that the command was given, if it has any.
func (c *Command) GetFirstTimestamp() (hlc.Timestamp, bool) {
	if len(c.Writes) > 0 {
		return c.Writes[0].Timestamp, true
	}
	return c.Split.Timestamp, c.Kind == CommandSplit
}

// appendTo omits the fields that only affect the choice of Timestamp.
func (w *StampedWrite) appendTo(buffer []byte) []byte {
	var flags uint8
	if w.IsDelete {
		flags |= flagDelete
	}
	if w.HasCondition {
		flags |= flagCondition
	}
	switch {
	case w.Nonce != 0 && w.IsRetry:
		flags |= flagNonce | flagRetry
	case w.Nonce != 0:
		flags |= flagNonce
	case w.HasRequestID():
		flags |= flagRequestID
	}
	buffer = wire.AppendInt(wire.AppendInt(buffer, flags), w.Timestamp)
	buffer = wire.AppendBytes(wire.AppendBytes(buffer, w.Key), w.Value)
	buffer = wire.AppendInt(wire.AppendInt(buffer, w.IfTimestamp), w.MaxTimestamp)
	if flags&flagNonce != 0 {
		buffer = wire.AppendInt(w.Nonce.AppendTo(buffer), w.Expiration-w.Timestamp)
	} else if flags&flagRequestID != 0 {
		buffer = w.RequestID.AppendTo(buffer)
	}
	return buffer
}

func decodeWrite(decoder *wire.Decoder) (w StampedWrite) {
	flags := wire.ReadInt[uint8](decoder)
	w.IsDelete, w.HasCondition = flags&flagDelete != 0, flags&flagCondition != 0
	w.Timestamp = wire.ReadInt[hlc.Timestamp](decoder)
	w.Key, w.Value = decoder.ReadBytes(), decoder.ReadBytes()
	w.IfTimestamp, w.MaxTimestamp = wire.ReadInt[hlc.Timestamp](decoder), wire.ReadInt[hlc.Timestamp](decoder)
	switch {
	case flags&flagNonce != 0:
		w.Nonce, w.IsRetry = meta.DecodeNonce(decoder), flags&flagRetry != 0
		if w.Expiration = w.Timestamp + wire.ReadInt[hlc.Timestamp](decoder); w.Nonce == 0 {
			decoder.Fail()
		}
	case flags&flagRequestID != 0:
		w.RequestID = meta.DecodeRequestID(decoder)
	case flags&flagVersion1ID != 0:
		w.Nonce, w.Expiration, w.IsRetry = convertVersion1ID(meta.DecodeRequestDigest(decoder)), w.Timestamp.Add(version1Lifetime), true
	}
	return w
}

// DecodeEntry replaces command with the content of entry.
func DecodeEntry(entry *raftpb.Entry, command *Command) error {
	if entry.Type != raftpb.EntryConfChangeV2 {
		return command.Decode(entry.Data)
	}
	var change raftpb.ConfChangeV2
	if err := change.Unmarshal(entry.Data); err != nil {
		return err
	}
	return command.Decode(change.Context)
}
