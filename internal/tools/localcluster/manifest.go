package localcluster

import (
	"fmt"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// ManifestName is the name of the manifest in a cluster's directory.
const ManifestName = "cluster.json"

// Manifest is the content of cluster.json. One written by a user needs only the nodes' regions and addresses.
type Manifest struct {
	Nodes []Node `json:"nodes"`
	// CertsDirectory holds ca.crt and an administrator's client certificate. It is empty without TLS.
	CertsDirectory string `json:"certs_dir,omitempty"`
	// Sample describes the sample shipments, if they have been loaded.
	Sample Sample `json:"sample,omitzero"`
}

// Node describes one node process.
type Node struct {
	ID            meta.NodeID `json:"id"`
	Region        meta.Region `json:"region"`
	Address       string      `json:"address"`
	HTTPAddress   string      `json:"http_address"`
	PID           int         `json:"pid"`
	DataDirectory string      `json:"data_dir"`
	// Command restarts the node, on whatever DataDirectory then holds.
	Command []string `json:"command"`
}

// Sample holds the parameters with which the sample shipments were loaded.
type Sample struct {
	KeyCount   int `json:"keys"`
	RangeCount int `json:"ranges"`
	ValueBytes int `json:"value_size"`
}

// ReadManifest reads and validates a cluster.json.
func ReadManifest(path string) (Manifest, error) {
	manifest, err := readJSONFile[Manifest](path)
	if err != nil {
		return Manifest{}, err
	}
	if len(manifest.Nodes) == 0 {
		return Manifest{}, fmt.Errorf("%s lists no nodes", path)
	}
	for i, node := range manifest.Nodes {
		if node.Address == "" {
			return Manifest{}, fmt.Errorf("%s: nodes[%d] has no address", path, i)
		}
	}
	return manifest, nil
}
