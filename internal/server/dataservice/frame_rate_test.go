package dataservice

import (
	"testing"
	"testing/synctest"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
	"github.com/tidemark-db/tidemark/internal/net/security"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// byteRangeStore has one range for each first byte of a key.
type byteRangeStore struct{ constantStore }

func (*byteRangeStore) FindRange(key []byte) (meta.RangeInfo, bool) {
	return meta.RangeInfo{Descriptor: &meta.Descriptor{RangeID: meta.RangeID(key[0]), Span: meta.NewPrefixSpan(key[:1])}}, true
}

func newLimitedConnection(t *testing.T, limits security.Limits) *connection {
	t.Helper()
	caller, err := security.NewCaller("billing", security.RoleWriter, limits)
	testkit.RequireNoError(t, err)
	return &connection{service: &Service{config: Config{Store: &byteRangeStore{}}}, caller: caller}
}

func checkScanLimits(c *connection, span meta.Span, rowLimit int) *meta.Error {
	request := dataprotocol.ReadRequest{Read: meta.Read{IsScan: true, Span: span, RowLimit: rowLimit}}
	return c.checkLimits(dataprotocol.ParseFrame(request.AppendTo(nil, 1)))
}

func TestOneKeyOfTheRatePaysForEachWholeRangeOnce(t *testing.T) {
	const rate, rangeCount = 5, 100
	synctest.Test(t, func(t *testing.T) {
		for suffix, expectedCount := range map[string]int{"": rate * rangeCount, "/part": rate} {
			c, admittedCount := newLimitedConnection(t, security.Limits{Rate: rate}), 0
			for index := range 4 * rate * rangeCount {
				if checkScanLimits(c, meta.NewPrefixSpan(append([]byte{byte(1 + index%rangeCount)}, suffix...)), 1) == nil {
					admittedCount++
				}
			}
			if admittedCount != expectedCount {
				t.Errorf("suffix %q: %d scans were admitted, expected %d", suffix, admittedCount, expectedCount)
			}
		}
	})
}

func TestOnlyAProbeBetweenOwnKeysCrossesAGap(t *testing.T) {
	c := newLimitedConnection(t, security.Limits{Prefixes: [][]byte{[]byte("b/"), []byte("t/")}})
	for _, test := range []struct {
		start, end  string
		rowLimit    int
		isPermitted bool
	}{
		{"b/1", "t/1", 0, true}, {"b/1", "t0", 0, true}, {"b/1", "t/1", 1, false}, {"b/1", "o", 0, false},
		{"b/1", "t/", 0, false}, {"b/1", "u", 0, false}, {"b/1", "", 0, false}, {"b0", "t/1", 0, false},
	} {
		if err := checkScanLimits(c, meta.Span{Start: []byte(test.start), End: []byte(test.end)}, test.rowLimit); (err == nil) != test.isPermitted {
			t.Errorf("%+v returned %v", test, err)
		}
	}
}

func TestPartWithBoundsFromBeforeASplitIsChargedAsItsRange(t *testing.T) {
	const rate, rangeCount = 5, 100
	synctest.Test(t, func(t *testing.T) {
		c, admittedCount := newLimitedConnection(t, security.Limits{Rate: rate}), 0
		for index := range 4 * rate * rangeCount {
			start := byte(1 + index%rangeCount)
			// Each pass has other ends, which must not increase the rate.
			if checkScanLimits(c, meta.Span{Start: []byte{start}, End: []byte{start + byte(2+index/rangeCount)}}, 1) == nil {
				admittedCount++
			}
		}
		if admittedCount != rate*rangeCount {
			t.Errorf("%d scans were admitted, expected %d", admittedCount, rate*rangeCount)
		}
	})
}

func TestOneKeyOfTheRatePaysForARenewalInEachRange(t *testing.T) {
	const rate, rangeCount = 5, 100
	synctest.Test(t, func(t *testing.T) {
		c, admittedCount := newLimitedConnection(t, security.Limits{Rate: rate}), 0
		for index := range 4 * rate * rangeCount {
			key := []byte{byte(1 + index%rangeCount)}
			request := meta.StepRequest{Header: meta.Write{Key: key, MaxTimestamp: meta.RenewalMaxTimestamp}}
			request.Kind, request.ConflictCount = meta.StepCommit, meta.MinReservingConflicts
			request.Part.Writes, request.Part.ReadKeys = []meta.Mutation{{Key: key}}, [][]byte{key}
			if c.checkLimits(dataprotocol.ParseFrame(dataprotocol.AppendStep(nil, 1, meta.RangeID(key[0]), &request))) == nil {
				admittedCount++
			}
		}
		if admittedCount != rate*rangeCount {
			t.Errorf("%d renewals were admitted, expected %d", admittedCount, rate*rangeCount)
		}
	})
}
