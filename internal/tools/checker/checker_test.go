package checker

import (
	"bytes"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/sample"
)

const (
	testFence  hlc.Timestamp   = 100
	testWriter sample.WriterID = 7
	testKey    sample.KeyIndex = 5
)

// script records a history in which each operation begins after the previous one has returned.
type script struct {
	*Recorder
	writer   *HistoryWriter
	file     bytes.Buffer
	now      Time
	sequence uint32
}

func newScript(writerID sample.WriterID, loadedKeyCount int) *script {
	s := &script{}
	s.writer = NewHistoryWriter(&s.file, Assumptions{Shape: sample.Shipments, Writer: writerID, Fence: testFence, LoadedKeyCount: loadedKeyCount})
	s.Recorder = s.writer.NewRecorder()
	return s
}

func (s *script) advanceTime() Interval {
	s.now += 10
	return Interval{s.now, s.now + 5}
}

// addWrite fills in the key, the ID and, unless it is set, the interval.
func (s *script) addWrite(write Write) sample.WriteID {
	s.sequence++
	write.Key, write.ID = testKey, sample.WriteID{Writer: s.assumptions.Writer, Sequence: s.sequence}
	if write.Interval == (Interval{}) {
		write.Interval = s.advanceTime()
	}
	s.RecordWrite(write)
	return write.ID
}

func (s *script) addPut(timestamp hlc.Timestamp) Row {
	return buildRow(testKey, s.addWrite(Write{Timestamp: timestamp}), timestamp)
}

// addRead fills in the keys, unless they are set, and the interval.
func (s *script) addRead(read Read) {
	if read.Keys == nil {
		read.Keys = []sample.KeyIndex{testKey}
	}
	read.Interval, read.IsSampled = s.advanceTime(), true
	s.RecordRead(&read, func(sample.KeyIndex) {})
}

func (s *script) addExactRead(timestamp hlc.Timestamp, rows ...Row) {
	s.addRead(Read{Mode: meta.ReadExact, Bound: timestamp, Timestamp: timestamp, Rows: rows})
}

func (s *script) addStrongRead(timestamp hlc.Timestamp, rows ...Row) {
	s.addRead(Read{Timestamp: timestamp, Rows: rows})
}

func (s *script) finishHistory(t testing.TB) *History {
	t.Helper()
	if _, err := s.writer.Finish(nil); err != nil {
		t.Fatal(err)
	}
	history, err := indexHistory(bytes.NewReader(s.file.Bytes()), int64(s.file.Len()))
	testkit.RequireNoError(t, err)
	return history
}

func checkHistories(t testing.TB, options Options, histories ...*History) Result {
	t.Helper()
	result, err := Check(t.Context(), histories, options)
	testkit.RequireNoError(t, err)
	return result
}

func buildRow(key sample.KeyIndex, id sample.WriteID, timestamp hlc.Timestamp) Row {
	keyBytes := sample.Shipments.AppendKey(nil, key)
	return Row{Key: keyBytes, Value: sample.AppendValue(nil, keyBytes, id, 32), Timestamp: timestamp}
}

var (
	loadedRow     = buildRow(testKey, sample.WriteID{}, 10)
	earlierRunRow = buildRow(testKey, sample.WriteID{Writer: 99, Sequence: 1}, 50)
	foreignRow    = Row{Key: loadedRow.Key, Value: []byte("delivered"), Timestamp: 60}
	unknownDelete = Write{IsDelete: true, Code: meta.CodeOutcomeUnknown}
)

type historyCase struct {
	name           string
	expected       ViolationKind
	loadedKeyCount int
	record         func(*script)
}

var validHistories = []historyCase{
	{name: "reads at and around each write", record: func(s *script) {
		first := s.addPut(200)
		s.addWrite(Write{IsDelete: true, Timestamp: 300})
		second := s.addPut(400)
		s.addExactRead(199, loadedRow)
		s.addExactRead(200, first)
		s.addExactRead(299, first)
		s.addExactRead(300)
		s.addStrongRead(500, second)
	}},
	{name: "older states below the fence", loadedKeyCount: 10, record: func(s *script) {
		s.addExactRead(5)
		s.addExactRead(20, loadedRow)
		s.addExactRead(150, earlierRunRow)
	}},
	{name: "a foreign value from before the run", record: func(s *script) {
		s.addExactRead(150, foreignRow)
		s.addExactRead(160, foreignRow)
	}},
	{name: "a write that commits below the fence", record: func(s *script) { s.addExactRead(95, s.addPut(90)) }},
	{name: "unknown puts that appear once or never", record: func(s *script) {
		id := s.addWrite(Write{Code: meta.CodeOutcomeUnknown})
		s.addWrite(Write{Code: meta.CodeOutcomeUnknown})
		s.addStrongRead(200, loadedRow)
		s.addStrongRead(300, buildRow(testKey, id, 250))
	}},
	{name: "an unknown delete that takes effect", loadedKeyCount: 10, record: func(s *script) {
		row := s.addPut(200)
		s.addWrite(unknownDelete)
		s.addStrongRead(250, row)
		s.addStrongRead(300)
	}},
	{name: "conditional writes", record: func(s *script) {
		s.addWrite(Write{HasCondition: true, Timestamp: 200})
		s.addWrite(Write{HasCondition: true, IfTimestamp: 200, Timestamp: 300})
		s.addWrite(Write{HasCondition: true, IfTimestamp: 200, Code: meta.CodeConditionFailed})
	}},
	{name: "a condition that an unknown put may have broken", record: func(s *script) {
		s.addPut(200)
		s.addWrite(Write{Code: meta.CodeOutcomeUnknown})
		s.addWrite(Write{HasCondition: true, IfTimestamp: 200, Code: meta.CodeConditionFailed})
	}},
	{name: "concurrent writes in either order", record: func(s *script) {
		s.addWrite(Write{Timestamp: 300, Interval: Interval{1, 5}})
		s.addWrite(Write{Timestamp: 200, Interval: Interval{4, 9}})
	}},
}

var wrongAnswers = []historyCase{
	{"a row that was not requested", ExtraRow, 0, func(s *script) { s.addExactRead(200, buildRow(6, sample.WriteID{}, 10)) }},
	{"a repeated row", ExtraRow, 0, func(s *script) { s.addExactRead(200, loadedRow, loadedRow) }},
	{"rows out of order", ExtraRow, 0, func(s *script) {
		s.addRead(Read{Keys: []sample.KeyIndex{4, 5}, Timestamp: 200, Rows: []Row{loadedRow, buildRow(4, sample.WriteID{}, 10)}})
	}},
	{"a row for a gap key", ExtraRow, 0, func(s *script) {
		gapKey := testKey.GetGapKey()
		s.addRead(Read{Keys: []sample.KeyIndex{gapKey}, Timestamp: 200, Rows: []Row{buildRow(gapKey, sample.WriteID{}, 10)}})
	}},
	{"a truncated value", CorruptValue, 0, func(s *script) {
		row := s.addPut(200)
		row.Value = row.Value[1:]
		s.addExactRead(300, row)
	}},
	{"a foreign value in loaded data", CorruptValue, 10, func(s *script) { s.addExactRead(300, foreignRow) }},
	{"another exact timestamp", WrongReadTimestamp, 0, func(s *script) { s.addRead(Read{Mode: meta.ReadExact, Bound: 200, Timestamp: 201}) }},
	{"a timestamp below the bound", WrongReadTimestamp, 0, func(s *script) { s.addRead(Read{Mode: meta.ReadBounded, Bound: 200, Timestamp: 199}) }},
	{"a version above the read", TooNewValue, 0, func(s *script) { s.addExactRead(199, s.addPut(200)) }},
}

var wrongHistories = []historyCase{
	{"a newer value under an older timestamp", TooNewValue, 0, func(s *script) {
		row := s.addPut(200)
		row.Timestamp = 10
		s.addExactRead(199, row)
	}},
	{"a missed put", MissedWrite, 0, func(s *script) {
		first := s.addPut(200)
		s.addPut(300)
		s.addExactRead(300, first)
	}},
	{"a missed first put", MissedWrite, 0, func(s *script) {
		s.addPut(200)
		s.addExactRead(300, loadedRow)
	}},
	{"a missed delete", MissedWrite, 0, func(s *script) {
		row := s.addPut(200)
		s.addWrite(Write{IsDelete: true, Timestamp: 300})
		s.addExactRead(400, row)
	}},
	{"a row missing from a scan", MissedWrite, 0, func(s *script) {
		s.addPut(200)
		s.addRead(Read{Keys: []sample.KeyIndex{4, 5, 6}, Timestamp: 300, Rows: []Row{buildRow(4, sample.WriteID{}, 10), buildRow(6, sample.WriteID{}, 10)}})
	}},
	{"a lost write", LostWrite, 0, func(s *script) {
		s.addPut(200)
		s.addRead(Read{IsReadBack: true, Timestamp: 300, Rows: []Row{loadedRow}})
	}},
	{"a lost write behind an old read timestamp", LostWrite, 0, func(s *script) {
		s.addPut(200)
		s.addRead(Read{IsReadBack: true, Timestamp: 150, Rows: []Row{loadedRow}})
	}},
	{"a write at a served timestamp", WriteBelowRead, 0, func(s *script) {
		s.addExactRead(200, loadedRow)
		s.addPut(200)
	}},
	{"a visible failed write", FailedWriteVisible, 0, func(s *script) {
		s.addExactRead(300, buildRow(testKey, s.addWrite(Write{Code: meta.CodeUnavailable}), 200))
	}},
	{"a retry that applied again", DuplicateWrite, 0, func(s *script) {
		row := s.addPut(200)
		row.Timestamp = 250
		s.addExactRead(300, row)
	}},
	{"an unknown put at two timestamps", DuplicateWrite, 0, func(s *script) {
		id := s.addWrite(Write{Code: meta.CodeOutcomeUnknown})
		s.addExactRead(300, buildRow(testKey, id, 200))
		s.addExactRead(400, buildRow(testKey, id, 350))
	}},
	{"an unknown put that only some reads see", MissedWrite, 0, func(s *script) {
		id := s.addWrite(Write{Code: meta.CodeOutcomeUnknown})
		s.addExactRead(400, buildRow(testKey, id, 200))
		s.addExactRead(300, loadedRow)
	}},
	{"an unknown delete that is undone", MissedWrite, 0, func(s *script) {
		row := s.addPut(200)
		s.addWrite(unknownDelete)
		s.addExactRead(300)
		s.addExactRead(400, row)
	}},
	{"an unknown delete that applies twice", MissedWrite, 0, func(s *script) {
		s.addWrite(unknownDelete)
		s.addPut(200)
		s.addExactRead(250)
		s.addPut(300)
		s.addExactRead(350)
	}},
	{"an absence that precedes the unknown delete", MissedWrite, 0, func(s *script) {
		s.addPut(200)
		s.addExactRead(250)
		s.addWrite(unknownDelete)
	}},
	{"two writes at one timestamp", SharedTimestamp, 0, func(s *script) {
		s.addPut(200)
		s.addPut(200)
	}},
	{"a value that nobody wrote", UnknownValue, 0, func(s *script) {
		s.addExactRead(300, buildRow(testKey, sample.WriteID{Writer: 99}, 200))
	}},
	{"an overwritten value of an earlier run", WrongInitialValue, 0, func(s *script) {
		s.addExactRead(200, loadedRow)
		s.addExactRead(300, earlierRunRow)
	}},
	{"a missing row below the fence", WrongInitialValue, 0, func(s *script) {
		s.addExactRead(20)
		s.addExactRead(300, loadedRow)
	}},
	{"a loaded key that is absent", WrongInitialValue, 10, func(s *script) { s.addExactRead(200) }},
	{"a condition that should have failed", WrongCondition, 0, func(s *script) {
		s.addPut(200)
		s.addPut(300)
		s.addWrite(Write{HasCondition: true, IfTimestamp: 200, Timestamp: 400})
	}},
	{"a condition that should have held", WrongCondition, 0, func(s *script) {
		s.addPut(200)
		s.addWrite(Write{HasCondition: true, IfTimestamp: 200, Code: meta.CodeConditionFailed})
		s.addPut(300)
	}},
	{"a strong read below an acknowledged write", NotLinearizable, 0, func(s *script) {
		s.addPut(200)
		s.addStrongRead(150, loadedRow)
	}},
	{"a strong read that goes back", NotLinearizable, 0, func(s *script) {
		id := s.addWrite(Write{Timestamp: 200, Interval: Interval{1, 1000}})
		s.addStrongRead(250, buildRow(testKey, id, 200))
		s.addStrongRead(150, loadedRow)
	}},
	{"writes ordered against real time", NotLinearizable, 0, func(s *script) {
		s.addPut(300)
		s.addPut(200)
	}},
	{"strong reads below the fence that disagree, which only Porcupine sees", NotLinearizable, 0, func(s *script) {
		s.addStrongRead(20, loadedRow)
		s.addStrongRead(70, earlierRunRow)
		s.addPut(200)
	}},
}

func TestScriptedHistories(t *testing.T) {
	for _, test := range slices.Concat(validHistories, wrongAnswers, wrongHistories) {
		t.Run(test.name, func(t *testing.T) {
			s := newScript(testWriter, test.loadedKeyCount)
			test.record(s)
			result := checkHistories(t, Options{}, s.finishHistory(t))
			if test.expected == "" && result.ViolationCount != 0 {
				t.Errorf("the violations are %v, expected none", result.Examples)
			}
			if test.expected != "" && (result.ViolationCount != 1 || result.Examples[0].Kind != test.expected) {
				t.Errorf("the violations are %v, expected one %s", result.Examples, test.expected)
			}
		})
	}
}

func TestReadsOfAnOlderStateDoNotCountAsChecked(t *testing.T) {
	s := newScript(testWriter, 0)
	s.addExactRead(20, loadedRow)
	s.addExactRead(55, earlierRunRow)
	s.addExactRead(150, earlierRunRow)
	if result := checkHistories(t, Options{}, s.finishHistory(t)); result.CheckedReadCount != 2 {
		t.Errorf("CheckedReadCount is %d, expected 2", result.CheckedReadCount)
	}
}

func TestMergedHistoriesShareWritesAndAllowForClocks(t *testing.T) {
	writer, reader := newScript(1, 0), newScript(2, 0)
	first := writer.addPut(200)
	writer.now = 1000
	writer.addPut(300)
	reader.now = 1100
	reader.addStrongRead(250, first)
	histories := []*History{writer.finishHistory(t), reader.finishHistory(t)}

	if result := checkHistories(t, Options{ClockUncertainty: time.Millisecond}, histories...); result.ViolationCount != 0 {
		t.Errorf("the violations are %v, expected none within the clock uncertainty", result.Examples)
	}
	violationCount := 0
	for shard := range 3 {
		violationCount += checkHistories(t, Options{ShardIndex: shard, ShardCount: 3}, histories...).CountsByKind[NotLinearizable]
	}
	if violationCount != 1 {
		t.Errorf("the shards found %d stale strong reads, expected 1", violationCount)
	}
	if _, err := Check(t.Context(), []*History{histories[0], histories[0]}, Options{}); err == nil {
		t.Error("Check accepted one history twice")
	}
}

// recordRandomHistory records a correct store with overlapping calls, unknown outcomes and conditions.
func recordRandomHistory(s *script, random *rand.Rand) {
	type state struct {
		timestamp hlc.Timestamp
		rows      []Row
	}
	states := []state{{loadedRow.Timestamp, []Row{loadedRow}}}
	getVersion := func(of state) hlc.Timestamp {
		if of.rows == nil {
			return 0
		}
		return of.timestamp
	}
	recordRead := func(read Read, of state) {
		read.Keys, read.Rows, read.IsSampled = []sample.KeyIndex{testKey}, of.rows, true
		s.RecordRead(&read, func(sample.KeyIndex) {})
	}
	var readVersion hlc.Timestamp
	for timestamp := hlc.Timestamp(200); timestamp < 600; timestamp += 10 {
		interval := Interval{Time(timestamp) - Time(random.IntN(25)), Time(timestamp) + Time(random.IntN(25))}
		current, past := states[len(states)-1], states[random.IntN(len(states))]
		switch random.IntN(4) {
		case 0:
			recordRead(Read{Interval: interval, Timestamp: timestamp}, current)
			readVersion = getVersion(current)
		case 1:
			recordRead(Read{Interval: interval, Mode: meta.ReadBounded, Timestamp: past.timestamp + 5}, past)
		default:
			write := Write{Interval: interval, Timestamp: timestamp, IsDelete: random.IntN(3) == 0}
			if random.IntN(3) == 0 {
				write.HasCondition, write.IfTimestamp = true, readVersion
			}
			isApplied := !write.HasCondition || readVersion == getVersion(current)
			if random.IntN(4) == 0 {
				write.Code, isApplied = meta.CodeOutcomeUnknown, isApplied && random.IntN(2) == 0
				write.Returned = write.Invoked + Time(random.IntN(50))
			} else if !isApplied {
				write.Code = meta.CodeConditionFailed
			}
			next := state{timestamp, []Row{buildRow(testKey, s.addWrite(write), timestamp)}}
			if write.IsDelete {
				next.rows = nil
			}
			if isApplied {
				states = append(states, next)
			}
		}
	}
}

func TestCorrectRandomHistoriesPass(t *testing.T) {
	porcupineKeyCount := 0
	for seed := range uint64(1000) {
		s := newScript(testWriter, 10)
		recordRandomHistory(s, rand.New(rand.NewPCG(seed, 0)))
		result := checkHistories(t, Options{}, s.finishHistory(t))
		if result.ViolationCount != 0 {
			t.Fatalf("seed %d: %v", seed, result.Examples)
		}
		porcupineKeyCount += result.PorcupineKeyCount
	}
	if porcupineKeyCount == 0 {
		t.Error("Porcupine checked no history")
	}
}

func TestDamagedFilesAreRefused(t *testing.T) {
	s := newScript(testWriter, 0)
	s.addExactRead(300, s.addPut(200))
	s.finishHistory(t)
	content := s.file.Bytes()
	for size := range content {
		if _, err := indexHistory(bytes.NewReader(content[:size]), int64(size)); err == nil {
			t.Fatalf("a file truncated to %d of %d bytes was accepted", size, len(content))
		}
	}
	content[len(fileMagic)+blockHeaderBytes] ^= 1
	history, err := indexHistory(bytes.NewReader(content), int64(len(content)))
	if err == nil {
		_, err = Check(t.Context(), []*History{history}, Options{})
	}
	if err == nil {
		t.Error("a file with a changed bit was accepted")
	}
}

// FuzzBlock bypasses the checksum, so that arbitrary events reach the checker.
func FuzzBlock(f *testing.F) {
	seed := newScript(testWriter, 0)
	recordRandomHistory(seed, rand.New(rand.NewPCG(1, 0)))
	f.Add(seed.partitions[testKey].block[blockHeaderBytes:])
	seed.finishHistory(f)
	f.Add(seed.file.Bytes())
	f.Fuzz(func(t *testing.T, content []byte) {
		s := newScript(testWriter, 10)
		s.output <- append(startBlock(0), content...)
		histories := []*History{s.finishHistory(t)}
		if history, err := indexHistory(bytes.NewReader(content), int64(len(content))); err == nil {
			histories[0] = history
		}
		if result, err := Check(t.Context(), histories, Options{}); err == nil && result.CheckedWriteCount > len(content) {
			t.Errorf("%d bytes hold %d writes", len(content), result.CheckedWriteCount)
		}
	})
}

// BenchmarkLongRun records and checks 600 s of 120,000 writes/s and 200,000 sampled reads/s, which
// are skewed over 40 million keys. It needs about 3 GB in the temporary directory.
func BenchmarkLongRun(b *testing.B) {
	const writeCount, readsPerThreeWrites, writtenKeyCount, keyCount = 72_000_000, 5, 4_000_000, 40_000_000
	file, err := os.Create(filepath.Join(b.TempDir(), "history"))
	if err != nil {
		b.Fatal(err)
	}
	defer file.Close()
	now := hlc.FromTime(time.Now())
	writer := NewHistoryWriter(file, Assumptions{Shape: sample.Shipments, Writer: testWriter, Fence: now})
	recorder, random := writer.NewRecorder(), rand.New(rand.NewPCG(1, 1))
	newest, loadTime := make([]event, writtenKeyCount), now.Add(-time.Minute)
	for sequence := range uint32(writeCount) {
		now += 8333
		key, returned := sample.KeyIndex(random.IntN(writtenKeyCount)), Time(now/1000)
		write := Write{Interval: Interval{returned - 70_000, returned}, Key: key, ID: sample.WriteID{Writer: testWriter, Sequence: sequence}, Timestamp: now}
		recorder.RecordWrite(write)
		newest[key] = event{id: write.ID, version: now}
		for i := 0; sequence%3 == 0 && i < readsPerThreeWrites; i++ {
			key := sample.KeyIndex(math.Pow(keyCount, random.Float64())) - 1
			read := event{version: loadTime + hlc.Timestamp(key)*1000}
			if key < writtenKeyCount && newest[key].version != 0 {
				read = newest[key]
			}
			read.key, read.flags, read.timestamp, read.Returned = key, flagPresent|flagFirstKey, now, returned
			recorder.appendEvent(read)
		}
	}
	if _, err := writer.Finish(nil); err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		history, err := OpenHistory(file)
		if err != nil {
			b.Fatal(err)
		}
		if result := checkHistories(b, Options{}, history); result.ViolationCount != 0 || result.CheckedWriteCount != writeCount {
			b.Fatalf("the result is %+v", result)
		}
		b.ReportMetric(float64(history.blocks[trailerPartition][0].offset)/1e9, "history-GB")
	}
}
