package server

import (
	"context"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
)

// The system group records the address of a heartbeat even if its reply cannot arrive there. So a node stores a new address first.
// Otherwise its next start, at any other address, would take that record for the move of a copy of its data directory.

// recordAdvertisedAddress precedes the first heartbeat of a node that has started with views.
func (p *process) recordAdvertisedAddress(views ...*system.View) error {
	addresses := &p.directory.AdvertisedAddresses
	hasOtherAddress := func(view *system.View) bool {
		record, _ := view.GetNode(p.directory.GetIdentity().NodeID)
		return record.Address != p.config.AdvertiseAddress
	}
	if len(addresses.GetValues()) == 0 && !slices.ContainsFunc(views, hasOtherAddress) {
		return nil
	}
	return addresses.AddValue(p.config.AdvertiseAddress)
}

// confirmAdvertisedAddress forgets the earlier addresses once the system group has recorded the present one.
func (p *process) confirmAdvertisedAddress(ctx context.Context, r *runningNode) {
	addresses := &p.directory.AdvertisedAddresses
	for len(addresses.GetValues()) > 1 && retry.SleepFor(ctx, addressCheckInterval) == nil {
		if record, _ := r.node.GetView().GetNode(r.id); r.node.IsLive() && record.Address == p.config.AdvertiseAddress {
			if err := addresses.SetValues(record.Address); err != nil {
				p.config.Logger.Warn("cannot persist the advertised address", "error", err)
			}
			return
		}
	}
}
