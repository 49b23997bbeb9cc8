// Package backupservice does a node's share of backups, restores and reverts. It keeps no state between calls.
package backupservice

import (
	"context"
	"errors"
	"io/fs"
	"sync/atomic"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/eventloop"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/processors"
	"github.com/tidemark-db/tidemark/internal/cluster/backupstate"
	"github.com/tidemark-db/tidemark/internal/cluster/system/member"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/net/commandticket"
	"github.com/tidemark-db/tidemark/internal/server/forward"
	"github.com/tidemark-db/tidemark/internal/storage/backupformat"
	"github.com/tidemark-db/tidemark/internal/storage/diskspace"
	"github.com/tidemark-db/tidemark/internal/storage/objectstore"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

// One call that uses a destination runs for each memoryBytesPerCall of --memory. It buffers at most about a fifth of that.
const (
	memoryBytesPerCall = 512 << 20
	maxCallCount       = 4
)

// Replicas is the part of store.Store that the service reads.
type Replicas interface {
	FindRange(key []byte) (meta.RangeInfo, bool)
	Read(read *meta.Read, rows meta.RowWriter) (meta.ReadResult, *meta.Error)
	ReadChanges(query meta.ChangeQuery) (meta.ChangePage, *meta.Error)
}

// Config connects the service to its node.
type Config struct {
	ClusterID   string
	Generation  meta.ClusterGeneration
	NodeID      meta.NodeID
	Replicas    Replicas
	Gateway     *router.Client
	Member      *member.Member
	Forwarder   *forward.Forwarder
	MemoryBytes int64
}

// Service implements controlv1.BackupServer.
type Service struct {
	controlv1.UnimplementedBackupServer
	config Config
	calls  budget.Semaphore
	// bufferBytes is the size of a part, and of the rows that one call restores.
	bufferBytes atomic.Int64
	sequencer   commandticket.Sequencer
}

// New returns a service that is safe for concurrent use.
func New(config Config) *Service {
	s := &Service{config: config}
	s.LimitMemory(config.MemoryBytes)
	return s
}

// LimitMemory replaces Config.MemoryBytes.
func (s *Service) LimitMemory(memoryBytes int64) {
	s.calls.SetLimit(min(max(memoryBytes/memoryBytesPerCall, 1), maxCallCount))
	s.bufferBytes.Store(min(memoryBytes, memoryBytesPerCall) / 32)
}

func (s *Service) checkCluster(expected *controlv1.BackupCluster) error {
	if expected.GetClusterId() != s.config.ClusterID || expected.GetGeneration() != uint32(s.config.Generation) {
		return meta.NewError(meta.CodeConditionFailed, "the command began in generation %d of cluster %.64q, and node %d is in generation %d of cluster %q",
			expected.GetGeneration(), expected.GetClusterId(), s.config.NodeID, s.config.Generation, s.config.ClusterID)
	}
	return nil
}

// useArchive calls work once the node has memory for it, and has found the chain that the command sees.
func (s *Service) useArchive(ctx context.Context, source *controlv1.BackupSource, work func(backupformat.Archive) error) error {
	if err := s.calls.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.calls.Release(1)
	archive, err := s.openArchive(ctx, source)
	if err == nil {
		err = processors.RunLongTask(func() error { return work(archive) })
	}
	switch _, hasCode := errors.AsType[*meta.Error](err); {
	case err == nil || hasCode:
		return err
	case errors.Is(err, objectstore.ErrUnavailable) || ctx.Err() != nil:
		return meta.NewError(meta.CodeUnavailable, "node %d: %v", s.config.NodeID, err)
	case diskspace.IsNoSpace(err):
		return meta.NewOverloadedError(meta.ReasonDiskSpace, "node %d: %v", s.config.NodeID, err)
	default:
		return meta.NewError(meta.CodeInvalidArgument, "node %d: %v", s.config.NodeID, err)
	}
}

func (s *Service) openArchive(ctx context.Context, source *controlv1.BackupSource) (backupformat.Archive, error) {
	location := backupformat.ParseLocation(source.GetLocation())
	archive, err := backupformat.Open(location)
	if err != nil {
		return archive, err
	}
	chain, err := archive.ReadChain(ctx)
	if errors.Is(err, fs.ErrNotExist) || err == nil && chain.GetId() != source.GetChainId() {
		return archive, meta.NewError(meta.CodeInvalidArgument, "node %d does not find the command's backup at %s; "+
			"use a bucket, or a directory that the command and all nodes share under one path", s.config.NodeID, location)
	}
	return archive, err
}

// VerifySegments implements controlv1.BackupServer.
func (s *Service) VerifySegments(ctx context.Context, request *controlv1.VerifySegmentsRequest) (*controlv1.VerifySegmentsResponse, error) {
	return &controlv1.VerifySegmentsResponse{}, s.useArchive(ctx, request.GetSource(), func(archive backupformat.Archive) error {
		return archive.VerifySegments(ctx, request.GetSegments())
	})
}

// UpdateBackupState implements controlv1.BackupServer.
func (s *Service) UpdateBackupState(ctx context.Context, request *controlv1.UpdateBackupStateRequest) (*controlv1.UpdateBackupStateResponse, error) {
	if err := s.checkCluster(request.GetCluster()); err != nil {
		return nil, err
	}
	return forward.Call[controlv1.UpdateBackupStateResponse]{
		Forwarder: s.config.Forwarder, Method: controlv1.Backup_UpdateBackupState_FullMethodName, Request: request,
		RunLocally: func(ctx context.Context) (*controlv1.UpdateBackupStateResponse, error) {
			state, err := s.runStateCommand(ctx, backupstate.ParseCommand(request.GetCommand()))
			return &controlv1.UpdateBackupStateResponse{State: state.ToProto()}, err
		},
	}.RunOnLeader(ctx)
}

// runStateCommand keeps the order of the commands that begin and end restores. The others cannot undo anything.
func (s *Service) runStateCommand(ctx context.Context, command backupstate.Command) (backupstate.State, error) {
	start := func(done func(backupstate.State, error)) { s.config.Member.UpdateBackupState(command, done) }
	if command.BeginRestore.ID != 0 || command.EndRestoreID != 0 {
		return commandticket.AwaitCommand(ctx, &s.sequencer, commandticket.Command{Subject: "restores", Term: s.config.Member.DescribeTerm()}, start)
	}
	if err := ctx.Err(); err != nil {
		return backupstate.State{}, err
	}
	return eventloop.Await(ctx, start)
}
