package transport

import "github.com/tidemark-db/tidemark/internal/base/meta"

// ListAddresses returns the current address of each peer. It includes nodes that have connected
// before the system group has recorded them, or their new address.
func (t *Transport) ListAddresses() map[meta.NodeID]string {
	addresses := map[meta.NodeID]string{}
	for _, p := range t.listPeers() {
		if known := p.endpoint.Load(); known != nil && known.address != "" {
			addresses[p.id] = known.address
		}
	}
	return addresses
}
