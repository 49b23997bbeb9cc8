package replica

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tidemark-db/tidemark/internal/hlc"
	"github.com/tidemark-db/tidemark/internal/meta"
	"github.com/tidemark-db/tidemark/internal/wire"
)

func countRecords(requests *Requests) (count int) {
	for decoder := wire.NewDecoder(requests.Encode(0)); decoder.HasMore(); count++ {
		decodeRequestRecord(decoder)
	}
	return count
}

func TestRequestsAgreeWithAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// The second start makes the offsets in the slots wrap around.
		requests := Requests{droppedBytes: rapid.SampledFrom([]int{0, offsetMask - 500}).Draw(t, "firstOffset")}
		recorded, now := map[meta.RequestID]hlc.Timestamp{}, hlc.Timestamp(0)
		maxStep := rapid.Int64Range(1, int64(20*time.Second)).Draw(t, "maxStep")
		for range 500 {
			now += hlc.Timestamp(rapid.Int64Range(1, maxStep).Draw(t, "step"))
			id := meta.RequestID{1, rapid.Byte().Draw(t, "id")}
			expected, isRecorded := recorded[id]
			isExpected := isRecorded && now.Sub(expected) <= meta.RetryWindow
			result, isRepeat := requests.findResult(id, now)
			if isRepeat != isExpected || isRepeat && result.Timestamp != expected {
				t.Fatalf("ID %x at %d: found %t with %+v, expected %t with timestamp %d", id, now, isRepeat, result, isExpected, expected)
			}
			if !isRepeat {
				requests.addRecord(&requestRecord{id: id, result: Result{Timestamp: now}})
				recorded[id] = now
			}
			if rapid.Bool().Draw(t, "expires") {
				requests.expireRecords(now)
			}
		}
	})
}
