package system

import (
	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/backupstate"
	"github.com/tidemark-db/tidemark/internal/cluster/directory"
	"github.com/tidemark-db/tidemark/internal/cluster/placement"
	"github.com/tidemark-db/tidemark/internal/cluster/settings"
	"github.com/tidemark-db/tidemark/internal/kv/peerhealth"
)

// NodeSummary describes one node.
type NodeSummary struct {
	Record meta.NodeRecord
	// IsDead is true while the node's replicas are being, or have been, replaced.
	IsDead        bool
	IsSystemVoter bool
	// IsWrittenOff means that restarted nodes have stopped waiting for the node.
	IsWrittenOff bool
	// Counts comes from the directory, and is the progress of a drain or a decommission.
	Counts directory.NodeCounts
	// Load is the node's last report, without HotRanges.
	Load meta.NodeLoad
	// Degradation is known only to the leader, and is nil for a healthy node.
	Degradation *peerhealth.Degradation
	// AwaitedNodes is set only while IsWrittenOff, to the other absent nodes that the system group or some range still waits for.
	AwaitedNodes []meta.NodeID
}

// Summary describes the cluster, as one member knows it.
type Summary struct {
	// Leader is zero if no leader is known.
	Leader     meta.NodeID
	RangeCount int
	// Health is known only to the leader. Any other member counts all ranges as under-replicated.
	Health
	// Nodes[i].Record.ID is i+1.
	Nodes            []NodeSummary
	LeasePreferences []placement.LeasePreference
	Upgrade          UpgradeSummary
	Backup           backupstate.State
	Settings         settings.Values
}

// SettingsSummary has the values that are in effect, and those of them that an operator has set.
type SettingsSummary struct{ Effective, Explicit settings.Values }

// UpgradeSummary is the progress of an upgrade.
type UpgradeSummary struct {
	ActiveVersion clusterversion.Version
	// TargetVersion is the highest version that any node supports, and at least ActiveVersion.
	TargetVersion clusterversion.Version
	// NodeVersions is from the last heartbeat of each node that can still run. It is zero before a node's first one.
	NodeVersions map[meta.NodeID]clusterversion.Range
	// BlockingNodes have not reported that they support TargetVersion.
	BlockingNodes []meta.NodeID
}
