package aggregation

import (
	"fmt"
	"maps"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// testRange holds rows in key order.
type testRange struct {
	keys   []string
	values map[string]string
}

func newTestRange(values map[string]string) testRange {
	return testRange{keys: slices.Sorted(maps.Keys(values)), values: values}
}

func (r testRange) scanRows(read *meta.Read, rows meta.RowWriter) (meta.ReadResult, *meta.Error) {
	result, byteCount := meta.ReadResult{Timestamp: read.Timestamp}, 0
	first, _ := slices.BinarySearch(r.keys, string(read.Span.Start))
	for _, key := range r.keys[first:] {
		if result.Count == read.RowLimit || byteCount >= read.ByteLimit {
			result.ResumeKey = []byte(key)
			break
		}
		value := r.values[key]
		if read.Output == meta.OutputKeys {
			value = ""
		}
		rows.WriteRow([]byte(key), []byte(value), 1, 0)
		result.Count, byteCount = result.Count+1, byteCount+len(key)+len(value)
	}
	return result, nil
}

// tableWriter passes subtotals straight to a table.
type tableWriter struct {
	Table
	err *meta.Error
}

func (w *tableWriter) WriteRow(key, value []byte, _, _ hlc.Timestamp) {
	if w.err == nil {
		w.err = w.AddSubtotal(key, value)
	}
}

func (r testRange) aggregateRows(read meta.Read) ([]Group, *meta.Error) {
	var table tableWriter
	for {
		result, err := ReadGroups(r.scanRows, &read, &table)
		if err != nil {
			return nil, err
		}
		if read.Span.Start = result.ResumeKey; result.ResumeKey == nil || table.err != nil {
			return table.TakeGroups(), table.err
		}
	}
}

// describeExpectedGroups is an independent model.
func describeExpectedGroups(values map[string]int64, grouping *meta.Grouping) (lines []string) {
	members, separator := map[string][]int64{}, string(grouping.Separator)
	for key, value := range values {
		if !grouping.ReadsValues {
			value = 0
		}
		segments := strings.Split(key, separator)
		groupKey := strings.Join(segments[:min(grouping.SegmentCount, len(segments))], separator)
		members[groupKey] = append(members[groupKey], value)
	}
	for _, key := range slices.Sorted(maps.Keys(members)) {
		sum := new(big.Int)
		for _, value := range members[key] {
			sum.Add(sum, big.NewInt(value))
		}
		sumText := "overflow"
		if sum.IsInt64() {
			sumText = sum.String()
		}
		lines = append(lines, fmt.Sprintln(key, len(members[key]), sumText, slices.Min(members[key]), slices.Max(members[key])))
	}
	return lines
}

func TestGroupsMatchAModel(t *testing.T) {
	drawKey := rapid.StringOfN(rapid.SampledFrom([]rune("ab-/")), 1, 6, -1)
	drawValue := rapid.OneOf(rapid.Int64Range(-2, 2), rapid.Int64(), rapid.SampledFrom([]int64{math.MinInt64, math.MaxInt64, -math.MaxInt64}))
	rapid.Check(t, func(t *rapid.T) {
		numbers, values := rapid.MapOfN(drawKey, drawValue, 0, 60).Draw(t, "rows"), map[string]string{}
		for key, number := range numbers {
			values[key] = strconv.FormatInt(number, 10)
		}
		rows := newTestRange(values)
		for range 20 {
			grouping := &meta.Grouping{
				SegmentCount: rapid.IntRange(0, 3).Draw(t, "segmentCount"), ReadsValues: rapid.Bool().Draw(t, "readsValues"),
				Separator: []byte(rapid.SampledFrom([]string{"/", "-", "//", "a/a"}).Draw(t, "separator")),
			}
			read := meta.Read{Grouping: grouping, RowLimit: rapid.IntRange(1, 100).Draw(t, "rowLimit"), ByteLimit: rapid.IntRange(1, 999).Draw(t, "byteLimit")}
			groups, err := rows.aggregateRows(read)
			var actual []string
			for _, group := range groups {
				sumText := "overflow"
				if sum, isValid := group.GetSum(); isValid {
					sumText = strconv.FormatInt(sum, 10)
				}
				actual = append(actual, fmt.Sprintln(group.Key, group.Count, sumText, group.Min, group.Max))
			}
			if expected := describeExpectedGroups(numbers, grouping); err != nil || !slices.Equal(actual, expected) {
				t.Fatalf("the groups are %q with error %v, expected %q", actual, err, expected)
			}
		}
	})
}

func TestValueThatIsNoIntegerNamesItsKey(t *testing.T) {
	for _, value := range []string{"", "1.5", " 1", "1\n", "0x1", "1_000", "9223372036854775808", strings.Repeat("0", 21)} {
		rows := newTestRange(map[string]string{"a": "1", "b": value, "c": "text"})
		read := meta.Read{Grouping: &meta.Grouping{Separator: []byte("/"), ReadsValues: true}, RowLimit: 100, ByteLimit: 100}
		if _, err := rows.aggregateRows(read); err == nil || err.Code != meta.CodeInvalidArgument || !strings.Contains(err.Message, `key "b"`) {
			t.Errorf("the value %q causes the error %v, expected one that names its key", value, err)
		}
	}
}

func TestLaterScansOfABoundedReadKeepItsTimestamp(t *testing.T) {
	rows, closed := newTestRange(map[string]string{"a": "", "b": "", "c": ""}), hlc.Timestamp(10)
	var timestamps []hlc.Timestamp
	scan := func(read *meta.Read, output meta.RowWriter) (meta.ReadResult, *meta.Error) {
		served := *read
		if closed++; read.Mode == meta.ReadBounded {
			served.Timestamp = closed
		}
		timestamps = append(timestamps, served.Timestamp)
		return rows.scanRows(&served, output)
	}
	read := meta.Read{Mode: meta.ReadBounded, Grouping: &meta.Grouping{Separator: []byte("/")}, RowLimit: chunksPerRead, ByteLimit: 100}
	result, err := ReadGroups(scan, &read, &tableWriter{})
	if err != nil || result.Timestamp != 11 || !slices.Equal(timestamps, []hlc.Timestamp{11, 11, 11}) {
		t.Fatalf("the scans are at %v, and the result is at %v with error %v, expected 11 for all", timestamps, result.Timestamp, err)
	}
}

func TestTableRefusesMalformedSubtotals(t *testing.T) {
	for _, value := range []string{"", "\x00", "\x01", "\x80", "\x02\x02", "\x02\x02\x02\x02\x00\x00"} {
		if err := new(Table).AddSubtotal(nil, []byte(value)); err == nil {
			t.Errorf("the subtotal %q is accepted", value)
		}
	}
}

func BenchmarkGroupWriter(b *testing.B) {
	var keys [][]byte
	for index := range 1 << 16 {
		keys = append(keys, fmt.Appendf(nil, "lane/in_transit/L%03d/%010d", index/180, index))
	}
	writer := groupWriter{grouping: meta.Grouping{SegmentCount: 3, Separator: []byte("/"), ReadsValues: true}, subtotals: &tableWriter{}}
	value := []byte("12345")
	for index := 0; b.Loop(); index++ {
		writer.WriteRow(keys[index%len(keys)], value, 1, 0)
	}
}
