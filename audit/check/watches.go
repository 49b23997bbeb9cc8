package check

import (
	"math"
	"slices"

	"github.com/tidemark-db/tidemark/audit/history"
)

// checkWatchCompleteness requires that each write is delivered by the batch that resolves its timestamp.
// A watch from now has the writes that began after its first batch, and those above its first resolved timestamp.
func checkWatchCompleteness(m *model, result *Result) {
	for _, watch := range m.Watches {
		deliveredAt := map[history.Item]history.Timestamp{} // The highest resolved timestamp before the first delivery.
		var resolved history.Timestamp
		firstResolved := history.Timestamp(math.MaxInt64)
		for _, batch := range watch.Batches {
			for _, change := range batch.Changes {
				if _, isRepeated := deliveredAt[change]; !isRepeated {
					deliveredAt[change] = resolved
				}
			}
			if batch.Resolved != 0 {
				resolved, firstResolved = max(resolved, batch.Resolved), min(firstResolved, batch.Resolved)
			}
		}
		for _, key := range watch.Keys {
			for _, v := range m.versions[key][:m.countVersions(key, resolved)] {
				if v.Write == nil || v.IsInferred || v.Timestamp <= firstResolved && v.Write.Calls[0].Start <= watch.Batches[0].ReceivedAt {
					continue
				}
				earlierResolved, isDelivered := deliveredAt[history.Item{Key: key, Value: v.Value, Timestamp: v.Timestamp}]
				result.addObservation(isDelivered && earlierResolved < v.Timestamp,
					watch.Gateway, watch.Interface, watch.Batches[0], "is delivered", isDelivered, "after", earlierResolved, v)
			}
		}
	}
}

// checkWatchedChanges requires that each change is a committed write of a watched key, or one whose outcome is unknown.
func checkWatchedChanges(m *model, result *Result) {
	for _, watch := range m.Watches {
		for _, batch := range watch.Batches {
			for _, change := range batch.Changes {
				v := m.findVersion(change.Key, change.Timestamp)
				isCommitted := v.Timestamp == change.Timestamp && v.Value == change.Value
				// No read tells the timestamp of a delete.
				isAmbiguous := m.findUnresolved(change.Key, change.Value, batch.ReceivedAt) >= 0 ||
					change.Value == "" && slices.ContainsFunc(m.versions[change.Key], func(v *version) bool {
						return v.IsInferred && v.Write.Calls[0].Start < batch.ReceivedAt
					})
				result.addObservation(slices.Contains(watch.Keys, change.Key) && (isCommitted || isAmbiguous), watch.Gateway, watch.Interface, change, "expected", v)
			}
		}
	}
}
