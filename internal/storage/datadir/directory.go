// Package datadir owns the layout of a node's data directory:
//
//	identity            format version, cluster, node and store identifiers
//	seal                an empty file, whose birth time distinguishes the directory from its copies
//	nodes               the last persisted node records, with which a restarting node finds its peers
//	former-clusters     the cluster IDs that recoveries of copies have replaced, if any
//	ballast             space that the node frees when the disk is full
//	store/engine/       the storage engine
//	store/log/          the Raft log of all ranges
//	store/system-log/   the system group's log
//	store/addresses     the node's --advertise addresses since it was last live, if it has ever changed that flag
//	store/joining       an empty file, from the join until the node has first been ready
//	store/recovery-plan the node's part of an unfinished recovery; store/recovery-outcome then holds its unprinted report
//	set-aside-*/        former store directories, which are never read or deleted
//
// The identity file is the commit point of joining. Until it names a node ID, nothing under store/ counts;
// from then on, all of it must exist.
package datadir

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/base/atomicfile"
	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const (
	identityName  = "identity"
	nodesName     = "nodes"
	ballastName   = "ballast"
	agesName      = "ages"
	planName      = "recovery-plan"
	storeName     = "store"
	directoryMode = 0o700
)

// Directory is a locked data directory.
type Directory struct {
	// FormerClusterIDs are those that CommitRecovery has replaced.
	FormerClusterIDs StringList
	// AdvertisedAddresses are those that the system group may have recorded for the node, besides that of ReadNodes.
	AdvertisedAddresses StringList

	path     string
	lock     io.Closer
	identity Identity
	isCopy   bool
	version  clusterversion.Version
	// identityMutex serializes the writes of the identity file, and guards version.
	identityMutex sync.Mutex
	// runRequiredWrite runs the writes of the identity.
	runRequiredWrite func(write func() error) error
}

// Open creates or locks the directory at path, and checks that it is complete and belongs to region.
func Open(path string, region meta.Region) (*Directory, error) {
	if err := atomicfile.CreateDirectory(path, directoryMode); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	lock, err := atomicfile.LockDirectory(path)
	if err != nil {
		return nil, fmt.Errorf("data %w", err)
	}
	directory := &Directory{path: path, lock: lock, runRequiredWrite: func(write func() error) error { return write() }}
	if err = directory.loadIdentity(region); err == nil {
		err = directory.loadLists()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("data directory %s: %w", path, err), lock.Close())
	}
	return directory, nil
}

func (d *Directory) loadIdentity(region meta.Region) error {
	var err error
	d.identity, d.version, err = readIdentity(filepath.Join(d.path, identityName))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		if err := d.checkEmpty(); err != nil {
			return err
		}
		d.version = clusterversion.Oldest
		return d.ResetIdentity()
	case err != nil:
		return err
	case d.identity.NodeID == 0:
		d.version = max(d.version, clusterversion.Oldest)
		return d.setStoreAside("set-aside-unjoined")
	case d.identity.Region != region:
		return fmt.Errorf("node %d joined in region %q, but --region is %q", d.identity.NodeID, d.identity.Region, region)
	}
	if err := d.checkComplete(); err != nil {
		return err
	}
	if d.version == 1 {
		if err := d.checkMigrationSpace(); err != nil {
			return err
		}
	}
	return d.checkSeal()
}

func (d *Directory) loadLists() error {
	return errors.Join(d.FormerClusterIDs.loadValues(d, filepath.Join(d.path, "former-clusters")),
		d.AdvertisedAddresses.loadValues(d, filepath.Join(d.path, storeName, "addresses")))
}

func (d *Directory) checkEmpty() error {
	entries, err := os.ReadDir(d.path)
	for _, entry := range entries {
		switch name := entry.Name(); {
		case name == storeName || name == nodesName || name == ballastName:
			return fmt.Errorf("it holds %q but no %q file; %s", name, identityName, recoveryAdvice)
		case name != "lost+found" && !strings.HasPrefix(name, "."+identityName):
			return fmt.Errorf("it is not empty (it holds %q) and is not a Tidemark data directory", name)
		}
	}
	return err
}

const recoveryAdvice = "restore the directory, or start on an empty one to join under a new node ID"

// checkComplete keeps a node that has lost part of its data from starting afresh under its old ID.
func (d *Directory) checkComplete() error {
	for _, path := range []string{d.GetEnginePath(), d.GetLogPath(), d.GetSystemLogPath()} {
		entries, err := os.ReadDir(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if len(entries) == 0 {
			return fmt.Errorf("%s of node %d is missing or empty; %s", path, d.identity.NodeID, recoveryAdvice)
		}
	}
	return nil
}

// GuardWrites passes the writes without which the node cannot run to runWrite, which may repeat them.
func (d *Directory) GuardWrites(runWrite func(write func() error) error) {
	d.runRequiredWrite = runWrite
}

// Close releases the lock.
func (d *Directory) Close() error { return d.lock.Close() }

// GetIdentity returns the current identity.
func (d *Directory) GetIdentity() Identity { return d.identity }

// GetEnginePath returns the storage engine's directory.
func (d *Directory) GetEnginePath() string { return filepath.Join(d.path, storeName, "engine") }

// GetWorkingSetPath returns the file of the read cache's keys.
func (d *Directory) GetWorkingSetPath() string {
	return filepath.Join(d.path, storeName, "working-set")
}

// GetBallastPath returns the file of package diskspace.
func (d *Directory) GetBallastPath() string { return filepath.Join(d.path, ballastName) }

// GetLogPath returns the directory of the ranges' Raft log.
func (d *Directory) GetLogPath() string { return filepath.Join(d.path, storeName, "log") }

// GetSystemLogPath returns the directory of the system group's log.
func (d *Directory) GetSystemLogPath() string { return filepath.Join(d.path, storeName, "system-log") }

// CommitJoin records the node's ID. The caller has made the engine and both logs durable, and has called WriteNodes.
func (d *Directory) CommitJoin(clusterID string, nodeID meta.NodeID, region meta.Region) error {
	// This also syncs the directory of the engine and the logs.
	if err := atomicfile.Replace(d.getJoiningPath(), nil, 0o600); err != nil {
		return err
	}
	next := d.identity
	next.ClusterID, next.NodeID, next.Region, next.CandidateAddress = clusterID, nodeID, region, ""
	return d.sealIdentity(next)
}

func (d *Directory) getJoiningPath() string { return filepath.Join(d.path, storeName, "joining") }

// IsJoining is true from CommitJoin until FinishJoining, also after a restart.
func (d *Directory) IsJoining() bool {
	_, err := os.Stat(d.getJoiningPath())
	return !errors.Is(err, fs.ErrNotExist)
}

// FinishJoining records that the node has had all its copies. If a crash undoes that, the node only checks them again.
func (d *Directory) FinishJoining() error { return os.RemoveAll(d.getJoiningPath()) }

// BindStoreID draws a new store ID for a directory that has not joined, unless it has one for address.
// So the copies of such a directory on several machines join as several nodes.
func (d *Directory) BindStoreID(address string) error {
	next := d.identity
	if next.NodeID != 0 || next.CandidateAddress == address {
		return nil
	}
	next.CandidateAddress = address
	_, _ = rand.Read(next.StoreID[:])
	return d.setIdentity(next)
}

// SetHasAlwaysHadPeers durably changes Identity.HasAlwaysHadPeers.
func (d *Directory) SetHasAlwaysHadPeers(hasAlwaysHadPeers bool) error {
	next := d.identity
	if next.HasAlwaysHadPeers = hasAlwaysHadPeers; next == d.identity {
		return nil
	}
	return d.setIdentity(next)
}

// MarkRestartedAlone durably sets Identity.HasRestartedAlone.
func (d *Directory) MarkRestartedAlone() error {
	next := d.identity
	next.HasRestartedAlone = true
	return d.setIdentity(next)
}

// MarkDiverged durably sets Identity.DivergedAddress.
func (d *Directory) MarkDiverged(address string) error {
	next := d.identity
	next.DivergedAddress = address
	return d.setIdentity(next)
}

// ResetIdentity gives up the node ID, draws a new store ID and sets the data aside. The directory
// still belongs to its cluster. The engine and the logs must be closed.
func (d *Directory) ResetIdentity() error {
	formerNodeID := d.identity.NodeID
	next := Identity{ClusterID: d.identity.ClusterID}
	_, _ = rand.Read(next.StoreID[:])
	if err := d.setIdentity(next); err != nil {
		return err
	}
	d.isCopy = false
	if err := d.setStoreAside(fmt.Sprintf("set-aside-node-%d", formerNodeID)); err != nil {
		return err
	}
	return d.loadLists()
}

func (d *Directory) setIdentity(identity Identity) error {
	d.identityMutex.Lock()
	defer d.identityMutex.Unlock()
	if err := d.runRequiredWrite(func() error { return writeIdentity(filepath.Join(d.path, identityName), identity, d.version) }); err != nil {
		return err
	}
	d.identity = identity
	return nil
}

func (d *Directory) setStoreAside(namePrefix string) error {
	name := namePrefix + time.Now().UTC().Format("-20060102T150405.000000Z")
	if err := os.Rename(filepath.Join(d.path, storeName), filepath.Join(d.path, name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// ListSetAsideDirectories returns the paths of the former store directories. It is safe for concurrent use.
func (d *Directory) ListSetAsideDirectories() (paths []string, _ error) {
	entries, err := os.ReadDir(d.path)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), "set-aside-") {
			paths = append(paths, filepath.Join(d.path, entry.Name()))
		}
	}
	return paths, err
}

// WriteNodes durably replaces the encoded node records.
func (d *Directory) WriteNodes(encoded []byte) error {
	return writeChecksummed(filepath.Join(d.path, nodesName), encoded)
}

// ReadNodes returns what WriteNodes wrote last. The error matches fs.ErrNotExist if it was never called.
func (d *Directory) ReadNodes() ([]byte, error) {
	return readChecksummed(filepath.Join(d.path, nodesName))
}

// WriteAges durably replaces the encoded hlc.AgeLog.
func (d *Directory) WriteAges(encoded []byte) error {
	return writeChecksummed(filepath.Join(d.path, storeName, agesName), encoded)
}

// ReadAges returns what WriteAges wrote last. The error matches fs.ErrNotExist if it was never called.
func (d *Directory) ReadAges() ([]byte, error) {
	return readChecksummed(filepath.Join(d.path, storeName, agesName))
}

// Space describes the file system that holds a data directory.
type Space struct {
	AvailableBytes, TotalBytes uint64
}

// MeasureSpace is safe for concurrent use.
func (d *Directory) MeasureSpace() (Space, error) {
	usage, err := vfs.Default.GetDiskUsage(d.path)
	if err != nil {
		return Space{}, fmt.Errorf("measure free space of %s: %w", d.path, err)
	}
	return Space{AvailableBytes: usage.AvailBytes, TotalBytes: usage.TotalBytes}, nil
}
