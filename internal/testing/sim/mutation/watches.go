package mutation

var watchModel = inPackage("kv/watch", "TestSessionMatchesModel")

var watchMutations = []Mutation{
	newMutation("Watches: a snapshot bypasses the subscriptions", randomSeeds,
		newEdit("kv/store/lifecycle.go", "lf.views.feed.RecordSnapshot(sn.State.Descriptor.Span, sn.State.LastWrite)", "")),
	newMutation("Watches: a replica that has left its stream is not reported", randomSeeds,
		newEdit("kv/store/view.go", "vp.reportView(old, old)", "")),
	newMutation("Watches: a removed replica is not reported", randomSeeds,
		newEdit("kv/store/watch.go", "vp.feed.RecordSpanEnd(old.Info.Descriptor.RangeID, old.Span)", "")),
	newMutation("Watches: a catch-up reads collected history", randomSeeds,
		newEdit("kv/watch/tracker.go", "case r.Threshold > after:", "case false:")),
	newMutation("Watches: a catch-up skips what a snapshot wrote to the base", inPackage("storage/history", "TestStoreOnMemoryEngineMatchesModel"),
		newEdit("storage/history/changes.go", "base.hasVersionsAbove(span, after)", "false")),
	newMutation("Watches: a replaced row expires", randomSeeds,
		newEdit("kv/watch/expiry_schedule.go", "versions.SelectExpirations(due)", "due, nil")),
	newMutation("Watches: a row that arrives after the search never expires", randomSeeds,
		newEdit("kv/watch/subscription.go", "if change.ExpiresAt > s.Resolved {", "if false {")),
	newMutation("Watches: a moved span repeats a part of its catch-up", watchModel,
		newEdit("kv/watch/assignment.go", "return p.Through", "return p.Resolved")),
	newMutation("Watches: a span without a replica is resolved", randomSeeds,
		newEdit("kv/watch/session.go", "min(s.unassignedAfter, piece.After)", "s.unassignedAfter")),
	newMutation("Watches: a dropped buffer is not read from storage", watchModel,
		newEdit("kv/watch/feed.go", "hlc.Timestamp(f.newestWrite.Load())", "cmp.Or(s.buffer.incompleteThrough, hlc.Timestamp(f.newestWrite.Load()))")),
	newMutation("Watches: a page is sent although its replica was removed meanwhile", inPackage("kv/watch", "TestRemovalDuringReadDiscardsPage"),
		newEdit("kv/watch/subscription.go", "if s.hasReadStorage {", "if false {")),
}
