package workload

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/tools/checker"
)

func (s *memoryStore) readCount(request *ReadRequest, answer *ReadAnswer) (err error) {
	s.StartRead(request, readReceiverFunc(func(scanned *ReadAnswer, readErr error) {
		answer.timestamp, answer.count, err = scanned.timestamp, int64(len(scanned.rows)), readErr
	}))
	if s.intervalDefect == "count" {
		answer.count++
	}
	return err
}

func (s *memoryStore) readGroups(request *ReadRequest, answer *ReadAnswer) (err error) {
	s.StartRead(request, readReceiverFunc(func(scanned *ReadAnswer, readErr error) {
		rows := scanned.rows
		if s.intervalDefect == "aggregate" {
			rows = rows[min(1, len(rows)):]
		}
		answer.timestamp, answer.groups, err = scanned.timestamp, checker.ComputeGroups(request.Grouping, rows), readErr
	}))
	return err
}

// sendDeleteRange gives each key its own timestamp, as if it were a range.
func (s *memoryStore) sendDeleteRange(span meta.Span, _ hlc.Timestamp) (hlc.Timestamp, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key := range s.versions {
		if s.last = max(s.last+1, s.GetTimestamp(0)); span.ContainsKey([]byte(key)) && (s.intervalDefect != "delete_range" || key != string(span.Start)) {
			s.versions[key] = append(s.versions[key], storedVersion{timestamp: s.last})
		}
	}
	return s.last, nil
}

func TestRunChecksIntervalOperationsAndExpiry(t *testing.T) {
	interval := func(operation Operation) RequestSpec {
		return RequestSpec{Operation: operation, KeyCount: IntRange{2, 20}}
	}
	for defect, expectedKind := range map[string]checker.ViolationKind{
		"none": "", "count": checker.WrongCount, "keys_only": checker.WrongKeys, "reverse": checker.ExtraRow,
		"aggregate": checker.WrongGroups, "ttl": checker.LostWrite, "delete_range": checker.LostWrite,
	} {
		t.Run(defect, func(t *testing.T) {
			t.Parallel()
			store := newMemoryStore()
			store.intervalDefect = defect
			config := newTestConfig(store)
			config.Spec = Spec{
				WrittenRangeFraction: 1,
				Reads: []ReadSpec{
					{RequestSpec: interval(OperationCount)},
					{RequestSpec: interval(OperationAggregate), AggregateSpec: AggregateSpec{GroupSegments: 1, Separator: "5"}},
					{RequestSpec: interval(OperationScan), IsReverse: true},
					{RequestSpec: interval(OperationScan), IsKeysOnly: true, Mode: ModeStrong},
				},
				Writes: []WriteSpec{{}, {TTL: time.Millisecond}, {TTL: 50 * time.Millisecond}, {RequestSpec: interval(OperationDeleteRange)}},
			}
			if config.Spec.Writes[3].Weight = 0.3; expectedKind == checker.LostWrite {
				config.ReadsPerSecond = 0
			}
			report := runTestLoad(t, config)
			if expectedKind == "" && report.ViolationCount > 0 || expectedKind != "" && report.CountsByKind[expectedKind] == 0 {
				t.Errorf("the violations are %v, expected the kind %q", report.Examples, expectedKind)
			}
		})
	}
}
