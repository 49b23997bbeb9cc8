package meta

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

func TestOnlyAUUIDv7HasAnIssueTime(t *testing.T) {
	issuedAt := hlc.FromTime(time.Date(2022, time.February, 22, 19, 22, 22, 0, time.UTC))
	for text, expected := range map[string]hlc.Timestamp{
		"017f22e2-79b0-7cc3-98c4-dc0c0c07398f": issuedAt,
		"017F22E2-79B0-7CC3-98C4-DC0C0C07398F": issuedAt,
		"017f22e279b07cc398c4dc0c0c07398f":     0,
		"00000000-0000-7000-8000-000000000000": 1,
		"ffffffff-ffff-7fff-bfff-ffffffffffff": hlc.MaxTimestamp - hlc.MaxTimestamp%hlc.Timestamp(time.Millisecond),
		"017f22e2-79b0-4cc3-98c4-dc0c0c07398f": 0,
		"017f22e2-79b0-7cc3-18c4-dc0c0c07398f": 0,
		"order-7":                              0,
	} {
		if actual := NewRequestID([]byte("k"), text).IssuedAt; actual != expected {
			t.Errorf("%q was issued at %d, expected %d", text, actual, expected)
		}
	}
}

func TestExpirationBoundsTheTimestampOnBothSides(t *testing.T) {
	write := Write{Nonce: 1, Expiration: hlc.Timestamp(time.Hour)}
	earliest := write.Expiration.Add(-MaxNonceLifetime - lifetimeTolerance)
	for timestamp, isExpected := range map[hlc.Timestamp]bool{earliest - 1: false, earliest: true, write.Expiration: true, write.Expiration + 1: false} {
		if requestErr := write.CheckExpiration(timestamp); (requestErr == nil) != isExpected {
			t.Errorf("timestamp %d gets the error %v, expected acceptance: %t", timestamp, requestErr, isExpected)
		}
	}
}
