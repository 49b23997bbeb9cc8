package meta

import (
	"fmt"
	"testing"
)

func TestAddressHistoryNamesTheAddressOfEachWrite(t *testing.T) {
	history := AddressHistory{}.AddStart(5, "a").AddStart(7, "a").AddStart(10, "unused").AddStart(10, "b").AddStart(20, "a")
	for counter, expected := range map[DiskCounter]string{0: "", 5: "", 6: "a", 10: "a", 11: "b", 20: "b", 21: "a"} {
		if actual := history.FindAddress(counter); actual != expected || len(history) != 3 {
			t.Errorf("%v has address %q at counter %d, expected %q and 3 periods", history, actual, counter, expected)
		}
	}
	for i := range DiskCounter(maxAddressPeriodCount) {
		history = history.AddStart(30+i, fmt.Sprint(i))
	}
	if history.FindAddress(30) != "" || history.FindAddress(31) != "0" {
		t.Errorf("the history is %v, expected only the last %d periods", history, maxAddressPeriodCount)
	}
}
