package meta

import (
	"slices"
	"unsafe"

	"github.com/tidemark-db/tidemark/internal/base/prefetch"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// Descriptor says which keys a range covers and where it is stored. It is immutable once shared.
// Span.Start is constant, because a merge ends the right range. The Version of the range that holds a key only grows.
type Descriptor struct {
	RangeID RangeID
	Version DescriptorVersion
	Span    Span
	// Replicas starts with those that vote while no node is down.
	Replicas      []Replica
	NextReplicaID ReplicaID
	// Incoming and Outgoing are zero unless the configuration is joint, in which a quorum is a majority of the old voters
	// and a majority of the new ones. If they differ, Incoming replaces Outgoing. If they are equal, that replica
	// was the sole voter, and all the other voters join it.
	Incoming, Outgoing ReplicaID
}

// MinRedundantVoterCount is the least number of voters that keeps a quorum after the loss of one.
const MinRedundantVoterCount = 3

// IsJoint reports whether the old voters differ from the new ones.
func (d *Descriptor) IsJoint() bool { return d.Incoming != 0 }

// IsOldVoter reports whether replica voted before the joint configuration, or votes if there is none.
func (d *Descriptor) IsOldVoter(replica Replica) bool {
	if d.IsJoint() && d.Incoming == d.Outgoing {
		return replica.ID == d.Outgoing
	}
	return replica.IsVoter() && replica.ID != d.Incoming
}

// IsNewVoter reports whether replica votes after the joint configuration, or votes if there is none.
func (d *Descriptor) IsNewVoter(replica Replica) bool {
	return replica.IsVoter() && (replica.ID != d.Outgoing || d.Incoming == d.Outgoing)
}

// CountOldVoters returns the number of replicas for which IsOldVoter is true. There are at least as many new voters.
func (d *Descriptor) CountOldVoters() int {
	voterCount := 0
	for _, replica := range d.Replicas {
		if d.IsOldVoter(replica) {
			voterCount++
		}
	}
	return voterCount
}

// ToleratesVoterLoss reports whether a quorum remains after the loss of any one voter.
func (d *Descriptor) ToleratesVoterLoss() bool { return d.CountOldVoters() >= MinRedundantVoterCount }

// ToleratesVoterLossAmong reports whether the voters for which isIncluded returns true are a quorum without any one of them.
func (d *Descriptor) ToleratesVoterLossAmong(isIncluded func(Replica) bool) bool {
	return !slices.ContainsFunc(d.Replicas, func(lost Replica) bool {
		return !d.HasQuorum(func(replica Replica) bool { return replica.ID != lost.ID && isIncluded(replica) })
	})
}

// HasQuorum reports whether the voters for which isIncluded returns true are a quorum.
func (d *Descriptor) HasQuorum(isIncluded func(Replica) bool) bool {
	var oldBalance, newBalance int
	for _, replica := range d.Replicas {
		if !replica.IsVoter() {
			continue
		}
		vote := -1
		if isIncluded(replica) {
			vote = 1
		}
		if d.IsOldVoter(replica) {
			oldBalance += vote
		}
		if d.IsNewVoter(replica) {
			newBalance += vote
		}
	}
	return oldBalance > 0 && newBalance > 0
}

// FindNode returns the replica on the given node.
func (d *Descriptor) FindNode(nodeID NodeID) (Replica, bool) {
	for _, replica := range d.Replicas {
		if replica.NodeID == nodeID {
			return replica, true
		}
	}
	return Replica{}, false
}

// FindReplica returns the replica with the given ID.
func (d *Descriptor) FindReplica(replicaID ReplicaID) (Replica, bool) {
	for _, replica := range d.Replicas {
		if replica.ID == replicaID {
			return replica, true
		}
	}
	return Replica{}, false
}

// HasRemoved reports whether replicaID was a member of the range and no longer is.
func (d *Descriptor) HasRemoved(replicaID ReplicaID) bool {
	_, isMember := d.FindReplica(replicaID)
	return !isMember && replicaID < d.NextReplicaID
}

// CountVoters returns the number of replicas with RoleVoter.
func (d *Descriptor) CountVoters() int {
	voterCount := 0
	for _, replica := range d.Replicas {
		if replica.IsVoter() {
			voterCount++
		}
	}
	return voterCount
}

// ListNonVoters returns the nodes of the replicas with RoleNonVoter.
func (d *Descriptor) ListNonVoters() (nodeIDs []NodeID) {
	for _, replica := range d.Replicas {
		if replica.IsNonVoter() {
			nodeIDs = append(nodeIDs, replica.NodeID)
		}
	}
	return nodeIDs
}

// CloneNextVersion returns a modifiable copy with the next version.
func (d *Descriptor) CloneNextVersion() *Descriptor {
	next := *d
	next.Version++
	next.Replicas = slices.Clone(d.Replicas)
	return &next
}

// AppendTo appends the descriptor's encoding to buffer.
func (d *Descriptor) AppendTo(buffer []byte) []byte {
	buffer = wire.AppendInt(buffer, d.RangeID)
	buffer = wire.AppendInt(buffer, d.Version)
	buffer = wire.AppendBytes(buffer, d.Span.Start)
	buffer = wire.AppendBytes(buffer, d.Span.End)
	buffer = wire.AppendInt(buffer, d.NextReplicaID)
	buffer = wire.AppendInt(wire.AppendInt(buffer, d.Incoming), d.Outgoing)
	buffer = wire.AppendInt(buffer, len(d.Replicas))
	for _, replica := range d.Replicas {
		buffer = wire.AppendInt(buffer, replica.NodeID)
		buffer = wire.AppendInt(buffer, replica.Role)
		buffer = wire.AppendInt(buffer, replica.ID)
	}
	return buffer
}

// packedDescriptor is one allocation for a descriptor with the usual number of replicas and short keys.
type packedDescriptor struct {
	Descriptor
	replicas [MinRedundantVoterCount]Replica
	keys     [48]byte
}

// Pack returns a deep copy that is one allocation, if its replicas and keys fit.
func (d *Descriptor) Pack() *Descriptor {
	packed := &packedDescriptor{Descriptor: *d}
	packed.Span = copySpan(packed.keys[:0], d.Span.Start, d.Span.End)
	packed.Replicas = slices.Clip(append(packed.replicas[:0], d.Replicas...))
	return &packed.Descriptor
}

// Prefetch loads the descriptor into the processor's cache, with its replicas and keys if it is a result of Pack.
func (d *Descriptor) Prefetch(batch *prefetch.Batch) {
	batch.AddBytes(unsafe.Pointer(d), int(unsafe.Sizeof(packedDescriptor{})))
}

// DecodeDescriptor consumes a descriptor. The result does not alias the decoder's buffer.
func DecodeDescriptor(decoder *wire.Decoder) *Descriptor {
	d := Descriptor{
		RangeID:       wire.ReadInt[RangeID](decoder),
		Version:       wire.ReadInt[DescriptorVersion](decoder),
		Span:          Span{Start: decoder.ReadBytes(), End: decoder.ReadBytes()},
		NextReplicaID: wire.ReadInt[ReplicaID](decoder),
		Incoming:      wire.ReadInt[ReplicaID](decoder),
		Outgoing:      wire.ReadInt[ReplicaID](decoder),
		Replicas:      make([]Replica, decoder.ReadCount()),
	}
	for i := range d.Replicas {
		d.Replicas[i] = Replica{
			NodeID: wire.ReadInt[NodeID](decoder),
			Role:   decodeReplicaRole(decoder),
			ID:     wire.ReadInt[ReplicaID](decoder),
		}
	}
	return d.Pack()
}

// DescriptorParts is the encoding of a descriptor, cut around its keys.
type DescriptorParts struct {
	RangeID RangeID
	Span
	head, tail []byte
}

// DecodeDescriptorHead consumes the range ID and the version with which the encoding of a Descriptor starts.
func DecodeDescriptorHead(decoder *wire.Decoder) RangeVersion {
	return RangeVersion{RangeID: wire.ReadInt[RangeID](decoder), Version: wire.ReadInt[DescriptorVersion](decoder)}
}

// SplitDescriptor cuts a valid encoding without decoding or allocating. The result aliases it.
func SplitDescriptor(encoding []byte) (parts DescriptorParts) {
	decoder := wire.NewDecoder(encoding)
	parts.RangeID = DecodeDescriptorHead(decoder).RangeID
	parts.head = encoding[:len(encoding)-decoder.GetRemainingSize()]
	parts.Start, parts.End, parts.tail = decoder.ReadBytes(), decoder.ReadBytes(), decoder.ReadRest()
	return parts
}

// AppendWithPrefix is the inverse of SplitDescriptor, and puts prefix before both keys.
func (p *DescriptorParts) AppendWithPrefix(buffer, prefix []byte) []byte {
	buffer = append(buffer, p.head...)
	for _, suffix := range [][]byte{p.Start, p.End} {
		buffer = append(append(wire.AppendInt(buffer, len(prefix)+len(suffix)), prefix...), suffix...)
	}
	return append(buffer, p.tail...)
}

// RangeInfo is a descriptor with a hint of its leaseholder. Of two values for one range, the higher
// Version has the newer descriptor, and the higher LeaseSequence has the newer hint.
type RangeInfo struct {
	Descriptor    *Descriptor
	Leaseholder   NodeID
	LeaseSequence LeaseSequence
}

// AppendTo appends the encoding of info to buffer.
func (info RangeInfo) AppendTo(buffer []byte) []byte {
	return AppendLeaseHint(info.Descriptor.AppendTo(buffer), info.Leaseholder, info.LeaseSequence)
}

// AppendLeaseHint turns the encoding of a Descriptor at the end of buffer into that of a RangeInfo.
func AppendLeaseHint(buffer []byte, leaseholder NodeID, sequence LeaseSequence) []byte {
	return wire.AppendInt(wire.AppendInt(buffer, leaseholder), sequence)
}

// DecodeRangeInfo consumes a RangeInfo. The result does not alias the decoder's buffer.
func DecodeRangeInfo(decoder *wire.Decoder) RangeInfo {
	return RangeInfo{
		Descriptor:    DecodeDescriptor(decoder),
		Leaseholder:   wire.ReadInt[NodeID](decoder),
		LeaseSequence: wire.ReadInt[LeaseSequence](decoder),
	}
}

// Supersedes reports whether d proves that the range of other has been merged into its neighbor.
func (d *Descriptor) Supersedes(other *Descriptor) bool {
	return d.RangeID != other.RangeID && d.Version > other.Version && d.Span.ContainsKey(other.Span.Start)
}

// IsColocatedWith reports whether both ranges have the same roles on the same nodes, and neither is changing its replicas.
func (d *Descriptor) IsColocatedWith(other *Descriptor) bool {
	return len(d.Replicas) == len(other.Replicas) && !d.IsJoint() && !other.IsJoint() && !slices.ContainsFunc(d.Replicas, func(member Replica) bool {
		counterpart, isFound := other.FindNode(member.NodeID)
		return !isFound || counterpart.Role != member.Role || member.IsLearner()
	})
}
