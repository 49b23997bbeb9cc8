package datadir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tidemark-db/tidemark/internal/base/atomicfile"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const outcomeName = "recovery-outcome"

// GetGeneration returns the cluster generation of the node.
func (d *Directory) GetGeneration() meta.ClusterGeneration { return d.identity.Generation }

// SetGeneration durably changes the cluster generation and Identity.GenerationStart.
func (d *Directory) SetGeneration(generation meta.ClusterGeneration, start hlc.Timestamp) error {
	identity := d.identity
	identity.Generation, identity.GenerationStart = generation, start
	return d.setIdentity(identity)
}

// CommitRecovery durably changes the cluster ID and generation. The directory is no copy afterwards.
func (d *Directory) CommitRecovery(clusterID string, generation meta.ClusterGeneration) error {
	identity := d.identity
	if clusterID != identity.ClusterID {
		if err := d.FormerClusterIDs.AddValue(identity.ClusterID); err != nil {
			return err
		}
	}
	identity.ClusterID, identity.Generation = clusterID, generation
	return d.sealIdentity(identity)
}

func (d *Directory) getPlanPath() string { return filepath.Join(d.path, storeName, planName) }

// WritePlan durably replaces the encoded recovery plan.
func (d *Directory) WritePlan(encoded []byte) error {
	return d.runRequiredWrite(func() error { return writeChecksummed(d.getPlanPath(), encoded) })
}

// ReadPlan returns the encoded recovery plan, or nil if there is none.
func (d *Directory) ReadPlan() ([]byte, error) { return readIfPresent(d.getPlanPath()) }

// RemovePlan durably removes the recovery plan.
func (d *Directory) RemovePlan() error { return removeDurably(d.getPlanPath()) }

func (d *Directory) getOutcomePath() string { return filepath.Join(d.path, storeName, outcomeName) }

// WriteOutcome durably replaces the encoded outcome of a recovery.
func (d *Directory) WriteOutcome(encoded []byte) error {
	return d.runRequiredWrite(func() error { return writeChecksummed(d.getOutcomePath(), encoded) })
}

// ReadOutcome returns the encoded outcome of a recovery, or nil if there is none.
func (d *Directory) ReadOutcome() ([]byte, error) { return readIfPresent(d.getOutcomePath()) }

// RemoveOutcome durably removes the outcome of a recovery, if there is one.
func (d *Directory) RemoveOutcome() error { return removeDurably(d.getOutcomePath()) }

func readIfPresent(path string) ([]byte, error) {
	encoded, err := readChecksummed(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return encoded, err
}

func removeDurably(path string) error {
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return atomicfile.SyncDirectory(filepath.Dir(path))
}
