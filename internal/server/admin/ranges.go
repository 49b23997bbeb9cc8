package admin

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	"github.com/tidemark-db/tidemark/internal/net/commandticket"
	"github.com/tidemark-db/tidemark/internal/server/forward"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

const (
	// publicationTimeout bounds the wait for a finished change to reach the directory.
	publicationTimeout  = 3 * time.Second
	publicationInterval = 20 * time.Millisecond
)

// Split implements tidemarkv1.AdminServer.
func (s *Service) Split(ctx context.Context, request *tidemarkv1.SplitRequest) (*tidemarkv1.SplitResponse, error) {
	key := request.GetKey()
	if len(key) == 0 {
		return nil, meta.NewError(meta.CodeInvalidArgument, "key is empty")
	}
	call := newCall(s, tidemarkv1.Admin_Split_FullMethodName, request, func(ctx context.Context) (*tidemarkv1.SplitResponse, error) {
		changed, err := s.changeLocalRange(ctx, key, false, func(done func(*meta.Error)) { s.config.Node.Store.Split(key, done) })
		return &tidemarkv1.SplitResponse{Range: changed}, err
	})
	return runOnLeaseholder(ctx, s, call, key, func(info meta.RangeInfo) bool { return bytes.Equal(info.Descriptor.Span.Start, key) })
}

// Unsplit implements tidemarkv1.AdminServer.
func (s *Service) Unsplit(ctx context.Context, request *tidemarkv1.UnsplitRequest) (*tidemarkv1.UnsplitResponse, error) {
	key := request.GetKey()
	if len(key) == 0 {
		return nil, meta.NewError(meta.CodeInvalidArgument, "key is empty")
	}
	call := newCall(s, tidemarkv1.Admin_Unsplit_FullMethodName, request, func(ctx context.Context) (*tidemarkv1.UnsplitResponse, error) {
		changed, err := s.changeLocalRange(ctx, key, false, func(done func(*meta.Error)) { s.config.Node.Store.Unsplit(key, done) })
		return &tidemarkv1.UnsplitResponse{Range: changed}, err
	})
	return runOnLeaseholder(ctx, s, call, key, func(meta.RangeInfo) bool { return true })
}

// TransferLease implements tidemarkv1.AdminServer.
func (s *Service) TransferLease(ctx context.Context, request *tidemarkv1.TransferLeaseRequest) (*tidemarkv1.TransferLeaseResponse, error) {
	key, target := request.GetKey(), meta.NodeID(request.GetNodeId())
	if _, isKnown := s.config.Node.GetView().GetNode(target); !isKnown {
		return nil, meta.NewError(meta.CodeInvalidArgument, "node_id %d is not a node of this cluster", target)
	}
	call := newCall(s, tidemarkv1.Admin_TransferLease_FullMethodName, request, func(ctx context.Context) (*tidemarkv1.TransferLeaseResponse, error) {
		changed, err := s.changeLocalRange(ctx, key, true, func(done func(*meta.Error)) { s.config.Node.Store.TransferLease(key, target, done) })
		return &tidemarkv1.TransferLeaseResponse{Range: changed}, err
	})
	return runOnLeaseholder(ctx, s, call, key, func(info meta.RangeInfo) bool { return info.Leaseholder == target })
}

// changeLocalRange runs a command of the store, and returns the range that holds key afterwards.
func (s *Service) changeLocalRange(ctx context.Context, key []byte, isLeaseChange bool, start func(done func(*meta.Error))) (*tidemarkv1.Range, error) {
	info, isLocal := s.config.Node.Store.FindRange(key)
	if !isLocal {
		return nil, s.newNoReplicaError(key)
	}
	requestErr, err := commandticket.AwaitCommand(ctx, &s.sequencer, newRangeCommand(info, key, isLeaseChange), func(done func(*meta.Error, error)) {
		start(func(requestErr *meta.Error) { done(requestErr, nil) })
	})
	switch {
	case err != nil:
		return nil, err
	case requestErr != nil && (requestErr.Code == meta.CodeOutcomeUnknown || requestErr.Code == meta.CodeNoLocalReplica):
		// All commands are idempotent, so the caller repeats them, on the next candidate.
		return nil, meta.NewError(meta.CodeUnavailable, "%s", requestErr.Message)
	case requestErr != nil:
		return nil, requestErr
	}
	if info, isLocal = s.config.Node.Store.FindRange(key); !isLocal {
		return nil, s.newNoReplicaError(key)
	}
	return apiconvert.EncodeRange(info), nil
}

// runOnLeaseholder also waits, briefly, until the directory shows the change, so that a listing that follows agrees.
func runOnLeaseholder[Response any](
	ctx context.Context, s *Service, call forward.Call[Response], key []byte, isPublished func(meta.RangeInfo) bool,
) (*Response, error) {
	if err := checkKey("key", key); err != nil {
		return nil, err
	}
	response, err := call.RunOnAny(ctx, "the leaseholder", func(ctx context.Context) ([]meta.NodeID, error) {
		info, err := s.findRange(ctx, key)
		if err != nil {
			return nil, err
		}
		return listReplicaNodes(info), nil
	})
	if err != nil || forward.IsForwarded(ctx) {
		return response, err
	}
	ctx, cancel := context.WithTimeout(ctx, publicationTimeout)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(publicationInterval) {
		if info, err := s.lookUpRange(ctx, key); err == nil && isPublished(info) {
			break
		}
	}
	return response, nil
}

// findRange asks the directory, and falls back on this node's replica.
func (s *Service) findRange(ctx context.Context, key []byte) (meta.RangeInfo, error) {
	local, isLocal := s.config.Node.Store.FindRange(key)
	if !isLocal {
		return s.lookUpRange(ctx, key)
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	if info, err := s.lookUpRange(ctx, key); err == nil {
		return info, nil
	}
	return local, nil
}

// listReplicaNodes returns the leaseholder first.
func listReplicaNodes(info meta.RangeInfo) (nodeIDs []meta.NodeID) {
	for _, replica := range info.Descriptor.Replicas {
		if replica.NodeID == info.Leaseholder {
			nodeIDs = slices.Insert(nodeIDs, 0, replica.NodeID)
		} else {
			nodeIDs = append(nodeIDs, replica.NodeID)
		}
	}
	return nodeIDs
}

func (s *Service) newNoReplicaError(key []byte) error {
	return meta.NewError(meta.CodeUnavailable, "node %d has no replica of key %q", s.config.NodeID, key)
}
