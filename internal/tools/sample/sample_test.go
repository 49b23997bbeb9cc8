package sample

import (
	"bytes"
	"compress/flate"
	"context"
	"errors"
	"sync"
	"testing"
)

func TestKeysSortByIndexAndParseBack(t *testing.T) {
	if key := string(Shipments.AppendKey(nil, 42)); key != "shipment/0000000042" {
		t.Fatalf("key 42 is %q", key)
	}
	for _, shape := range []KeyShape{Shipments, {Prefix: "k", DigitCount: 4, SuffixBytes: 33}} {
		for index := range KeyIndex(1200) {
			key, gapKey := shape.AppendKey(nil, index), shape.AppendKey(nil, index.GetGapKey())
			if bytes.Compare(key, gapKey) >= 0 || bytes.Compare(gapKey, shape.AppendKey(nil, index+1)) >= 0 {
				t.Fatalf("gap key %q is not between key %q and its successor", gapKey, key)
			}
			if parsed, isValid := shape.ParseKey(key); !isValid || parsed != index {
				t.Fatalf("ParseKey(%q) = %d, %t, expected %d", key, parsed, isValid, index)
			}
			if _, isValid := shape.ParseKey(gapKey); isValid {
				t.Fatalf("ParseKey accepted gap key %q", gapKey)
			}
		}
	}
}

func TestParseValueRejectsEveryChangedByte(t *testing.T) {
	key, id := []byte("shipment/0000000042"), WriteID{Writer: 7, Sequence: 9}
	for _, size := range []int{16, 17, 40, 256} {
		value := AppendValue(nil, key, id, size)
		if parsed, isValid := ParseValue(key, value); !isValid || parsed != id || len(value) != size {
			t.Fatalf("value %q of size %d parses as %v, %t", value, size, parsed, isValid)
		}
		if _, isValid := ParseValue([]byte("shipment/0000000043"), value); isValid {
			t.Errorf("value %q is valid under another key", value)
		}
		for i := range value {
			value[i] ^= 1
			if _, isValid := ParseValue(key, value); isValid {
				t.Errorf("value %q is valid with byte %d changed", value, i)
			}
			value[i] ^= 1
		}
	}
}

func TestValuesCompressPoorly(t *testing.T) {
	var compressed bytes.Buffer
	writer, _ := flate.NewWriter(&compressed, flate.BestCompression)
	for _, row := range (Load{Shape: Shipments, ValueBytes: 256}).buildRows(0, 1000) {
		_, _ = writer.Write(row.Value)
	}
	if err := writer.Close(); err != nil || compressed.Len() < 256*1000*6/10 {
		t.Errorf("256,000 bytes compress to %d (error %v), expected at least 60%%", compressed.Len(), err)
	}
}

func TestLoadStoresEachRowDespiteAFailure(t *testing.T) {
	var mutex sync.Mutex
	hasFailed, storedCounts := false, map[KeyIndex]int{}
	load := Load{Shape: Shipments, FirstKey: 100, KeyCount: 2345, ValueBytes: 64, Concurrency: 3}
	err := load.Run(t.Context(), func(_ context.Context, rows []Row) ([]Row, error) {
		mutex.Lock()
		defer mutex.Unlock()
		if !hasFailed {
			hasFailed = true
			return rows, errors.New("overloaded")
		}
		for _, row := range rows {
			index, _ := Shipments.ParseKey(row.Key)
			if _, isValid := ParseValue(row.Key, row.Value); isValid {
				storedCounts[index]++
			}
		}
		return nil, nil
	})
	if err != nil || len(storedCounts) != 2345 || storedCounts[100] != 1 || storedCounts[2444] != 1 {
		t.Errorf("stored %d keys with error %v, expected keys 100 to 2444", len(storedCounts), err)
	}
}

func FuzzParse(f *testing.F) {
	key := Shipments.AppendKey(nil, 1)
	f.Add(key, AppendValue(nil, key, WriteID{}, 32))
	f.Fuzz(func(t *testing.T, key, value []byte) {
		if index, isValid := Shipments.ParseKey(key); isValid && !bytes.Equal(key, Shipments.AppendKey(nil, index)) {
			t.Errorf("key %q parses as index %d", key, index)
		}
		if _, isValid := ParseValue(key, value); isValid && len(value) < MinValueBytes {
			t.Errorf("value %q is valid without a tag", value)
		}
	})
}
