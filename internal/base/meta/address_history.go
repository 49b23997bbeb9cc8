package meta

import "slices"

// maxAddressPeriodCount bounds an AddressHistory, which travels in messages.
const maxAddressPeriodCount = 8

// AddressPeriod says that a disk made its synced writes after StartCounter at Address.
type AddressPeriod struct {
	StartCounter DiskCounter `json:"start_counter"`
	Address      string      `json:"address"`
}

// AddressHistory holds the last periods of a disk, in ascending order. Each ends where the next starts.
type AddressHistory []AddressPeriod

// FindAddress returns the address of the synced write with the given counter, or "" if it precedes the history.
func (h AddressHistory) FindAddress(counter DiskCounter) string {
	for _, period := range slices.Backward(h) {
		if period.StartCounter < counter {
			return period.Address
		}
	}
	return ""
}

// AddStart returns the history after a start at address with bootCounter. It drops the periods without a synced write.
func (h AddressHistory) AddStart(bootCounter DiskCounter, address string) AddressHistory {
	next := slices.DeleteFunc(slices.Clone(h), func(period AddressPeriod) bool { return period.StartCounter >= bootCounter })
	if next.FindAddress(bootCounter) != address {
		next = append(next, AddressPeriod{StartCounter: bootCounter, Address: address})
	}
	return next[max(len(next)-maxAddressPeriodCount, 0):]
}
