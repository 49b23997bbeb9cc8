package recovery

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/kv/store"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

func convertStoreInventory(inventory *store.Inventory) *controlv1.StoreInventory {
	return &controlv1.StoreInventory{
		Replicas: wire.ConvertList(inventory.Replicas, convertReplicaInventory),
		Destroyed: wire.ConvertMap(inventory.Destroyed, func(rangeID meta.RangeID, id meta.ReplicaID) *controlv1.StoreInventory_DestroyedReplica {
			return &controlv1.StoreInventory_DestroyedReplica{RangeId: uint64(rangeID), ReplicaId: uint64(id)}
		}),
		HighestTimestamp: int64(inventory.HighestTimestamp),
		HighestThreshold: int64(inventory.HighestThreshold),
		LastExpiry:       int64(inventory.LastExpiry),
	}
}

func parseStoreInventory(v *wire.Validator, m *controlv1.StoreInventory) store.Inventory {
	return store.Inventory{
		Replicas: wire.ParseList(v, m.GetReplicas(), parseReplicaInventory),
		Destroyed: wire.ParseMap(m.GetDestroyed(), func(entry *controlv1.StoreInventory_DestroyedReplica) (meta.RangeID, meta.ReplicaID) {
			return meta.RangeID(entry.GetRangeId()), meta.ReplicaID(entry.GetReplicaId())
		}),
		HighestTimestamp: hlc.Timestamp(m.GetHighestTimestamp()),
		HighestThreshold: hlc.Timestamp(m.GetHighestThreshold()),
		LastExpiry:       hlc.Timestamp(m.GetLastExpiry()),
	}
}

func convertReplicaInventory(inventory store.ReplicaInventory) *controlv1.ReplicaInventory {
	return &controlv1.ReplicaInventory{
		Id:            uint64(inventory.ID),
		LastEntry:     convertEntryID(inventory.LastEntry),
		Applied:       convertRangeCopy(inventory.Applied),
		Logged:        wire.ConvertList(inventory.Logged, convertRangeCopy),
		Prefixes:      wire.ConvertList(inventory.Prefixes, convertLogPrefix),
		RefusesWrites: inventory.RefusesWrites,
	}
}

func parseReplicaInventory(v *wire.Validator, m *controlv1.ReplicaInventory) store.ReplicaInventory {
	return store.ReplicaInventory{
		ID:            meta.ReplicaID(m.GetId()),
		LastEntry:     parseEntryID(m.GetLastEntry()),
		Applied:       parseRangeCopy(v, m.GetApplied()),
		Logged:        wire.ParseList(v, m.GetLogged(), parseRangeCopy),
		Prefixes:      wire.ParseList(v, m.GetPrefixes(), parseLogPrefix),
		RefusesWrites: m.GetRefusesWrites(),
	}
}

func convertEntryID(id replica.EntryID) *controlv1.LogPosition {
	return &controlv1.LogPosition{Term: uint64(id.Term), Index: uint64(id.Index)}
}

func parseEntryID(m *controlv1.LogPosition) replica.EntryID {
	return replica.EntryID{Term: meta.Term(m.GetTerm()), Index: meta.LogIndex(m.GetIndex())}
}

func convertLogPrefix(prefix store.LogPrefix) *controlv1.LogPrefix {
	return &controlv1.LogPrefix{LastEntry: convertEntryID(prefix.LastEntry), Copies: wire.ConvertList(prefix.Copies, convertRangeCopy)}
}

func parseLogPrefix(v *wire.Validator, m *controlv1.LogPrefix) store.LogPrefix {
	return store.LogPrefix{LastEntry: parseEntryID(m.GetLastEntry()), Copies: wire.ParseList(v, m.GetCopies(), parseRangeCopy)}
}

func convertRangeCopy(c store.RangeCopy) *controlv1.RangeCopy {
	return &controlv1.RangeCopy{
		Info: c.Info.AppendTo(nil), Index: uint64(c.Index), Closed: int64(c.Closed), Transactions: convertTransactions(c.Transactions),
	}
}

func parseRangeCopy(v *wire.Validator, m *controlv1.RangeCopy) store.RangeCopy {
	return store.RangeCopy{
		Info:         parseRangeInfo(v, m.GetInfo()),
		Index:        meta.LogIndex(m.GetIndex()),
		Closed:       hlc.Timestamp(m.GetClosed()),
		Transactions: parseTransactions(m.GetTransactions()),
	}
}

func parseRangeInfo(v *wire.Validator, encoded []byte) meta.RangeInfo {
	decoder := wire.NewDecoder(encoded)
	info := meta.DecodeRangeInfo(decoder)
	v.Require(decoder.Finish() == nil)
	return info
}

func convertTransactions(inventory *store.TransactionInventory) *controlv1.TransactionInventory {
	if inventory == nil {
		return nil
	}
	return &controlv1.TransactionInventory{
		Prepared:         wire.ConvertList(inventory.Prepared, convertPart),
		Committed:        wire.ConvertList(inventory.Committed, convertPart),
		DeletedBound:     int64(inventory.Deleted),
		UnconfirmedBound: int64(inventory.Unconfirmed),
		MultiKeyBound:    int64(inventory.MultiKey),
		UnmarkedBound:    int64(inventory.Unmarked),
	}
}

func parseTransactions(m *controlv1.TransactionInventory) *store.TransactionInventory {
	if m == nil {
		return nil
	}
	return &store.TransactionInventory{
		Prepared:  wire.ConvertList(m.GetPrepared(), parsePart),
		Committed: wire.ConvertList(m.GetCommitted(), parsePart),
		CommitBounds: replica.CommitBounds{
			Deleted:     hlc.Timestamp(m.GetDeletedBound()),
			Unconfirmed: hlc.Timestamp(m.GetUnconfirmedBound()),
			MultiKey:    hlc.Timestamp(m.GetMultiKeyBound()),
			Unmarked:    hlc.Timestamp(m.GetUnmarkedBound()),
		},
	}
}

func convertPart(part store.PartInventory) *controlv1.PartInventory {
	return &controlv1.PartInventory{
		Attempt:    convertAttemptID(part.ID.Attempt),
		Index:      int64(part.ID.Index),
		Timestamp:  int64(part.Timestamp),
		ValidUntil: int64(part.ValidUntil),
		Anchors:    part.Anchors,
	}
}

func parsePart(m *controlv1.PartInventory) store.PartInventory {
	return store.PartInventory{
		ID:         meta.PartID{Attempt: parseAttemptID(m.GetAttempt()), Index: int(m.GetIndex())},
		Timestamp:  hlc.Timestamp(m.GetTimestamp()),
		ValidUntil: hlc.Timestamp(m.GetValidUntil()),
		Anchors:    m.GetAnchors(),
	}
}

func convertStoreRebuild(rebuild *store.Rebuild) *controlv1.StoreRebuild {
	return &controlv1.StoreRebuild{
		CommittedRangeIds: wire.ConvertInts[uint64](rebuild.CommittedRanges),
		Ranges:            wire.ConvertList(rebuild.Ranges, convertRebuiltRange),
		WriteLowerBound:   int64(rebuild.WriteLowerBound),
		LastIndexes: wire.ConvertMap(rebuild.LastIndexes, func(rangeID meta.RangeID, index meta.LogIndex) *controlv1.StoreRebuild_LastIndex {
			return &controlv1.StoreRebuild_LastIndex{RangeId: uint64(rangeID), Index: uint64(index)}
		}),
	}
}

func parseStoreRebuild(v *wire.Validator, m *controlv1.StoreRebuild) store.Rebuild {
	return store.Rebuild{
		CommittedRanges: wire.ConvertInts[meta.RangeID](m.GetCommittedRangeIds()),
		Ranges:          wire.ParseList(v, m.GetRanges(), parseRebuiltRange),
		WriteLowerBound: hlc.Timestamp(m.GetWriteLowerBound()),
		LastIndexes: wire.ParseMap(m.GetLastIndexes(), func(entry *controlv1.StoreRebuild_LastIndex) (meta.RangeID, meta.LogIndex) {
			return meta.RangeID(entry.GetRangeId()), meta.LogIndex(entry.GetIndex())
		}),
	}
}

func convertRebuiltRange(rebuilt store.RebuiltRange) *controlv1.RebuiltRange {
	return &controlv1.RebuiltRange{
		Info:           rebuilt.Info.AppendTo(nil),
		Closed:         int64(rebuilt.Closed),
		IsEmpty:        rebuilt.IsEmpty,
		OlderCopyCount: int64(rebuilt.OlderCopyCount),
		Decisions:      wire.ConvertList(rebuilt.Decisions, convertDecision),
	}
}

func parseRebuiltRange(v *wire.Validator, m *controlv1.RebuiltRange) store.RebuiltRange {
	return store.RebuiltRange{
		Info:           parseRangeInfo(v, m.GetInfo()),
		Closed:         hlc.Timestamp(m.GetClosed()),
		IsEmpty:        m.GetIsEmpty(),
		OlderCopyCount: int(m.GetOlderCopyCount()),
		Decisions:      wire.ConvertList(m.GetDecisions(), parseDecision),
	}
}

func convertDecision(decision store.PartDecision) *controlv1.PartDecision {
	return &controlv1.PartDecision{
		Attempt:         convertAttemptID(decision.ID.Attempt),
		Index:           int64(decision.ID.Index),
		PreparedAt:      int64(decision.PreparedAt),
		CommitTimestamp: int64(decision.CommitTimestamp),
	}
}

func parseDecision(m *controlv1.PartDecision) store.PartDecision {
	return store.PartDecision{
		ID:              meta.PartID{Attempt: parseAttemptID(m.GetAttempt()), Index: int(m.GetIndex())},
		PreparedAt:      hlc.Timestamp(m.GetPreparedAt()),
		CommitTimestamp: hlc.Timestamp(m.GetCommitTimestamp()),
	}
}
