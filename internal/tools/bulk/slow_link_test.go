package bulk

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// fakeLink transfers requests one after another, including those that time out. It needs the fake clock of synctest.
type fakeLink struct {
	fakeTopologyFetcher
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

// importBatches imports linkRequestCount full batches.
func importBatches(t *testing.T, link BatchWriter) error {
	t.Helper()
	input := []byte("key,value\n")
	for index := range linkRequestCount * maxBatchRows {
		input = fmt.Appendf(input, "%06d,v\n", index)
	}
	plan, err := PlanImport(t.Context(), openText(t, string(input)), PlanOptions{})
	testkit.RequireNoError(t, err)
	defer plan.Close()
	_, err = Import(t.Context(), link, openText(t, string(input)), plan, ImportOptions{})
	return err
}

func TestImportAdaptsToItsLink(t *testing.T) {
	checkLinkUtilization(t, func(t *testing.T, link *fakeLink) error {
		t.Helper()
		return importBatches(t, link)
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

// slowingLink answers fastCount requests at once. After them, an attempt times out unless it has shared the link with fewer than capacity others.
type slowingLink struct {
	fakeLink
	fastCount, capacity       int64
	startedCount, activeCount atomic.Int64
}

func (l *slowingLink) WriteBatch(_ context.Context, writes []client.Write) ([]client.WriteResult, error) {
	if l.startedCount.Add(1) > l.fastCount {
		l.activeCount.Add(1)
		defer l.activeCount.Add(-1)
		if time.Sleep(targetRequestDuration); l.activeCount.Load() > l.capacity {
			time.Sleep(attemptTimeout - targetRequestDuration)
			return nil, client.ErrUnavailable
		}
	}
	return make([]client.WriteResult, len(writes)), nil
}

func TestTimeoutsLowerTheConcurrency(t *testing.T) { checkSlowingLinks(t, importBatches) }

func TestTimeoutsLowerTheConcurrencyOfAnExport(t *testing.T) { checkSlowingLinks(t, exportPages) }

// checkSlowingLinks requires sendRequests to succeed on a link with little capacity, and to fail in time on one with none.
func checkSlowingLinks(t *testing.T, sendRequests func(*testing.T, BatchWriter) error) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		testkit.RequireNoError(t, sendRequests(t, &slowingLink{fastCount: 100, capacity: 2}))
		startTime := time.Now()
		if err := sendRequests(t, &slowingLink{fastCount: 100}); err == nil || time.Since(startTime) > 2*time.Minute {
			t.Errorf("a link without capacity gave %v after %s, expected an error within 2m", err, time.Since(startTime))
		}
	})
}

// exportPages exports linkRequestCount pages, each of which is one request to link.
func exportPages(t *testing.T, link BatchWriter) error {
	t.Helper()
	part := scanPart{readPage: func(ctx context.Context, _ client.ScanRequest) (client.ReadResult, error) {
		_, err := link.WriteBatch(ctx, nil)
		return client.ReadResult{}, err
	}}
	_, err := writeExport(t.Context(), io.Discard, slices.Repeat([][]scanPart{{part}}, linkRequestCount), ExportOptions{})
	return err
}

func TestRetriesContinueWhileOtherRequestsSucceed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limit, recoveryTime := newConcurrencyLimit(1), time.Now().Add(90*time.Second)
		sendRequest := func(attempt func() error) error {
			return errors.Join(limit.acquireToken(t.Context()), limit.repeatRequest(t.Context(), attempt))
		}
		time.AfterFunc(50*time.Second, func() { _ = sendRequest(func() error { return nil }) })
		testkit.RequireNoError(t, sendRequest(func() error {
			if time.Now().Before(recoveryTime) {
				return client.ErrUnavailable
			}
			return nil
		}))
	})
}

// narrowLink takes rowTransferTime for each row. An attempt that times out writes none.
type narrowLink struct {
	fakeLink
	writtenCount atomic.Int64
}

const rowTransferTime = 40 * time.Millisecond

func (l *narrowLink) WriteBatch(_ context.Context, writes []client.Write) ([]client.WriteResult, error) {
	l.mutex.Lock()
	duration := max(time.Until(l.busyUntil), 0) + time.Duration(len(writes))*rowTransferTime
	l.busyUntil = time.Now().Add(duration)
	l.mutex.Unlock()
	if time.Sleep(min(duration, attemptTimeout)); duration > attemptTimeout {
		return nil, client.ErrUnavailable
	}
	l.writtenCount.Add(int64(len(writes)))
	return make([]client.WriteResult, len(writes)), nil
}

func TestImportDividesBatchesThatExceedTheirTimeout(t *testing.T) {
	const rowCount = 5 * maxBatchRows
	input := []byte("key,value\n")
	for index := range rowCount {
		input = fmt.Appendf(input, "%06d,%01000d\n", index, index)
	}
	synctest.Test(t, func(t *testing.T) {
		plan, err := PlanImport(t.Context(), openText(t, string(input)), PlanOptions{})
		testkit.RequireNoError(t, err)
		defer plan.Close()
		link, startTime := &narrowLink{}, time.Now()
		result, err := Import(t.Context(), link, openText(t, string(input)), plan, ImportOptions{})
		testkit.RequireNoError(t, err)
		if duration := time.Since(startTime); result.WrittenCount != rowCount || link.writtenCount.Load() != rowCount || duration > rowCount*rowTransferTime*3/2 {
			t.Errorf("%d of %d rows were written in %s, and %d were reported", link.writtenCount.Load(), rowCount, duration, result.WrittenCount)
		}
	})
}

// commitAsBatch sends the commit over the link of writer.
func commitAsBatch(ctx context.Context, writer BatchWriter, request client.CommitRequest) (client.Timestamp, error) {
	results, err := writer.WriteBatch(ctx, convertToWrites(request))
	for i := 0; i < len(results) && err == nil; i++ {
		err = results[i].Err
	}
	return 0, err
}

func (l *fakeLink) Commit(ctx context.Context, request client.CommitRequest) (client.Timestamp, error) {
	return commitAsBatch(ctx, l, request)
}

func (l *slowingLink) Commit(ctx context.Context, request client.CommitRequest) (client.Timestamp, error) {
	return commitAsBatch(ctx, l, request)
}

func (l *narrowLink) Commit(ctx context.Context, request client.CommitRequest) (client.Timestamp, error) {
	return commitAsBatch(ctx, l, request)
}
