package server

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// recordStartAddress precedes the first heartbeat, after which the system group would refuse a disk that lacks the address.
func (p *process) recordStartAddress(bootCounter meta.DiskCounter) error {
	history := p.addressHistory.AddStart(bootCounter, p.config.AdvertiseAddress)
	if slices.Equal(history, p.addressHistory) {
		return nil
	}
	return p.directory.WriteAddressHistory(history)
}
