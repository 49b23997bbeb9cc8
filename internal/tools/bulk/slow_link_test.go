package bulk

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// fakeLink transfers requests one after another, including those that time out. It needs the fake clock of synctest.
type fakeLink struct {
	transferTime, roundTrip time.Duration

	mutex     sync.Mutex
	busyUntil time.Time
}

func (l *fakeLink) transferRequest(timeout time.Duration) error {
	l.mutex.Lock()
	duration := max(time.Until(l.busyUntil), 0) + l.transferTime
	l.busyUntil = time.Now().Add(duration)
	l.mutex.Unlock()
	if time.Sleep(min(duration+l.roundTrip, timeout)); duration+l.roundTrip > timeout {
		return client.ErrUnavailable
	}
	return nil
}

func (*fakeLink) ReadClock() client.Timestamp { return hlc.FromTime(time.Now()) }

func (l *fakeLink) WriteBatch(_ context.Context, writes []client.Write) ([]client.WriteResult, error) {
	return make([]client.WriteResult, len(writes)), l.transferRequest(attemptTimeout)
}

const linkRequestCount = 200

// checkLinkUtilization requires that linkRequestCount requests succeed in about the time that they occupy a slow or a distant link.
func checkLinkUtilization(t *testing.T, sendRequests func(*testing.T, *fakeLink) error) {
	t.Helper()
	for _, transferTime := range []time.Duration{3 * time.Second, time.Second, 50 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			testkit.RequireNoError(t, sendRequests(t, &fakeLink{transferTime: transferTime, roundTrip: 200 * time.Millisecond}))
			if duration, limit := time.Since(startTime), linkRequestCount*transferTime*12/10; duration > limit {
				t.Errorf("at %s each, the requests took %s, expected at most %s", transferTime, duration, limit)
			}
		})
	}
}

func TestImportAdaptsToItsLink(t *testing.T) {
	input := []byte("key,value\n")
	for index := range linkRequestCount * maxBatchRows {
		input = fmt.Appendf(input, "%06d,v\n", index)
	}
	checkLinkUtilization(t, func(t *testing.T, link *fakeLink) error {
		t.Helper()
		plan, err := PlanImport(t.Context(), openText(t, string(input)), PlanOptions{})
		testkit.RequireNoError(t, err)
		defer plan.Close()
		_, err = Import(t.Context(), link, openText(t, string(input)), plan, ImportOptions{})
		return err
	})
}

func TestExportAdaptsToItsLink(t *testing.T) {
	checkLinkUtilization(t, func(t *testing.T, link *fakeLink) error {
		t.Helper()
		part := scanPart{readPage: func(context.Context, client.ScanRequest) (client.ReadResult, error) {
			return client.ReadResult{}, link.transferRequest(client.DefaultTimeout)
		}}
		_, err := writeExport(t.Context(), io.Discard, slices.Repeat([][]scanPart{{part}}, linkRequestCount), ExportOptions{})
		return err
	})
}
