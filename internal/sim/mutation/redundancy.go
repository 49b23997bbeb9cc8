package mutation

// redundancyMutations removes what lets a cluster of three nodes survive the loss of any one disk.
var redundancyMutations = []Mutation{
	newMutation("Only the last 32 splits are recorded", randomSeeds,
		newEdit("store/split.go", "r.pruneSplitRecords()", "r.state.UnconfirmedSplits = r.state.UnconfirmedSplits[max(len(r.state.UnconfirmedSplits)-32, 0):]")),
	newMutation("A split's record is dropped before its right half has committed an entry", inPackage("sim", "TestRangeSurvivesMissedSplitsAndALostDisk"),
		newEdit("store/split_records.go", "AppliedIndex > replica.InitialIndex", "AppliedIndex >= replica.InitialIndex")),
	newMutation("Split records accumulate", inPackage("store", "TestSplitRecordLastsUntilItsRightHalfCommits"),
		newEdit("store/split.go", "r.pruneSplitRecords()", "")),
}
