package startup

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/server/node"
)

// confirmationInterval spaces the checks of whether the system group has recorded a new address.
const confirmationInterval = 250 * time.Millisecond

// The system group records the address of a heartbeat even if its reply cannot arrive there. So a node stores a new address first.
// Otherwise its next start, at any other address, would take that record for the move of a copy of its data directory.

// recordAdvertisedAddress precedes the first heartbeat of a node that has started with views.
func (s *Starter) recordAdvertisedAddress(views ...*system.View) error {
	addresses := &s.config.Directory.AdvertisedAddresses
	hasOtherAddress := func(view *system.View) bool {
		record, _ := view.GetNode(s.config.Directory.GetIdentity().NodeID)
		return record.Address != s.config.GetAddress()
	}
	if len(addresses.GetValues()) == 0 && !slices.ContainsFunc(views, hasOtherAddress) {
		return nil
	}
	return addresses.AddValue(s.config.GetAddress())
}

// ConfirmAdvertisedAddress forgets the earlier addresses once the system group has recorded the present one.
func (s *Starter) ConfirmAdvertisedAddress(ctx context.Context, running *node.Node) {
	addresses := &s.config.Directory.AdvertisedAddresses
	for len(addresses.GetValues()) > 1 && retry.SleepFor(ctx, confirmationInterval) == nil {
		if record, _ := running.GetView().GetNode(s.config.Directory.GetIdentity().NodeID); running.IsLive() && record.Address == s.config.GetAddress() {
			if err := addresses.SetValues(record.Address); err != nil {
				s.config.Logger.Warn("cannot persist the advertised address", "error", err)
			}
			return
		}
	}
}
