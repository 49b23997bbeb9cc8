package system

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/collection"
	"github.com/tidemark-db/tidemark/internal/cluster/settings"
)

// Inventory is what a replica of the group holds, as input to a recovery from a minority. It is zero on other nodes.
type Inventory struct {
	AppliedIndex meta.LogIndex
	View         *View
	// HighestExpiration is at or above every expiration that the replica has applied or logged.
	HighestExpiration hlc.Timestamp
	NextRangeID       meta.RangeID
	// EncodedCore is the state without its ranges.
	EncodedCore []byte
	// Holds are the history holds that the replica has applied or logged.
	Holds []collection.Hold
}

// Rebuild is the group's state at the start of a new cluster generation.
type Rebuild struct {
	ClusterID string
	// View has the records of all nodes, whose members are the voters.
	View     *View
	StoreIDs map[meta.NodeID]StoreID
	// Ranges is the whole directory.
	Ranges      []meta.RangeInfo
	NextRangeID meta.RangeID
	// EncodedCore is that of an Inventory, or empty. It supplies the lease preferences and the settings.
	EncodedCore []byte
	// Holds are those of all inventories.
	Holds []collection.Hold
	// MaxThreshold is at or above every collection threshold of the survivors. It is zero only in a plan that an earlier release has staged.
	MaxThreshold hlc.Timestamp
	// TimeStep is zero in a plan that an earlier release has staged.
	TimeStep collection.RecoveryStep
	// FlagSettings has the values of each survivor's flags. It is empty if the command or a survivor has an earlier release.
	FlagSettings map[meta.NodeID]settings.Values
}
