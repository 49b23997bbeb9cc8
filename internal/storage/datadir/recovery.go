package datadir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tidemark-db/tidemark/internal/base/atomicfile"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// GetGeneration returns the cluster generation of the node.
func (d *Directory) GetGeneration() meta.ClusterGeneration { return d.identity.Generation }

// SetGeneration durably changes the cluster generation.
func (d *Directory) SetGeneration(generation meta.ClusterGeneration) error {
	identity := d.identity
	identity.Generation = generation
	return d.setIdentity(identity)
}

func (d *Directory) getPlanPath() string { return filepath.Join(d.path, storeName, planName) }

// WritePlan durably replaces the encoded recovery plan.
func (d *Directory) WritePlan(encoded []byte) error {
	return writeChecksummed(d.getPlanPath(), encoded)
}

// ReadPlan returns the encoded recovery plan, or nil if there is none.
func (d *Directory) ReadPlan() ([]byte, error) {
	encoded, err := readChecksummed(d.getPlanPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return encoded, err
}

// RemovePlan durably removes the recovery plan.
func (d *Directory) RemovePlan() error {
	if err := os.Remove(d.getPlanPath()); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(filepath.Join(d.path, storeName))
}
