package placement

import (
	"cmp"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// CompleteCopyset returns the voters of descriptor, followed by other nodes up to VoterCount if there are enough.
// A leaseholder uses it when a write cannot wait for its range's turn in Plan, which corrects the balance later.
// The ranges of one copyset get the same nodes, which keeps the peers few.
func CompleteCopyset(nodes []meta.NodeRecord, descriptor *meta.Descriptor) []meta.NodeID {
	var chosen []meta.NodeID
	regions, zones := make(map[meta.Region]bool), make(map[meta.ZoneID]bool)
	var candidates []meta.NodeRecord
	for _, record := range nodes {
		if member, isMember := descriptor.FindNode(record.ID); isMember && member.IsVoter() {
			chosen, regions[record.Region], zones[record.GetZoneID()] = append(chosen, record.ID), true, true
		} else if record.Membership <= meta.MembershipDraining && !record.IsReadOnly {
			candidates = append(candidates, record)
		}
	}
	for len(chosen) > 0 && len(chosen) < VoterCount && len(candidates) > 0 {
		best := slices.MinFunc(candidates, func(a, b meta.NodeRecord) int {
			// The unsigned difference orders the IDs cyclically, from the last chosen one.
			last := chosen[len(chosen)-1]
			_, isALearner := descriptor.FindNode(a.ID)
			_, isBLearner := descriptor.FindNode(b.ID)
			return cmp.Or(compareTrueFirst(a.IsLive, b.IsLive), compareTrueFirst(!regions[a.Region], !regions[b.Region]),
				compareTrueFirst(!zones[a.GetZoneID()], !zones[b.GetZoneID()]), compareTrueFirst(isALearner, isBLearner), cmp.Compare(a.ID-last, b.ID-last))
		})
		chosen, regions[best.Region], zones[best.GetZoneID()] = append(chosen, best.ID), true, true
		candidates = slices.DeleteFunc(candidates, func(record meta.NodeRecord) bool { return record.ID == best.ID })
	}
	return chosen
}
