package dataprotocol

import (
	"reflect"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

func TestRefusalKeepsItsReasonAndSuitsClientsOfRelease06(t *testing.T) {
	for _, reason := range meta.ListReasons() {
		refusal := meta.NewOverloadedError(reason, "refused")
		body := ParseFrame(AppendError(nil, 1, refusal)).Body
		decoded, err := DecodeError(body)
		if decoded.Ranges = nil; err != nil || !reflect.DeepEqual(decoded, refusal) {
			t.Errorf("decoded %#v (error %v), expected %#v", decoded, err, refusal)
		}
		// Those clients read these fields, and throttle their writes unless there is a timestamp.
		decoder := wire.NewDecoder(body)
		_, _, timestamp, _, _ := decoder.ReadString(), decoder.ReadString(), readTimestamp(decoder), decoder.ReadBytes(), readRanges(decoder)
		isLasting := reason == meta.ReasonDiskSpace || reason == meta.ReasonRate || reason == meta.ReasonLimit
		if decoder.Finish() != nil || (timestamp != 0) != isLasting {
			t.Errorf("%s: the timestamp is %d, and the error %v", reason, timestamp, decoder.Finish())
		}
	}
}

func TestRefusalOfARelease06NodeGetsAReason(t *testing.T) {
	for timestamp, expected := range map[hlc.Timestamp]meta.Reason{0: meta.ReasonUnknown, hlc.MaxTimestamp: meta.ReasonDiskSpace} {
		decoded, err := DecodeError(ParseFrame(AppendError(nil, 1, &meta.Error{Code: meta.CodeOverloaded, Timestamp: timestamp})).Body)
		if err != nil || decoded.Reason != expected || decoded.RetryAfter == 0 || decoded.Timestamp != 0 {
			t.Errorf("decoded %#v (error %v), expected the reason %s with a delay, and no timestamp", decoded, err, expected)
		}
	}
}
