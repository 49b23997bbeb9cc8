package server

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/tidemark-db/tidemark/internal/base/eventloop"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/member"
	"github.com/tidemark-db/tidemark/internal/kv/store"
	"github.com/tidemark-db/tidemark/internal/storage/diskspace"
	"github.com/tidemark-db/tidemark/internal/storage/engine/pebbleengine"
	"github.com/tidemark-db/tidemark/internal/storage/raftlog"
)

// minBallastBytes lets the engine rewrite one table beside the log.
const minBallastBytes = 32 << 20

// firstLevelFactor times --memory is an eighth of the data on a node of the recommended proportions.
const firstLevelFactor = 2

// guardFiles reserves enough space for the checkpoint of both write buffers.
func (p *process) guardFiles() {
	p.guardedFS = diskspace.Wrap(p.fs, diskspace.Config{
		BallastPath: p.directory.GetBallastPath(), BallastBytes: max(p.plan.GetCheckpointSpaceBytes(), minBallastBytes), Logger: p.config.Logger,
	})
	p.fs = p.guardedFS
	p.directory.GuardWrites(p.guardedFS.RunRequiredWrite)
}

// storage is a node's open engine and logs.
type storage struct {
	engine              *pebbleengine.Engine
	storeLog, systemLog *raftlog.Log
}

func (p *process) openStorage(onFatalError func(error)) (*storage, error) {
	var opened storage
	space, err := p.directory.MeasureSpace()
	if err != nil {
		return nil, err
	}
	opened.engine, err = pebbleengine.Open(pebbleengine.Config{
		FS:              p.fs,
		Directory:       p.directory.GetEnginePath(),
		MustExist:       p.directory.GetIdentity().NodeID != 0,
		MemoryBytes:     p.plan.EngineBytes,
		IndexBytes:      p.plan.IndexBytes,
		FirstLevelBytes: firstLevelFactor * p.plan.TotalBytes,
		DiskBytes:       space.TotalBytes,
		MaxOpenFiles:    p.descriptors.EngineFileCount,
		Logger:          p.config.Logger,
		OnFatalError:    onFatalError,
		ExitProcess:     p.exitAfterEngineFailure,
	})
	if err != nil {
		return nil, err
	}
	if opened.storeLog, err = raftlog.Open(p.fs, p.directory.GetLogPath()); err != nil {
		return nil, errors.Join(err, opened.engine.Close())
	}
	opened.storeLog.OnSync = opened.engine.RecordLogSync
	if opened.systemLog, err = raftlog.Open(p.fs, p.directory.GetSystemLogPath()); err != nil {
		return nil, errors.Join(err, opened.engine.Close(), opened.storeLog.Close())
	}
	return &opened, nil
}

// isInterruptedSpaceWait reports whether err means that the shutdown has ended a wait for space, which loses nothing.
func (p *process) isInterruptedSpaceWait(err error) bool {
	return p.guardedFS.IsStopping() && diskspace.IsNoSpace(err)
}

func (p *process) exitAfterEngineFailure(err error) {
	p.config.Logger.Error("exiting without closing the storage engine", "error", err)
	if p.isInterruptedSpaceWait(err) {
		os.Exit(0)
	}
	os.Exit(1)
}

func (s *storage) closeFiles() error {
	return errors.Join(s.storeLog.Close(), s.systemLog.Close(), s.engine.Close())
}

func (p *process) createSystemGroup(request system.InitRequest) (system.JoinResult, error) {
	log, err := raftlog.Open(p.fs, p.directory.GetSystemLogPath())
	if err != nil {
		return system.JoinResult{}, err
	}
	result, err := eventloop.Await(context.Background(), func(done func(system.JoinResult, error)) { member.Initialize(log, request, done) })
	return result, errors.Join(err, log.Close())
}

func (p *process) createStorage(result system.JoinResult) error {
	ranges, err := result.DecodeRanges()
	if err != nil {
		return fmt.Errorf("decode the initial ranges: %w", err)
	}
	// A failure of the engine is also the result of Bootstrap.
	created, err := p.openStorage(func(error) {})
	if err != nil {
		return err
	}
	err = errors.Join(store.Bootstrap(created.engine, result.NodeID, ranges), createSegment(created.storeLog), createSegment(created.systemLog))
	return errors.Join(err, created.closeFiles())
}

// createSegment gives a log a file, so that a later start can tell a lost log from an unused one.
func createSegment(log *raftlog.Log) error {
	if err := log.Replay(0, func([]byte) error { return nil }); err != nil {
		return err
	}
	_, err := eventloop.Await(context.Background(), func(done func(meta.DiskCounter, error)) { log.Sync(done) })
	return err
}
