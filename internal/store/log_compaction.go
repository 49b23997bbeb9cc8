package store

// compactLog drops the entries that every replica has applied.
func (r *localReplica) compactLog() {
	if r.leader != nil {
		r.compactableIndex = r.leader.followers.GetAllApplied(r.state.AppliedIndex)
	}
	r.group.Log.Compact(min(r.compactableIndex, r.state.AppliedIndex))
	if !r.isRetaining && r.group.Log.GetCompactedIndex() < r.state.AppliedIndex {
		r.isRetaining = true
		r.store.retention.retaining = append(r.store.retention.retaining, r)
	}
}

// limitRetainedLog drops applied entries while they exceed their budget. A follower that lacks them gets a snapshot.
func (s *Store) limitRetainedLog() {
	retention := &s.retention
	for count := len(retention.retaining); count > 0 && retention.logBytes > s.config.RetainedLogBytes; count-- {
		r := retention.retaining[0]
		retention.retaining[0], retention.retaining = nil, retention.retaining[1:]
		// Dropping the entries after a snapshot in flight would only call for another.
		if retention.logBytes < 2*s.config.RetainedLogBytes && s.outgoing.isSending(r) {
			retention.retaining = append(retention.retaining, r)
			continue
		}
		r.isRetaining = false
		r.group.Log.Compact(r.state.AppliedIndex)
	}
}
