package system

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/clustertime"
	"github.com/tidemark-db/tidemark/internal/cluster/collection"
	"github.com/tidemark-db/tidemark/internal/cluster/directory"
)

// RegionHealth says whether the cluster would survive the loss of a region. Its lists are in ascending order.
type RegionHealth struct {
	// VotingRegions is the result of placement.ListVotingRegions.
	VotingRegions []meta.Region
	// RequiredRegions are those without which a range or the system group has no majority.
	RequiredRegions []meta.Region
	// KeptVoters are the nodes whose voters stay for lack of a third region, although they are dead or being decommissioned.
	KeptVoters []meta.NodeID
}

// Health says whether the cluster would survive the loss of one more disk.
type Health struct {
	// UnderReplicatedCount is at least 1 while IsGroupUnderReplicated, so that one number decides whether a disk may be replaced.
	directory.HealthCounts
	// IsGroupUnderReplicated is true if the system group has too few voters, or has LackingSystemVoters.
	IsGroupUnderReplicated bool
	// LackingSystemVoters lists the voters of the system group that are absent or behind.
	LackingSystemVoters []meta.NodeID
	// AbsentVoters lists the nodes that vote in a range, and are not live, are replaced or do not answer.
	AbsentVoters []meta.NodeID
	// RequiredZones names the zones whose loss would leave a range or the system group without a majority.
	RequiredZones []string
	RegionHealth
	// HasDirectoryGap is true if some keys have been in no listed range for longer than a split explains. UnavailableCount is then at least 1.
	HasDirectoryGap bool
	// ClockStep has the lead of most wall clocks over Time, which is the cluster time.
	Time      hlc.Timestamp
	ClockStep clustertime.StepState
	// TimeStepHolds lists the holds that steps of the cluster time have added.
	TimeStepHolds []collection.Hold
	// ReadOnlyRegions is in ascending order. Their replicas have no part in the other fields.
	ReadOnlyRegions []ReadOnlyRegion
	// StandbyGaps is in ascending order of region.
	StandbyGaps []StandbyGap
}

// ReadOnlyRegion describes a region that has a non-voting replica of every range.
type ReadOnlyRegion struct {
	Region meta.Region
	// MissingRangeCount is the number of ranges without a non-voter on a live node of Region.
	MissingRangeCount int
}

// StandbyGap describes a region in which ranges have fewer replicas on live nodes than the setting replicas-per-region asks for.
type StandbyGap struct {
	Region     meta.Region
	RangeCount int
	// NodeCount is the number of nodes of Region that are not being decommissioned.
	NodeCount int
}
