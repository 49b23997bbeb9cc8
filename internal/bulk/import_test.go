package bulk

import (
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
	"github.com/tidemark-db/tidemark/internal/hlc"
	"github.com/tidemark-db/tidemark/internal/testkit"
)

// fakeWriter applies writes after random delays. It needs the fake clock of synctest.
type fakeWriter struct {
	// chooseError returns the result of an attempt. One whose outcome is unknown arrives much later.
	chooseError func(client.Write) error

	mutex         sync.Mutex
	values        map[string]string
	delayedWrites sync.WaitGroup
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

func (w *fakeWriter) applyWrite(write client.Write) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if write.MaxTimestamp != 0 && w.ReadClock() > write.MaxTimestamp {
		return client.ErrTimestampRefused
	}
	if _, exists := w.values[string(write.Key)]; exists && write.IfTimestamp != nil {
		return client.ErrConditionFailed
	}
	w.values[string(write.Key)] = string(write.Value)
	return nil
}

func importText(t *testing.T, input string, options ImportOptions, chooseError func(client.Write) error) (map[string]string, ImportResult, error) {
	t.Helper()
	rows, err := NewReader(strings.NewReader(input), InputOptions{})
	testkit.RequireNoError(t, err)
	writer := &fakeWriter{chooseError: chooseError, values: make(map[string]string)}
	result, err := Import(t.Context(), writer, rows, options)
	writer.delayedWrites.Wait()
	return writer.values, result, err
}

func TestDuplicateKeysKeepTheirOrderDespiteFailures(t *testing.T) {
	const rowCount = 30_000
	input, first, last := []byte("key,value\n"), make(map[string]string), make(map[string]string)
	for i := range rowCount {
		key, value := fmt.Sprint(rand.IntN(5000)), fmt.Sprint(i)
		input = fmt.Appendf(input, "%s,%s\n", key, value)
		if last[key] = value; first[key] == "" {
			first[key] = value
		}
	}
	failures := map[int]error{0: client.ErrOutcomeUnknown, 1: client.ErrOverloaded, 2: client.ErrUnavailable}
	for skipExisting, expected := range map[bool]map[string]string{false: last, true: first} {
		synctest.Test(t, func(t *testing.T) {
			values, result, err := importText(t, string(input), ImportOptions{SkipExisting: skipExisting},
				func(client.Write) error { return failures[rand.IntN(500)] })
			if err != nil || result.RowCount != rowCount || result.LastLine != rowCount+1 || !maps.Equal(values, expected) {
				t.Errorf("SkipExisting %t: result %+v with error %v; values as expected: %t", skipExisting, result, err, maps.Equal(values, expected))
			}
		})
	}
}

func TestImportReportsWhereItStopped(t *testing.T) {
	input := []byte("key,value\n")
	for i := range 2500 {
		input = fmt.Appendf(input, "%d,value\n", i)
	}
	for _, test := range []struct {
		failure          error
		expectedMessage  string
		expectedLastLine int
	}{
		{nil, "line 2502: the key is empty", 2501},
		{client.ErrPermissionDenied, `line 1502: writing key "1500": permission_denied`, 1001},
		{client.ErrUnavailable, `line 1502: writing key "1500": unavailable`, 1001},
	} {
		synctest.Test(t, func(t *testing.T) {
			values, result, err := importText(t, string(input)+",value\n", ImportOptions{}, func(write client.Write) error {
				return map[string]error{"1500": test.failure}[string(write.Key)]
			})
			if err == nil || !strings.HasPrefix(err.Error(), test.expectedMessage) || result.LastLine != test.expectedLastLine ||
				len(values) < int(result.RowCount) {
				t.Errorf("result %+v with %d keys and error %v, expected line %d and %q", result, len(values), err, test.expectedLastLine, test.expectedMessage)
			}
		})
	}
}
