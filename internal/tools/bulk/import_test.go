package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// fakeWriter applies writes after random delays. It needs the fake clock of synctest.
type fakeWriter struct {
	fakeTopologyFetcher
	// chooseError returns the result of an attempt. One whose outcome is unknown arrives much later.
	chooseError func(client.Write) error

	mutex  sync.Mutex
	values map[string]string
	// results is indexed by key and request ID.
	results       map[[2]string]error
	delayedWrites sync.WaitGroup
}

func newFakeWriter(chooseError func(client.Write) error) *fakeWriter {
	return &fakeWriter{chooseError: chooseError, values: map[string]string{}, results: map[[2]string]error{}}
}

func (*fakeWriter) ReadClock() client.Timestamp { return hlc.FromTime(time.Now()) }

func (w *fakeWriter) WriteBatch(_ context.Context, writes []client.Write) ([]client.WriteResult, error) {
	time.Sleep(rand.N(100 * time.Millisecond))
	results := make([]client.WriteResult, len(writes))
	for i, write := range writes {
		switch results[i].Err = w.chooseError(write); {
		case results[i].Err == nil:
			results[i].Err = w.applyWrite(write)
		case errors.Is(results[i].Err, client.ErrOutcomeUnknown):
			w.delayedWrites.Go(func() {
				time.Sleep(rand.N(3 * attemptTimeout))
				_ = w.applyWrite(write)
			})
		}
	}
	return results, nil
}

// Commit fails with the first error of its writes.
func (w *fakeWriter) Commit(_ context.Context, request client.CommitRequest) (client.Timestamp, error) {
	time.Sleep(rand.N(100 * time.Millisecond))
	writes := convertToWrites(request)
	applyWrites := func() (err error) {
		for _, write := range writes {
			err = w.applyWrite(write)
		}
		return err
	}
	var err error
	for i := 0; i < len(writes) && err == nil; i++ {
		err = w.chooseError(writes[i])
	}
	if errors.Is(err, client.ErrOutcomeUnknown) {
		w.delayedWrites.Go(func() {
			time.Sleep(rand.N(3 * attemptTimeout))
			_ = applyWrites()
		})
	} else if err == nil {
		err = applyWrites()
	}
	return 0, err
}

func convertToWrites(request client.CommitRequest) (writes []client.Write) {
	for _, put := range request.Writes {
		writes = append(writes, client.Write{Key: put.Key, Value: put.Value, WriteOptions: client.WriteOptions{
			MinTimestamp: request.MinTimestamp, MaxTimestamp: request.MaxTimestamp, TTL: put.TTL, ExpiresAt: put.ExpiresAt,
		}})
	}
	return writes
}

func (w *fakeWriter) applyWrite(write client.Write) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	request := [2]string{string(write.Key), write.RequestID}
	if result, isRepeat := w.results[request]; isRepeat && write.RequestID != "" {
		return result
	}
	if _, exists := w.values[string(write.Key)]; write.MaxTimestamp != 0 && w.ReadClock() > write.MaxTimestamp {
		w.results[request] = client.ErrTimestampRefused
	} else if exists && write.IfTimestamp != nil {
		w.results[request] = client.ErrConditionFailed
	} else {
		w.values[string(write.Key)], w.results[request] = string(write.Value), nil
	}
	return w.results[request]
}

func openText(t *testing.T, input string) *Reader {
	t.Helper()
	return NewReader(InputOptions{}, newInput("", strings.NewReader(input)))
}

// importText checks checkedInput, keeping the last row of each key, and then writes input.
func importText(t *testing.T, writer *fakeWriter, checkedInput, input string, options ImportOptions) (*Plan, ImportResult, error) {
	t.Helper()
	plan, err := PlanImport(t.Context(), openText(t, checkedInput), PlanOptions{KeepsLast: true})
	testkit.RequireNoError(t, err)
	defer plan.Close()
	result, err := Import(t.Context(), writer, openText(t, input), plan, options)
	writer.delayedWrites.Wait()
	return plan, result, err
}

func TestDuplicateKeysAreRefused(t *testing.T) {
	// The first rows of this input are no longer in memory when the last is read.
	large, padding := []byte("key,value\n"), strings.Repeat("x", 4000)
	const largeRowCount = sorterBytes / 3000
	for i := range largeRowCount {
		large = fmt.Appendf(large, "%d%s,v\n", i, padding)
	}
	for input, expected := range map[string]string{
		"key,value\nz,1\na,2\nz,1\na,4\nz,5\n":                     `line 4: key "z" is also on line 2 (rows that repeat a key: 3)`,
		`{"key":7,"value":""}` + "\n\n" + `{"key":"7","value":""}`: `line 3: key "7" is also on line 1 (rows that repeat a key: 1)`,
		"key,value,encoding\na,1,\nYQ==,Mg==,base64\n":             `line 3: key "a" is also on line 2`,
		string(large) + "5" + padding + ",w\n":                     fmt.Sprintf(`line %d: key "5%s" is also on line 7`, largeRowCount+2, padding[:199]),
	} {
		if _, err := PlanImport(t.Context(), openText(t, input), PlanOptions{}); err == nil || !strings.HasPrefix(err.Error(), expected) {
			t.Errorf("input %.60q: error is %v, expected %q", input, err, expected)
		}
	}
}

func TestLastRowWinsAndCountsAreTrueDespiteFailures(t *testing.T) {
	const rowCount, existingCount = 30_000, 100
	input, last, existing := []byte("key,value\n"), map[string]string{}, map[string]string{}
	for i := range rowCount {
		key, value := fmt.Sprint(rand.IntN(5000)), fmt.Sprint(i)
		input = fmt.Appendf(input, "%s,%s\n", key, value)
		if last[key] = value; len(existing) < existingCount {
			existing[key] = "existing"
		}
	}
	failures := map[int]error{0: client.ErrOutcomeUnknown, 1: client.ErrOverloaded, 2: client.ErrUnavailable}
	for skipExisting, expectedSkippedCount := range map[bool]int64{false: 0, true: existingCount} {
		synctest.Test(t, func(t *testing.T) {
			writer, expected := newFakeWriter(func(client.Write) error { return failures[rand.IntN(100)] }), maps.Clone(last)
			if maps.Copy(writer.values, existing); skipExisting {
				maps.Copy(expected, existing)
			}
			plan, result, err := importText(t, writer, string(input), string(input), ImportOptions{SkipExisting: skipExisting})
			expectedResult := ImportResult{WrittenCount: int64(len(last)) - expectedSkippedCount, SkippedCount: expectedSkippedCount, LastLine: rowCount + 1, MayHaveWritten: true}
			if err != nil || result != expectedResult || plan.RowCount != rowCount || plan.ReplacedCount != int64(rowCount-len(last)) {
				t.Errorf("SkipExisting %t: result %+v with %d of %d rows replaced and error %v, expected %+v",
					skipExisting, result, plan.ReplacedCount, plan.RowCount, err, expectedResult)
			}
			if !maps.Equal(writer.values, expected) {
				t.Errorf("SkipExisting %t: the values differ from those of the last rows", skipExisting)
			}
		})
	}
}

func TestKeyThatAnotherWriterCreatesDuringARetryCountsAsSkipped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const input = "key,value\na,imported\n"
		writer := newFakeWriter(nil)
		writer.chooseError = func(write client.Write) error {
			writer.chooseError = func(client.Write) error { return nil }
			return cmp.Or(writer.applyWrite(client.Write{Key: write.Key, Value: write.Value}), client.ErrOutcomeUnknown)
		}
		_, result, err := importText(t, writer, input, input, ImportOptions{SkipExisting: true})
		if expected := (ImportResult{SkippedCount: 1, LastLine: 2, MayHaveWritten: true}); err != nil || result != expected {
			t.Errorf("result %+v with error %v, expected %+v", result, err, expected)
		}
	})
}

func TestDelayedAttemptDoesNotOverwriteAWriteAfterTheImport(t *testing.T) {
	for range 20 {
		synctest.Test(t, func(t *testing.T) {
			const input = "key,value\na,imported\n"
			failures := []error{client.ErrOutcomeUnknown, nil}
			writer := newFakeWriter(func(client.Write) (err error) { err, failures = failures[0], failures[1:]; return err })
			plan, err := PlanImport(t.Context(), openText(t, input), PlanOptions{})
			testkit.RequireNoError(t, err)
			_, err = Import(t.Context(), writer, openText(t, input), plan, ImportOptions{})
			testkit.RequireNoError(t, errors.Join(err, writer.applyWrite(client.Write{Key: []byte("a"), Value: []byte("later")})))
			if writer.delayedWrites.Wait(); writer.values["a"] != "later" {
				t.Errorf("the value is %q, expected the later write", writer.values["a"])
			}
		})
	}
}

func TestImportReportsWhereItStopped(t *testing.T) {
	input := "key,value\n"
	for i := range 2500 {
		input += fmt.Sprintf("%d,value\n", i)
	}
	for _, test := range []struct {
		failure          error
		appendedText     string
		expectedMessage  string
		expectedLastLine int
	}{
		{nil, ",value\n", "line 2502: the key is empty", 0},
		{nil, "7,again\n", "the input has changed since it was checked", 0},
		{client.ErrPermissionDenied, "", `line 1502: writing key "1500": permission_denied`, 1001},
		{client.ErrUnavailable, "", `line 1502: writing key "1500": unavailable`, 1001},
	} {
		synctest.Test(t, func(t *testing.T) {
			writer := newFakeWriter(func(write client.Write) error { return map[string]error{"1500": test.failure}[string(write.Key)] })
			_, result, err := importText(t, writer, input, input+test.appendedText, ImportOptions{})
			if err == nil || !strings.HasPrefix(err.Error(), test.expectedMessage) || result.LastLine != test.expectedLastLine ||
				len(writer.values) < int(result.WrittenCount) {
				t.Errorf("result %+v with %d keys and error %v, expected line %d and %q", result, len(writer.values), err, test.expectedLastLine, test.expectedMessage)
			}
		})
	}
}

func TestSkipExistingSurvivesAStalledAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stallOnce := sync.OnceFunc(func() { time.Sleep(attemptTimeout + time.Second) })
		writer := newFakeWriter(func(client.Write) error { stallOnce(); return nil })
		const input = "key,value\na,1\n"
		if _, result, err := importText(t, writer, input, input, ImportOptions{SkipExisting: true}); err != nil || result.WrittenCount != 1 {
			t.Errorf("result is %+v with error %v, expected one written row", result, err)
		}
	})
}

func TestInsertWithALostReplyCountsAsWritten(t *testing.T) {
	const input = "key,value\na,1\n"
	synctest.Test(t, func(t *testing.T) {
		writer, attemptCount := newFakeWriter(nil), 0
		writer.chooseError = func(write client.Write) error {
			if attemptCount++; attemptCount > 1 {
				return nil
			}
			return errors.Join(writer.applyWrite(write), client.ErrOutcomeUnknown)
		}
		_, result, err := importText(t, writer, input, input, ImportOptions{SkipExisting: true})
		if expected := (ImportResult{WrittenCount: 1, LastLine: 2, MayHaveWritten: true}); err != nil || result != expected {
			t.Errorf("result %+v with error %v, expected %+v", result, err, expected)
		}
	})
}
