package workload

import (
	"errors"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"
)

// slowTransport has one connection, and answers each request after serviceTime.
type slowTransport struct {
	connection  *semaphore.Weighted
	serviceTime time.Duration
	// canceledCount is the number of requests that have ended on the connection, which net/http would then close.
	canceledCount atomic.Int64
}

func (s *slowTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if err := s.connection.Acquire(request.Context(), 1); err != nil {
		return nil, err
	}
	defer s.connection.Release(1)
	select {
	case <-time.After(s.serviceTime):
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("{}"))}, nil
	case <-request.Context().Done():
		s.canceledCount.Add(1)
		return nil, request.Context().Err()
	}
}

func TestHTTPBacklogCancelsNoRequestOnAConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 1000
		transport := &slowTransport{connection: semaphore.NewWeighted(1), serviceTime: 100 * time.Millisecond}
		driver := &httpDriver{
			httpClient: &http.Client{Transport: transport}, gateways: []httpGateway{{"http://node", semaphore.NewWeighted(1)}}, timeout: time.Second,
		}
		var answeredCount atomic.Int64
		var requests sync.WaitGroup
		for range requestCount {
			requests.Go(func() {
				if _, err := driver.sendRequest(http.MethodGet, "/v1/get", url.Values{}, nil); err == nil {
					answeredCount.Add(1)
				} else if !errors.Is(err, errNoConnection) {
					t.Errorf("a request has failed with %v, expected %v", err, errNoConnection)
				}
			})
			time.Sleep(transport.serviceTime / 2)
		}
		if requests.Wait(); transport.canceledCount.Load() > 0 || answeredCount.Load() < requestCount/2 {
			t.Errorf("%d requests were canceled and %d answered, expected 0 and at least %d", transport.canceledCount.Load(), answeredCount.Load(), requestCount/2)
		}
	})
}
