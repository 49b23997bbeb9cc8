package backupservice

import (
	"bytes"
	"context"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/server/forward"
	"github.com/tidemark-db/tidemark/internal/storage/backupformat"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

// rowState is what has happened to the key of a backup's row since the start of its restore.
type rowState uint8

const (
	rowUnchanged rowState = iota
	// rowPresent means that the key has the row, usually from an earlier attempt.
	rowPresent
	// rowSuperseded means that a client has written or deleted the key.
	rowSuperseded
)

// readFirstRow is a strong read of span.
func (r *spanRestore) readFirstRow(ctx context.Context, span meta.Span) (router.ReadResult, error) {
	return r.gateway.ScanPage(ctx, router.ScanRequest{Start: span.Start, End: span.End, Limit: 1}, router.ReadOptions{})
}

// updateRowStates sets the element of states for each row of b whose key has changed.
func (r *spanRestore) updateRowStates(ctx context.Context, b batch, states []rowState) error {
	first, err := r.readFirstRow(ctx, b.span)
	if err != nil {
		return err
	}
	for cursor := (&controlv1.BackupCursor{Span: backupformat.ConvertSpan(b.span)}); cursor != nil; {
		response, err := r.service.readChangesOnReplica(ctx, &controlv1.ReadChangesRequest{
			Cluster: r.request.GetCluster(), After: r.request.GetStartTimestamp(), Through: int64(first.ReadTimestamp), Cursor: cursor,
		})
		if err != nil {
			return err
		}
		changes, err := backupformat.DecodeRecords(nil, response.GetRecords())
		if err != nil {
			return err
		}
		for i := range changes {
			applyChange(b.rows, states, &changes[i])
		}
		cursor = response.GetNext()
	}
	return nil
}

func applyChange(rows []meta.Change, states []rowState, change *meta.Change) {
	switch index, isFound := slices.BinarySearchFunc(rows, change.Key, compareKey); {
	case change.Kind == meta.ChangeDeleteRange:
		for ; index < len(rows) && change.GetDeletedSpan().EndsAfter(rows[index].Key); index++ {
			states[index] = rowSuperseded
		}
	case !isFound:
	case change.Kind == meta.ChangePut && change.ExpiresAt == rows[index].ExpiresAt && bytes.Equal(change.Value, rows[index].Value):
		states[index] = rowPresent
	default:
		states[index] = rowSuperseded
	}
}

// readChangesOnReplica is ReadChanges on any node that has a replica of the cursor's first key.
func (s *Service) readChangesOnReplica(ctx context.Context, request *controlv1.ReadChangesRequest) (*controlv1.ReadChangesResponse, error) {
	return forward.Call[controlv1.ReadChangesResponse]{
		Forwarder: s.config.Forwarder, Method: controlv1.Backup_ReadChanges_FullMethodName, Request: request,
		RunLocally: func(ctx context.Context) (*controlv1.ReadChangesResponse, error) { return s.ReadChanges(ctx, request) },
	}.RunOnAny(ctx, "a replica", func(ctx context.Context) ([]meta.NodeID, error) {
		ranges, err := s.config.Gateway.DivideSpan(ctx, backupformat.ParseSpan(request.GetCursor().GetSpan()), directoryPageSize)
		if err != nil {
			return nil, err
		}
		// Only the leaseholder has closed the timestamp of a strong read at once.
		nodeIDs := ranges[0].Replicas
		index := max(slices.Index(nodeIDs, ranges[0].Leaseholder), 0)
		return slices.Concat(nodeIDs[index:], nodeIDs[:index]), nil
	})
}
