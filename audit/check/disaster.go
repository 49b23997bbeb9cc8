package check

import (
	"slices"
)

// checkDisasterRecovery requires that the reported timestamp covers the writes from 3 s before the loss, that each key keeps
// its version at that timestamp or a later one, and that the new cluster generation starts above every timestamp that was read or written.
func checkDisasterRecovery(m *model, result *Result) {
	recovery := m.Recovery
	if recovery == nil {
		return
	}
	snapshot := &recovery.Snapshot
	for _, key := range snapshot.Keys {
		required := m.findNewestKnown(key, recovery.LostAt.Add(-followerStaleness))
		result.addObservation(required.Timestamp <= recovery.CompleteThrough, key, required, "is above", recovery.CompleteThrough)

		item, candidates := findItem(snapshot, key), m.versions[key][m.countVersions(key, recovery.CompleteThrough)-1:]
		isCommitted := slices.ContainsFunc(candidates, func(v *version) bool {
			return v.Value == item.Value && v.getConditionTimestamp() == item.Timestamp
		})
		isNewer := item.Value == "" || item.Timestamp > candidates[0].Timestamp
		result.addObservation(isCommitted || isNewer && m.findUnresolved(key, item.Value, snapshot.End) >= 0, key, item, "expected one of", candidates)

		newest := candidates[len(candidates)-1]
		result.addObservation(newest.Timestamp < snapshot.Timestamp, key, newest, "is above", snapshot.Timestamp)
	}
	for _, read := range m.successfulReads {
		if read.Timestamp > snapshot.Timestamp && read.End < snapshot.Start {
			result.addObservation(false, read, "is above", snapshot.Timestamp)
		}
	}
}
