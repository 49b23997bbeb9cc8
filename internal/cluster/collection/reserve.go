package collection

import "strings"

// OwnerSeparator follows the name of a reader or writer in the label of its hold.
const OwnerSeparator = ": "

// The reserve is the holds beyond MaxHoldCount. It keeps one caller's holds from excluding those of the others.
const (
	// ReservedHoldCount is the number of holds below which an account can use the reserve.
	ReservedHoldCount = 100
	// maxOwnedHoldCount leaves the rest of the reserve to administrators.
	maxOwnedHoldCount = MaxHoldCount * 3 / 2
	maxTotalHoldCount = MaxHoldCount * 2
)

// parseAccount returns the owner of a reader's or writer's hold with its separator, and otherwise the whole label.
func parseAccount(label string) (account string, isOwned bool) {
	if index := strings.Index(label, OwnerSeparator); index >= 0 {
		return label[:index+len(OwnerSeparator)], true
	}
	return label, false
}

// getHoldLimit returns the number of all holds at which request is refused.
func (s *State) getHoldLimit(request CreateHold) int {
	account, isOwned := parseAccount(request.Label)
	accountHoldCount := 0
	for _, hold := range s.holds {
		if other, _ := parseAccount(hold.Label); other == account {
			accountHoldCount++
		}
	}
	switch {
	case !request.CanUseReserve || accountHoldCount >= ReservedHoldCount:
		return MaxHoldCount
	case isOwned:
		return maxOwnedHoldCount
	}
	return maxTotalHoldCount
}
