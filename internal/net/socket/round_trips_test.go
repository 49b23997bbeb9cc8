package socket

import (
	"testing"
	"time"
)

func TestRoundTripsParse(t *testing.T) {
	const text = "us-east/us-west=66ms,us-east/eu-west=64ms"
	var roundTrips RoundTrips
	if err := roundTrips.Set(text); err != nil || roundTrips.String() != text {
		t.Fatalf("parsed %q (error %v), expected %q", roundTrips, err, text)
	}
	if actual := roundTrips.GetDuration("eu-west", "us-east"); actual != 64*time.Millisecond {
		t.Errorf("duration is %s, expected 64ms", actual)
	}
	for _, invalid := range []string{"66ms", "a=66ms", "a/b", "a/b=-1s", "a/b=1h", "/b=1s"} {
		if err := roundTrips.Set(invalid); err == nil {
			t.Errorf("%q was accepted", invalid)
		}
	}
}
