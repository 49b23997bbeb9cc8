package mutation

// upgradeMutations removes what lets a node go back to the previous release.
var upgradeMutations = []Mutation{
	newMutation("An upgrade is finalized before all nodes support it", randomSeeds,
		newEdit("cluster/system/state/upgrade.go", "len(blockers) > 0 {", "false {")),
	newMutation("A node's new binary activates its version", randomSeeds,
		newEdit("cluster/system/state/upgrade.go", "max(s.ActiveVersion, versions.Min)", "max(s.ActiveVersion, versions.Max)")),
}
