package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/cluster/backupstate"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/storage/backupformat"
	"github.com/tidemark-db/tidemark/internal/storage/objectstore"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// Run describes a complete backup.
type Run struct {
	ChainID string
	// Sequence is 1 for the full backup.
	Sequence                 uint64
	Timestamp                hlc.Timestamp
	RecordCount, StoredBytes int64
	// HoldID keeps the history for the next run, for HoldDuration.
	HoldID       uint64
	HoldDuration time.Duration
}

// RunBackup adds a run to the chain at location, which has every write that was acknowledged before the call.
func (c *Cluster) RunBackup(ctx context.Context, location objectstore.Location) (Run, error) {
	if _, err := c.updateState(ctx, backupstate.Command{}); err != nil {
		return Run{}, err
	}
	archive, err := backupformat.Open(location)
	if err != nil {
		return Run{}, err
	}
	manifest, err := c.planManifest(ctx, archive)
	if err != nil {
		return Run{}, err
	}
	heldTimestamp := hlc.Timestamp(cmp.Or(manifest.GetAfter(), manifest.GetThrough()))
	release, err := c.holdHistory(ctx, heldTimestamp, router.HoldOptions{Label: "running backup"})
	if errors.Is(err, router.ErrHistoryCollected) {
		// A run that has completed since planManifest has released the chain's hold of heldTimestamp.
		switch runs, err := countRuns(ctx, archive); {
		case err != nil:
			return Run{}, err
		case runs.count >= manifest.GetSequence():
			return Run{}, newConcurrentRunError(manifest.GetSequence())
		case manifest.GetSequence() == 1:
			return Run{}, meta.NewError(meta.CodeUnavailable, "timestamp %s has left the retention before the run could hold it; repeat the command", heldTimestamp)
		}
		return Run{}, meta.NewError(meta.CodeHistoryCollected, "the cluster no longer has the history since the last run, at timestamp %s; "+
			"start a new chain in an empty destination, and repeat its runs within the setting backup_hold", heldTimestamp)
	} else if err != nil {
		return Run{}, err
	}
	defer release()
	source := &controlv1.BackupSource{Location: backupformat.ConvertLocation(location), ChainId: manifest.GetChainId()}
	if err := c.writeParts(ctx, source, manifest); err != nil {
		return Run{}, err
	}
	return c.completeRun(ctx, archive, manifest)
}

func newConcurrentRunError(sequence uint64) error {
	return meta.NewError(meta.CodeUnavailable, "a concurrent backup has completed run %d first; repeat the command", sequence)
}

// EndsPeriodicBackup reports whether no later run of a chain that has worked can succeed after err, unless the command is restarted.
// Any other error can pass: a full or unmounted destination, or a proxy that denies the existence of objects.
func EndsPeriodicBackup(err error) bool {
	requestErr, hasCode := errors.AsType[*meta.Error](err)
	return errors.Is(err, fs.ErrPermission) || hasCode && slices.Contains([]meta.Code{
		meta.CodeHistoryCollected, meta.CodeConditionFailed, meta.CodeUnauthenticated, meta.CodePermissionDenied,
	}, requestErr.Code)
}

// runListing is the result of backupformat.Archive.CountRuns.
type runListing struct {
	count, missingSequence uint64
	hasDamagedHead         bool
}

func countRuns(ctx context.Context, archive backupformat.Archive) (runListing, error) {
	return repeatCall(ctx, func() (runs runListing, err error) {
		runs.count, runs.missingSequence, err = archive.CountRuns(ctx)
		if runs.hasDamagedHead = errors.Is(err, backupformat.ErrDamagedHead); runs.hasDamagedHead {
			return runs, nil
		}
		return runs, err
	})
}

// planManifest returns the next manifest, without segments.
func (c *Cluster) planManifest(ctx context.Context, archive backupformat.Archive) (*controlv1.BackupManifest, error) {
	runs, err := countRuns(ctx, archive) // This run replaces a damaged head.
	if err != nil {
		return nil, err
	}
	if runs.missingSequence != 0 {
		return nil, backupformat.NewGapError(runs.missingSequence)
	}
	chainID, err := repeatCall(ctx, func() (string, error) { return c.openChain(ctx, archive, runs.count == 0) })
	if err != nil {
		return nil, err
	}
	var previous *controlv1.BackupManifest
	if runs.count > 0 {
		previous, err = repeatCall(ctx, func() (*controlv1.BackupManifest, error) { return archive.ReadManifest(ctx, chainID, runs.count) })
		if err != nil {
			return nil, err
		}
	}
	present, err := c.readFirstRow(ctx, meta.Span{})
	// The read has waited for the cluster time, whose restart exposes a rollback.
	if err == nil && previous != nil {
		err = retry.RepeatAttempt(ctx, IsTransient, func() error { return c.checkRunIsRecorded(ctx, previous) })
	}
	if err != nil {
		return nil, err
	}
	topology, err := repeatCall(ctx, func() (*tidemarkv1.Topology, error) { return c.client.FetchTopology(ctx) })
	return &controlv1.BackupManifest{
		ChainId: chainID, Sequence: runs.count + 1, After: previous.GetThrough(), Through: max(previous.GetThrough(), int64(present.ReadTimestamp)),
		MinTimeOfDay: int64(getMinTimeOfDay(topology)), AgeFloor: topology.GetAgeFloor(), AgeExpiration: topology.GetAgeExpiration(),
	}, err
}

// getMinTimeOfDay returns the lowest timestamp that the node of topology accepts in RFC 3339, or hlc.MaxTimestamp.
func getMinTimeOfDay(topology *tidemarkv1.Topology) hlc.Timestamp {
	if topology.GetIsClockEstimated() || topology.GetExcessClockOffset() != nil {
		return hlc.MaxTimestamp
	}
	return hlc.Timestamp(topology.GetTimeOfDayFloor())
}

// openChain returns the ID of the destination's chain, if that belongs to this cluster generation.
func (c *Cluster) openChain(ctx context.Context, archive backupformat.Archive, canCreate bool) (string, error) {
	chain, err := archive.ReadChain(ctx)
	if errors.Is(err, fs.ErrNotExist) && canCreate {
		chain = &controlv1.BackupChain{Id: rand.Text(), ClusterId: c.identity.GetClusterId(), Generation: c.identity.GetGeneration()}
		if err = archive.CreateChain(ctx, chain); errors.Is(err, fs.ErrExist) {
			chain, err = archive.ReadChain(ctx)
		}
	}
	if err == nil && (chain.GetClusterId() != c.identity.GetClusterId() || chain.GetGeneration() != c.identity.GetGeneration()) {
		err = meta.NewError(meta.CodeConditionFailed, "the destination has the chain of cluster %s in generation %d, and this is cluster %s "+
			"in generation %d; start a new chain in an empty destination",
			chain.GetClusterId(), chain.GetGeneration(), c.identity.GetClusterId(), c.identity.GetGeneration())
	}
	return chain.GetId(), err
}

// completeRun orders its steps so that the chain's newest manifest has a hold after a crash at any of them.
func (c *Cluster) completeRun(ctx context.Context, archive backupformat.Archive, manifest *controlv1.BackupManifest) (_ Run, err error) {
	run := Run{ChainID: manifest.GetChainId(), Sequence: manifest.GetSequence(), Timestamp: hlc.Timestamp(manifest.GetThrough())}
	for _, segment := range manifest.GetSegments() {
		run.RecordCount += segment.GetRecordCount()
		run.StoredBytes += segment.GetStoredBytes()
	}
	if run.HoldDuration, err = c.fetchHoldDuration(ctx); err != nil {
		return Run{}, err
	}
	if run.HoldID, err = c.createLastingHold(ctx, run.Timestamp, router.HoldOptions{Label: run.getHoldLabel(), MinTTL: run.HoldDuration}); err != nil {
		return Run{}, err
	}
	err = retry.RepeatAttempt(ctx, IsTransient, func() error { return archive.CreateManifest(ctx, manifest) })
	if errors.Is(err, fs.ErrExist) {
		return Run{}, errors.Join(newConcurrentRunError(run.Sequence), c.releaseHold(ctx, run.HoldID))
	} else if err != nil {
		c.releaseRedundantHold(ctx, run, hlc.Timestamp(manifest.GetAfter()))
		return Run{}, err
	}
	_, err = c.updateState(ctx, backupstate.Command{LastBackup: run.Timestamp})
	if err == nil {
		err = c.releaseHolds(ctx, run.getHoldLabel(), run.Timestamp)
	}
	if err != nil {
		return Run{}, fmt.Errorf("run %d is complete, but the cluster has not recorded it: %w", run.Sequence, err)
	}
	return run, nil
}
