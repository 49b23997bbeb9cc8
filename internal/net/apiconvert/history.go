package apiconvert

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// GetTopologyHistory returns the history of the node of topology, whichever release that runs.
func GetTopologyHistory(topology *tidemarkv1.Topology) hlc.History {
	restarts, expiration := DecodeRestarts(topology.GetRestarts()), hlc.Timestamp(topology.GetAgeExpiration())
	if topology.GetIsClockEstimated() { // A saved clock can outlive the disks to which it belongs.
		expiration = 0
	} else if len(restarts) == 0 && topology != nil { // Commit 27f54bb7 lists none.
		restarts = hlc.Restarts{{MinStalenessTimestamp: hlc.Timestamp(topology.GetAgeFloor())}}
	}
	history := hlc.NewHistory(topology.GetGeneration(), DecodeRestarts(topology.GetUnrecordedRestarts()), restarts, expiration)
	history.IsLive = hlc.Timestamp(topology.GetAgeClock()) < expiration
	return history
}

// CheckHistory returns the answer of a node with the history present to a client that has seen the history seen, which may be nil.
func CheckHistory(present hlc.History, seen *tidemarkv1.History) *tidemarkv1.HistoryCheck {
	return &tidemarkv1.HistoryCheck{
		IsLost: present.HasLost(hlc.History{
			Generation: seen.GetGeneration(), Expiration: hlc.Timestamp(seen.GetExpiration()), IsRecorded: seen.GetIsRecorded(),
			Lineage:      wire.ConvertList(seen.GetLineage(), func(id int64) hlc.HistoryID { return hlc.HistoryID(id) }),
			CompleteFrom: hlc.HistoryID(seen.GetCompleteFrom()),
		}),
		History: &tidemarkv1.History{
			Generation: present.Generation, Expiration: int64(present.Expiration), IsRecorded: present.IsRecorded,
			Lineage:      wire.ConvertList(present.Lineage, func(id hlc.HistoryID) int64 { return int64(id) }),
			CompleteFrom: int64(present.CompleteFrom),
		},
	}
}
