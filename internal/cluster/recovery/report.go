package recovery

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/settings"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/kv/store"
	"github.com/tidemark-db/tidemark/internal/server/node"
)

// Identity says which node a survivor is, and where it runs.
type Identity struct {
	ClusterID  string
	Generation meta.ClusterGeneration
	NodeID     meta.NodeID
	Self       system.JoinRequest
}

// Report is what one survivor knows.
type Report struct {
	Identity
	IsSuspended bool
	// IsCopy means that the data directory does not match its seal.
	IsCopy bool
	// AcknowledgedCounter is that of the store, or zero for a running node.
	AcknowledgedCounter meta.DiskCounter
	// IsDiskFull means that the node could not finish a recovery.
	IsDiskFull bool
	// PeerAddresses is where the node expects its peers. Without a system group, View lacks nodes that are new or have moved.
	PeerAddresses map[meta.NodeID]string
	// StagedGeneration is that of the plan that the node has staged and not committed, or zero.
	StagedGeneration meta.ClusterGeneration
	// StagedClusterID is the NewClusterID of that plan.
	StagedClusterID string
	// MaxExpiration is the furthest that any node can have extended its epoch by now, according to this node's clock.
	MaxExpiration hlc.Timestamp
	// HasClusterTime is false if that clock is the wall clock, because the machine has rebooted.
	HasClusterTime bool
	// WallTime is the node's wall clock, and FlagSettings has the values of its flags. An earlier release reports neither.
	WallTime     hlc.Timestamp
	FlagSettings settings.Values
	View         *system.View
	Store        store.Inventory
	Member       system.Inventory
	// Outcome is that of LoadOutcome.
	Outcome *Outcome
}

// NewReport returns a node's report without its inventories, which belong to the node's two threads.
func NewReport(identity Identity, view *system.View, config node.Config, clock *hlc.ClusterClock) *Report {
	reading := clock.GetReading(clock.ReadMonotonic())
	wallOffset, _ := clock.MeasureWallOffset()
	return &Report{
		Identity: identity, View: view, MaxExpiration: reading.Time.Add(config.System.LivenessTTL), HasClusterTime: reading.IsSynchronized(),
		WallTime: reading.Time.Add(wallOffset), FlagSettings: settings.Values{settings.Retention: config.Store.Retention},
	}
}

// TakeInventories completes the report of a node whose threads are not running.
func (r *Report) TakeInventories(stopped *node.Node) (err error) {
	r.Member, r.AcknowledgedCounter = stopped.Member.TakeInventory(), stopped.Store.GetAcknowledgedCounter()
	r.Store, err = stopped.Store.TakeInventory()
	return err
}

// findNewestView returns the node records with the highest version. reports is not empty.
func findNewestView(reports []*Report) *system.View {
	newest := reports[0].View
	for _, report := range reports {
		for _, view := range []*system.View{report.View, report.Member.View} {
			if view != nil && view.Version > newest.Version {
				newest = view
			}
		}
	}
	return newest
}
