package datadir

import (
	"errors"
	"path/filepath"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
)

// GetVersion returns the version in the identity file. Below clusterversion.Oldest, the directory needs Convert.
func (d *Directory) GetVersion() clusterversion.Version {
	d.identityMutex.Lock()
	defer d.identityMutex.Unlock()
	return d.version
}

// RaiseVersion durably sets the version, after which a binary that does not support it refuses the directory.
// It is safe for concurrent use.
func (d *Directory) RaiseVersion(version clusterversion.Version) error {
	d.identityMutex.Lock()
	defer d.identityMutex.Unlock()
	if version <= d.version {
		return nil
	}
	err := d.runRequiredWrite(func() error { return writeIdentity(filepath.Join(d.path, identityName), d.identity, version) })
	if err == nil {
		d.version = version
	}
	return err
}

// Convert raises a directory to clusterversion.Oldest, so that the releases without that version refuse it from then on.
// It precedes every write that they would misread. Recovery plans are readable from clusterversion.First on.
func (d *Directory) Convert() error {
	if plan, err := d.ReadPlan(); err != nil {
		return err
	} else if plan != nil && d.GetVersion() < clusterversion.First {
		return errors.New(`the previous release has not finished "tidemark recover" on this data directory; ` +
			"nothing has changed, so finish it with that release, and upgrade afterwards")
	}
	return d.RaiseVersion(clusterversion.Oldest)
}
