package datadir

import (
	"encoding/json"
	"fmt"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// Identity says whose data a directory holds.
type Identity struct {
	// ClusterID is empty until the directory joins a cluster, and changes only in a recovery of copies at other addresses.
	ClusterID string `json:"cluster_id"`
	// Generation is that of the cluster in which the node has joined, or that a recovery has moved it to.
	Generation meta.ClusterGeneration `json:"generation,omitempty"`
	// GenerationStart is the write lower bound of the recovery that has started Generation. An earlier release drops it.
	GenerationStart hlc.Timestamp `json:"generation_start,omitempty"`
	// NodeID is zero until the node has joined, and again after its data was set aside.
	NodeID meta.NodeID `json:"node_id"`
	// StoreID is random. It makes joining idempotent.
	StoreID [16]byte `json:"store_id"`
	// CandidateAddress is the address for which StoreID was drawn. It is empty once the node has joined.
	CandidateAddress string      `json:"candidate_address,omitempty"`
	Region           meta.Region `json:"region"`
	// Seal is that of the seal file when the node joined or was recovered.
	Seal FileIdentity `json:"seal,omitzero"`
	// HasAlwaysHadPeers is true if the node has joined a cluster with other nodes, and has never started as the only one.
	HasAlwaysHadPeers bool `json:"has_always_had_peers,omitempty"`
	// HasRestartedAlone is true once the node has restarted as the only member of the system group, so that nothing proved its data current.
	HasRestartedAlone bool `json:"has_restarted_alone,omitempty"`
	// DivergedAddress is empty, or the address at which the node has found that its data has diverged from the cluster.
	DivergedAddress string `json:"diverged_address,omitempty"`
}

// identityFile keeps its checksum line and its version field in all versions. The version covers every file in the directory.
type identityFile struct {
	FormatVersion clusterversion.Version `json:"format_version"`
	Identity
}

func writeIdentity(path string, identity Identity, version clusterversion.Version) error {
	content, err := json.Marshal(identityFile{version, identity})
	if err != nil {
		return err
	}
	return writeChecksummed(path, append(content, '\n'))
}

func readIdentity(path string) (identity Identity, version clusterversion.Version, err error) {
	content, err := readChecksummed(path)
	if err != nil {
		return Identity{}, 0, err
	}
	var file identityFile
	err = json.Unmarshal(content, &file)
	if file.FormatVersion > clusterversion.Latest {
		return Identity{}, 0, fmt.Errorf("version mismatch: %s has format version %d, and this binary supports up to %d; use a newer release",
			path, file.FormatVersion, clusterversion.Latest)
	}
	if err != nil {
		return Identity{}, 0, fmt.Errorf("%s is corrupt: %w", path, err)
	}
	return file.Identity, file.FormatVersion, nil
}
