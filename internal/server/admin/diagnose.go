package admin

import (
	"context"
	"sync"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidemark-db/tidemark/internal/base/eventloop"
	"github.com/tidemark-db/tidemark/internal/kv/store"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	"github.com/tidemark-db/tidemark/internal/server/forward"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// DiagnoseKey implements tidemarkv1.AdminServer.
func (s *Service) DiagnoseKey(ctx context.Context, request *tidemarkv1.DiagnoseKeyRequest) (*tidemarkv1.DiagnoseKeyResponse, error) {
	key := request.GetKey()
	if err := checkKey("key", key); err != nil {
		return nil, err
	}
	call := newCall(s, tidemarkv1.Admin_DiagnoseKey_FullMethodName, request, func(ctx context.Context) (*tidemarkv1.DiagnoseKeyResponse, error) {
		return s.diagnoseLocalReplica(ctx, key)
	})
	if forward.IsForwarded(ctx) {
		return call.RunLocally(ctx)
	}
	info, err := s.findRange(ctx, key)
	if err != nil {
		return nil, err
	}
	nodeIDs := listReplicaNodes(info)
	response := &tidemarkv1.DiagnoseKeyResponse{Range: apiconvert.EncodeRange(info), Replicas: make([]*tidemarkv1.ReplicaStatus, len(nodeIDs))}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	var group sync.WaitGroup
	for i, nodeID := range nodeIDs {
		group.Go(func() {
			answer, err := call.RunOnNode(ctx, nodeID)
			if err == nil {
				response.Replicas[i] = answer.GetReplicas()[0]
				return
			}
			record, _ := s.config.Node.GetView().GetNode(nodeID)
			response.Replicas[i] = &tidemarkv1.ReplicaStatus{NodeId: uint32(nodeID), Region: string(record.Region), Error: s.describeFailure(ctx, err)}
		})
	}
	group.Wait()
	return response, nil
}

func (s *Service) diagnoseLocalReplica(ctx context.Context, key []byte) (*tidemarkv1.DiagnoseKeyResponse, error) {
	encoded, err := eventloop.Query(ctx, s.config.StoreExecutor, func() *tidemarkv1.ReplicaStatus {
		if status, isLocal := s.config.Node.Store.GetReplicaStatus(key); isLocal {
			return s.encodeReplicaStatus(status)
		}
		return nil
	})
	if err != nil {
		return nil, err
	} else if encoded == nil {
		return nil, s.newNoReplicaError(key)
	}
	return &tidemarkv1.DiagnoseKeyResponse{Range: encoded.GetRange(), Replicas: []*tidemarkv1.ReplicaStatus{encoded}}, nil
}

func (s *Service) encodeReplicaStatus(status store.ReplicaStatus) *tidemarkv1.ReplicaStatus {
	self, _ := s.config.Node.GetView().GetNode(s.config.NodeID)
	return &tidemarkv1.ReplicaStatus{
		NodeId:              uint32(s.config.NodeID),
		Region:              string(self.Region),
		Range:               apiconvert.EncodeRange(status.Range),
		LeaseEpoch:          uint64(status.LeaseEpoch),
		IsLeader:            status.IsLeader,
		IsServing:           status.IsServing,
		Term:                uint64(status.Term),
		AppliedIndex:        uint64(status.AppliedIndex),
		AnnouncedIndex:      uint64(status.AnnouncedIndex),
		ClosedTimestamp:     int64(status.ClosedTimestamp),
		CollectionThreshold: int64(status.CollectionThreshold),
		SizeBytes:           status.SizeBytes,
		Lag:                 durationpb.New(status.Lag),
		Cause:               string(status.Cause),
		Explanation:         status.Explanation,
	}
}
