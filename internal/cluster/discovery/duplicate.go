package discovery

import (
	"bytes"
	"context"
	"fmt"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// probeOtherProcess returns nil if no process answers at address, or if this one does.
func (s *Service) probeOtherProcess(ctx context.Context, address string) *tidemarkv1.ProbeResponse {
	ctx, cancel := retry.WithTimeoutExcludingPauses(ctx, announceTimeout)
	defer cancel()
	response, err := callAddress(ctx, s, address, tidemarkv1.ClusterClient.Probe, &tidemarkv1.ProbeRequest{})
	if err != nil || response.GetProcessId() == s.processID {
		return nil
	}
	return response
}

// checkDuplicate returns a system.ErrDuplicateNode if another process with this node's store ID answers at its recorded address.
// The peers would refuse this one, but they may be copies too.
func (s *Service) checkDuplicate(ctx context.Context, recordedAddress string) error {
	if other := s.probeOtherProcess(ctx, recordedAddress); bytes.Equal(other.GetCandidate().GetStoreId(), s.config.Self.StoreID[:]) {
		return fmt.Errorf("%w, and still runs at %s; to move the node, stop that process before you copy its directory; "+
			"to test a restore, start the copies where they cannot reach the cluster", system.ErrDuplicateNode, recordedAddress)
	}
	return nil
}

// checkRecordedAddress returns a system.ErrDuplicateNode if newest has the node at an address that this directory cannot have sent.
// With the stored view, copies would run beside the cluster. With newest, they would send their logs to nodes of another history.
func (s *Service) checkRecordedAddress(stored meta.NodeRecord, newest *system.View) error {
	recorded, _ := newest.GetNode(stored.ID)
	if recorded.Address == s.config.Self.Address || recorded.Address == stored.Address || s.config.HasAdvertised(recorded.Address) {
		return nil
	}
	return fmt.Errorf("%w: this one does not continue the history of node %d, which has since run at another address, %s, according to the --join addresses; "+
		"its data is intact; if the current disk is lost, start this machine on an empty data directory and run 'tidemark decommission %[2]d'",
		system.ErrDuplicateNode, stored.ID, recorded.Address)
}

// checkAdvertisedAddress precedes a join, which replaces any node at the same address.
func (s *Service) checkAdvertisedAddress(ctx context.Context) error {
	if s.probeOtherProcess(ctx, s.config.Self.Address) != nil {
		return fmt.Errorf("another node runs at the --advertise address %s", s.config.Self.Address)
	}
	return nil
}
