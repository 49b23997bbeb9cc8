package placement

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// domain is a non-empty set of nodes that can fail together: a region or a zone.
type domain struct {
	nodes []meta.NodeID
	// share is the mean number of replicas that one range has in the domain, and maxShare the most.
	share, maxShare float64
	// zones divides a region.
	zones []*domain
}

// getNodeShare returns the fraction of all ranges that one node of a zone stores.
func (d *domain) getNodeShare() float64 { return d.share / float64(len(d.nodes)) }

// groupByRegion returns the regions of nodes, in name order, with their zones and their shares of the replicas.
// The shares leave each range in as many regions and zones as possible.
func groupByRegion(nodes []meta.NodeRecord) []*domain {
	regionsByName, zonesByID := make(map[meta.Region]*domain), make(map[meta.ZoneID]*domain)
	for _, node := range slices.SortedFunc(slices.Values(nodes), func(a, b meta.NodeRecord) int { return cmp.Compare(a.ID, b.ID) }) {
		region, zone := cmp.Or(regionsByName[node.Region], &domain{}), cmp.Or(zonesByID[node.GetZoneID()], &domain{})
		if len(zone.nodes) == 0 {
			regionsByName[node.Region], zonesByID[node.GetZoneID()], region.zones = region, zone, append(region.zones, zone)
		}
		region.nodes, zone.nodes = append(region.nodes, node.ID), append(zone.nodes, node.ID)
	}
	replicaCount := min(VoterCount, len(nodes))
	getMaxShare := func(domainCount int) float64 { return float64(max(1, replicaCount-domainCount+1)) }
	regions := make([]*domain, 0, len(regionsByName))
	for _, name := range slices.Sorted(maps.Keys(regionsByName)) {
		region := regionsByName[name]
		for _, zone := range region.zones {
			zone.maxShare = getMaxShare(len(zonesByID))
			region.maxShare = min(region.maxShare+zone.maxShare, getMaxShare(len(regionsByName)))
		}
		regions = append(regions, region)
	}
	assignShares(regions, float64(replicaCount))
	for _, region := range regions {
		assignShares(region.zones, region.share)
	}
	return regions
}

func listZones(regions []*domain) (zones []*domain) {
	for _, region := range regions {
		zones = append(zones, region.zones...)
	}
	return zones
}

// assignShares divides totalShare among domains in proportion to their node counts, up to the maxShare of each.
func assignShares(domains []*domain, totalShare float64) {
	remainingShare, remainingNodeCount := totalShare, 0
	for _, d := range domains {
		remainingNodeCount += len(d.nodes)
	}
	compareLimits := func(a, b *domain) int {
		return cmp.Compare(a.maxShare/float64(len(a.nodes)), b.maxShare/float64(len(b.nodes)))
	}
	for _, d := range slices.SortedStableFunc(slices.Values(domains), compareLimits) {
		d.share = min(d.maxShare, remainingShare*float64(len(d.nodes))/float64(remainingNodeCount))
		remainingShare -= d.share
		remainingNodeCount -= len(d.nodes)
	}
}
