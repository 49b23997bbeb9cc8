package memory

import "testing"

func TestExcessNativeMemoryLowersTheGarbageLimit(t *testing.T) {
	const heapBytes, residentBytes = 128 << 20, 248 << 20
	for nativeBytes, expected := range map[int64]int64{0: heapBytes, 120 << 20: heapBytes, 140 << 20: 108 << 20, 1 << 30: 96 << 20} {
		if limit := getGarbageLimit(heapBytes, residentBytes, nativeBytes); limit != expected {
			t.Errorf("the limit beside %d native bytes is %d, expected %d", nativeBytes, limit, expected)
		}
	}
}
