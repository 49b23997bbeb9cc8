package startup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/discovery"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
)

// A copy from when a node was alone cannot tell its restore from a restart, so it may run beside the cluster that has grown
// from it. Neither history then contains the other. The cluster keeps its own, and the copy stops for good (journal/old-disks.md).

const divergenceAdvice = "its data is intact: to export it, start it without --join on another --listen address; " +
	"to add this machine to the cluster again, start it with --join on an empty data directory"

// announceRestart returns the view with which a node that has an ID starts.
func (s *Starter) announceRestart(ctx context.Context, services Services, stored *system.View) (*system.View, error) {
	if err := s.checkJoinAddresses(ctx, services.Discovery, stored); err != nil {
		return nil, err
	}
	identity := s.config.Directory.GetIdentity()
	announced, err := s.announceUnlessSuspended(ctx, services, stored)
	if err == nil {
		err = s.recordAdvertisedAddress(stored, announced.View)
	}
	switch lastNodeID := meta.NodeID(len(announced.View.Nodes)); {
	case err != nil:
		return nil, err
	case identity.HasRestartedAlone && stored.IsUnknownToSoleNode(identity.NodeID, lastNodeID):
		// With the newer view, the node would answer as a verifier from diverged logs. The stored view may only be outdated,
		// so the system log decides, as it does for a message from that node.
		s.state.UnknownNodeID = lastNodeID
		return stored, nil
	case !identity.HasRestartedAlone && announced.View.IsFirstRequiredMember(identity.NodeID):
		err = s.config.Directory.MarkRestartedAlone()
	}
	return announced.View, err
}

// ReportDivergence follows the stop of a node with cause, which is a system.ErrDiverged. It returns the error of the process.
func (s *Starter) ReportDivergence(ctx context.Context, service *discovery.Service, peerAddresses map[meta.NodeID]string, cause error) error {
	err := s.config.Directory.MarkDiverged(s.config.GetAddress())
	service.AnnounceDivergence(ctx, s.config.Directory.GetIdentity().NodeID, slices.Collect(maps.Values(peerAddresses)))
	return errors.Join(fmt.Errorf("%w; %s", cause, divergenceAdvice), err)
}

// checkDivergence refuses to serve a diverged directory where the cluster or its clients would find it.
func (s *Starter) checkDivergence() error {
	switch address := s.config.Directory.GetIdentity().DivergedAddress; {
	case address == "":
	case address == s.config.GetAddress() || len(s.config.JoinAddresses) > 0:
		return fmt.Errorf("%w at %s; %s", system.ErrDiverged, address, divergenceAdvice)
	default:
		s.config.Logger.Warn("serving a data directory that has diverged from its cluster", "former_address", address)
	}
	return nil
}
