package faultsuite

// Scenarios lists every scenario.
var Scenarios = []Scenario{
	{
		Name: "random", Summary: "every fault, alone and in pairs, during transfers, splits, joins and decommissions, for --duration",
		nodeArguments: []string{"--retention=1m"}, run: runRandomFaults,
	},
	{
		Name: "retention", Summary: "overwrites and deletes with a 1-minute retention for --duration; disk and memory level off",
		scale: Scale{NodeCount: 3, KeyCount: 50_000, WritesPerSecond: 2000}, nodeArguments: []string{"--retention=1m"}, run: runRetention,
	},
}
