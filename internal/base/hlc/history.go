package hlc

import "slices"

// maxFloorOffset is in nanoseconds. It is far below the liveness TTL, by which the floors of successive restarts differ.
const maxFloorOffset = 1 << 16

// ChooseFloorOffset returns the pseudorandom part of the HistoryID of a start or restart at now.
func ChooseFloorOffset(now Instant) Timestamp { return 1 + Timestamp(uint64(now)%(maxFloorOffset-1)) }

// HistoryID identifies one restart of the cluster time. It is the MinStalenessTimestamp of its readings: the highest
// expiration on the system group's disks, plus ChooseFloorOffset. So it also tells how much of the previous history
// the restart has kept, and two restarts on one snapshot differ.
type HistoryID = Timestamp

// History is what a node, a client, a cursor or a backup has seen of the cluster's past.
//
// Nodes that all boot on disk snapshots with their seals cannot tell that from a power loss. But they restart the
// cluster time, so their History contradicts one from after the snapshots. The zero value contradicts none.
type History struct {
	Generation uint32
	// Lineage ends with the current HistoryID. It has every ID of Generation from CompleteFrom to Expiration,
	// and may have earlier ones, also of former generations.
	Lineage      []HistoryID
	CompleteFrom HistoryID
	// Expiration is that of a committed heartbeat since the last restart, or zero.
	Expiration Timestamp
	// IsRecorded is true if the system group had recorded the current ID, or an earlier one.
	IsRecorded bool
	// IsMark is true if Lineage omits the earlier IDs, although they were known.
	IsMark bool
	// IsLive is true if the node that reports the History has not reached Expiration.
	IsLive bool
}

// NewHistory returns the History with the restarts of unrecorded, which may have gaps, and then those of complete.
func NewHistory(generation uint32, unrecorded, complete Restarts, expiration Timestamp) History {
	if len(complete) == 0 {
		return History{Generation: generation}
	}
	h := History{Generation: generation, CompleteFrom: complete[0].MinStalenessTimestamp, Expiration: expiration}
	for _, restart := range slices.Concat(unrecorded, complete) {
		h.Lineage = append(h.Lineage, restart.MinStalenessTimestamp)
	}
	return h
}

// GetID returns the current HistoryID, or zero.
func (h History) GetID() HistoryID {
	if len(h.Lineage) == 0 {
		return 0
	}
	return h.Lineage[len(h.Lineage)-1]
}

// RecordMark extends h by a later heartbeat. It ignores a mark that is not of the current ID.
func (h *History) RecordMark(mark HistoryMark) {
	if mark.ID == h.GetID() {
		h.Expiration, h.IsRecorded = max(h.Expiration, mark.Expiration), h.IsRecorded || mark.IsRecorded
	}
}

// HasLost reports whether h proves that the cluster has lost a part of seen, which must have existed before h was read.
// It is false for a node that only lags, and after a recovery, which reports its losses itself.
func (h History) HasLost(seen History) bool {
	if seen.Expiration == 0 || len(h.Lineage) == 0 || h.Generation > seen.Generation {
		return false
	}
	// No node is live at a restart or a recovery. One whose clocks have stood still can appear so, but is in the lineage.
	isBehind := h.Generation < seen.Generation || h.GetID() < seen.GetID()
	if isBehind && h.IsLive && !seen.IsMark && !slices.Contains(seen.Lineage, h.GetID()) {
		return true
	}
	if h.Generation != seen.Generation {
		return false
	}
	// Only a full list of restarts drops its first record.
	lacksRecord := seen.IsRecorded && h.CompleteFrom > seen.GetID() && !h.IsMark && len(h.Lineage) < maxRestartCount
	return lacksRecord || h.lacksRestartOf(seen) || seen.lacksRestartOf(h)
}

// lacksRestartOf reports whether other has a restart in the period for which h has all.
func (h History) lacksRestartOf(other History) bool {
	return slices.ContainsFunc(other.Lineage, func(id HistoryID) bool {
		return h.CompleteFrom-maxFloorOffset < id && id < max(h.Expiration, h.GetID()) && !slices.Contains(h.Lineage, id)
	})
}

// HistoryMark is the part of a History that a cursor or a backup stores.
type HistoryMark struct {
	ID         HistoryID
	Expiration Timestamp
	IsRecorded bool
}

// GetHistoryMark returns the mark of r, which is zero unless r is synchronized.
func (r Reading) GetHistoryMark() HistoryMark {
	if !r.IsSynchronized() {
		return HistoryMark{}
	}
	return HistoryMark{ID: r.MinStalenessTimestamp, Expiration: r.Expiration}
}

// ToHistory returns what m has seen of generation.
func (m HistoryMark) ToHistory(generation uint32) History {
	return History{Generation: generation, Lineage: []HistoryID{m.ID}, CompleteFrom: m.ID, Expiration: m.Expiration, IsRecorded: m.IsRecorded, IsMark: true}
}
