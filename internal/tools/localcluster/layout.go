package localcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tidemark-db/tidemark/internal/base/atomicfile"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const layoutName = "layout.json"

// layout is what Start needs to reopen a directory. Unlike cluster.json, it exists before the first node does.
type layout struct {
	Nodes  []nodeLayout `json:"nodes"`
	Sample Sample       `json:"sample"`
	// IsLoaded is false until the cluster is initialized and holds the sample. Both steps may be repeated.
	IsLoaded bool `json:"is_loaded"`
}

type nodeLayout struct {
	Region meta.Region `json:"region"`
	// Port is zero until one is assigned.
	Port port `json:"port"`
}

// loadLayout reads the layout in config.Directory, or derives a new one from config.
func loadLayout(config *Config) (layout, error) {
	path := filepath.Join(config.Directory, layoutName)
	stored, err := readJSONFile[layout](path)
	if errors.Is(err, fs.ErrNotExist) {
		nodes := make([]nodeLayout, config.NodeCount)
		for i := range nodes {
			nodes[i].Region = config.Regions[i%len(config.Regions)]
		}
		return layout{Nodes: nodes, Sample: config.Sample}, nil
	}
	if err != nil {
		return layout{}, err
	}
	if len(stored.Nodes) == 0 {
		return layout{}, fmt.Errorf("%s lists no nodes", path)
	}
	return stored, nil
}

// assignPorts gives each node its previous port if that is available, and otherwise a new one.
func (l *layout) assignPorts(pool *portPool) error {
	for i, node := range l.Nodes {
		if node.Port != 0 && !pool.claimPort(node.Port) {
			l.Nodes[i].Port = 0
		}
	}
	for i := range l.Nodes {
		if l.Nodes[i].Port != 0 {
			continue
		}
		var err error
		if l.Nodes[i].Port, err = pool.allocatePort(); err != nil {
			return err
		}
	}
	return nil
}

func readJSONFile[T layout | Manifest](path string) (value T, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return value, err
	}
	if err := json.Unmarshal(content, &value); err != nil {
		return value, fmt.Errorf("parse %s: %w", path, err)
	}
	return value, nil
}

func writeJSONFile[T layout | Manifest](path string, value T) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.Replace(path, append(content, '\n'), 0o644)
}
