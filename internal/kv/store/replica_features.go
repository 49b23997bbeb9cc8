package store

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// sizeState says how far state.SizeBytes can be trusted, for splits by size and for a full disk.
type sizeState struct {
	// isUnevenHalf asks for a measurement after a split that was not by size, which halves the estimate all the same.
	isUnevenHalf bool
	// sizeAccuracy matters only beside a full disk.
	sizeAccuracy sizeAccuracy
	// copiesExpireAt is when the retry records that such a split gave to both halves have expired, or zero.
	copiesExpireAt hlc.Instant
	// unmeasuredBytes is how far merges may have left state.SizeBytes too high.
	unmeasuredBytes int64
	// deletedKeyCount is the number of rows of unknown size that have left the base since the last measurement.
	deletedKeyCount int64
	// sweptBytes is the size of the expired rows that have left the base since then. SizeBytes omits them, but keeps the error of a split.
	sweptBytes int64
	// requestsDeletedAt is at or above the LastWrite at which request records were last deleted.
	requestsDeletedAt hlc.Timestamp
}

// splitOffState tracks the ranges that have split off while a member had no replica of them.
type splitOffState struct {
	// isSplitOff marks the right half of a split until a member first reports it missing.
	isSplitOff bool
	// isHeldBack is true from the refusal of a snapshot for a history hold until the next one is accepted.
	isHeldBack bool
	// splitOffRanges is keyed by start key. It is nil unless the disk has been full, or isHeldBack has been true.
	splitOffRanges map[string]splitOffRange
	// splitOffSearch is nil unless a snapshot or a removal has waited for it.
	splitOffSearch *splitOffSearch
	// contiguousVersion is a version of the range that the directory has listed together with all ranges that had split off.
	contiguousVersion meta.DescriptorVersion
}

// moveState tracks changes of the range's members.
type moveState struct {
	assignment *activeAssignment
	// unlistedSenders are senders that the applied descriptor does not list yet, so that replies can reach them.
	unlistedSenders []meta.Replica
	// listedVersion is that of the last directory entry that did not remove the replica, or zero. Periodic lookups fetch only newer ones.
	listedVersion meta.DescriptorVersion
	// listedNextReplicaID is the NextReplicaID of a descriptor that the directory has, or has superseded.
	listedNextReplicaID meta.ReplicaID
}
