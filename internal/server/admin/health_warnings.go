package admin

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/clustertime"
	"github.com/tidemark-db/tidemark/internal/cluster/placement"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
)

// unavailabilityCauses completes a sentence for each index of directory.HealthCounts.UnavailableByFault.
var unavailabilityCauses = [meta.RangeFaultCount]string{
	meta.FaultNone:            "no majority of their voters is live and connected",
	meta.FaultMajorityBehind:  "a majority of their voters is down, lacks the data, applies no writes, or waits for a verifier",
	meta.FaultUnusableLease:   "their leader has no usable lease",
	meta.FaultTooFewVoters:    "their writes wait until they and the system group have three voters",
	meta.FaultNoLeaseholder:   "their live voters have elected no leaseholder",
	meta.FaultAwaitedVerifier: "a restarted replica waits for a verifier to confirm that its disk is current",
}

func listHealthWarnings(health system.Health) (warnings []string) {
	switch lead := health.ClockStep.Step.Lead.Round(time.Second); {
	case health.ClockStep.Decision == clustertime.Rejected:
		warnings = append(warnings, fmt.Sprintf("Most wall clocks are %v ahead of the cluster time, which an operator has rejected. Correct them.", lead))
	case health.ClockStep.Step.Lead != 0:
		warnings = append(warnings, fmt.Sprintf("A step of the cluster time by %v is pending, so rows with a TTL are refused. Most wall clocks show %s; %s.",
			lead, health.Time.Add(lead).Time().Format(time.RFC3339), meta.ClockStepAdvice))
	}
	for fault, rangeCount := range health.UnavailableByFault {
		if rangeCount > 0 {
			warnings = append(warnings, fmt.Sprintf("%d ranges are unavailable, because %s.", rangeCount, unavailabilityCauses[fault]))
		}
	}
	if health.HasDirectoryGap {
		warnings = append(warnings, "Some keys are unavailable, because the directory lists no range for them. After a restore of all nodes, run 'tidemark recover'.")
	}
	if len(health.LackingSystemVoters) > 0 {
		warnings = append(warnings, fmt.Sprintf("The system group is under-replicated: its voters on %s are absent or behind.", describeNodes(health.LackingSystemVoters)))
	} else if health.IsGroupUnderReplicated {
		warnings = append(warnings, "The system group is under-replicated: it has fewer than three voters.")
	}
	if len(health.AbsentVoters) > 0 {
		warnings = append(warnings, fmt.Sprintf("Ranges have voters on %s, which are not live, have been replaced or do not answer.", describeNodes(health.AbsentVoters)))
	} else if health.UnderReplicatedCount > 0 && len(warnings) == 0 {
		warnings = append(warnings, "Some ranges lack a voter, or have one that has not caught up or does not reach the others.")
	}
	if len(health.RequiredZones) > 0 {
		warnings = append(warnings, fmt.Sprintf("The loss of any of the zones %q would leave ranges or the system group without a majority. "+
			"Voters spread by themselves once three zones have nodes with space.", health.RequiredZones))
	}
	warnings = append(warnings, listRegionWarnings(health.RegionHealth)...)
	for _, region := range health.ReadOnlyRegions {
		if region.MissingRangeCount > 0 {
			warnings = append(warnings, fmt.Sprintf("%d ranges have no replica on a live node of the read-only region %q.", region.MissingRangeCount, region.Region))
		}
	}
	for _, gap := range health.StandbyGaps {
		if gap.NodeCount == 1 {
			warnings = append(warnings, fmt.Sprintf("Region %q has one node, so it keeps one replica of each range, although replicas-per-region is 2.", gap.Region))
		} else {
			warnings = append(warnings, fmt.Sprintf("%d ranges have fewer than two replicas on live nodes of region %q.", gap.RangeCount, gap.Region))
		}
	}
	// Every role sees these warnings, and a reader can release any hold whose ID it knows.
	for _, hold := range health.TimeStepHolds {
		warnings = append(warnings, fmt.Sprintf("A step of the cluster time may have expired rows early, so history is kept for %v more. "+
			"If the clocks are right, release that hold; 'tidemark hold list' has its ID.", hold.TTL.Round(time.Second)))
	}
	return warnings
}

// listRegionWarnings is silent about a cluster that names no region, such as one for development.
func listRegionWarnings(health system.RegionHealth) (warnings []string) {
	const risk = "can lose acknowledged writes or stop the cluster"
	switch {
	case len(health.RequiredRegions) == 0 || slices.Equal(health.VotingRegions, []meta.Region{meta.DefaultRegion}):
	case len(health.VotingRegions) < placement.DataRegionCount:
		warnings = append(warnings, fmt.Sprintf("Only the regions %q vote, so the loss of any of %q %s. Surviving the loss of a region takes nodes in three.",
			health.VotingRegions, health.RequiredRegions, risk))
	default:
		warnings = append(warnings, fmt.Sprintf("The loss of any of the regions %q %s. Voters spread by themselves once three regions have live nodes with space.",
			health.RequiredRegions, risk))
	}
	if len(health.KeptVoters) > 0 {
		warnings = append(warnings, fmt.Sprintf("The voters on %s are not replaced, because another region would get a majority. "+
			"Start those nodes, or add one with space in their region or a new one. To go on with two regions, decommission all nodes of the third.",
			describeNodes(health.KeptVoters)))
	}
	return warnings
}

// describeNodes keeps a warning short if a whole region fails.
func describeNodes(nodeIDs []meta.NodeID) string {
	const maxListedCount = 10
	if omittedCount := len(nodeIDs) - maxListedCount; omittedCount > 0 {
		return fmt.Sprintf("nodes %v and %d more", nodeIDs[:maxListedCount], omittedCount)
	}
	return fmt.Sprintf("nodes %v", nodeIDs)
}
