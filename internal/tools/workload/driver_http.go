package workload

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/tools/checker"
)

// replyGracePeriod lets a gateway's own timeout error, which has a definite code, arrive before the driver times out.
const replyGracePeriod = time.Second

// httpDriver sends each request to a random node of its region. A batch of writes is one request per write.
type httpDriver struct {
	clusterClock
	httpClient *http.Client
	gateways   []httpGateway
	timeout    time.Duration
}

// httpGateway is one node. Requests wait for one of its connections before their timeout starts. In net/http's own queue, a backlog
// would leave each too little time, so that each would close its connection, and the handshakes would sustain the backlog.
type httpGateway struct {
	baseURL     string
	connections *semaphore.Weighted
}

var errNoConnection = errors.New("no connection to the node was free within the timeout")

// acquireConnection must be followed by a release of connections, unless it returns an error.
func (g httpGateway) acquireConnection(timeout time.Duration) error {
	if g.connections.TryAcquire(1) {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	if g.connections.Acquire(ctx, 1) != nil {
		return errNoConnection
	}
	return nil
}

// httpReply is the union of the bodies that a node sends.
type httpReply struct {
	ReadTimestamp hlc.Timestamp `json:"read_timestamp,string"`
	Items         []struct {
		Key       string        `json:"key"`
		Value     string        `json:"value"`
		Timestamp hlc.Timestamp `json:"timestamp,string"`
		ExpiresAt hlc.Timestamp `json:"expires_at,string"`
	} `json:"items"`
	Count    int64           `json:"count"`
	Groups   []checker.Group `json:"groups"`
	ServedBy []struct {
		Region         meta.Region `json:"region"`
		Role           client.Role `json:"role"`
		IsFirstAttempt bool        `json:"is_first_attempt"`
	} `json:"served_by"`
	Cursor    string        `json:"cursor"`
	Timestamp hlc.Timestamp `json:"timestamp,string"`
	Value     int64         `json:"value,string"`
	Error     *struct {
		Key     string    `json:"key"`
		Code    meta.Code `json:"code"`
		Message string    `json:"message"`
	} `json:"error"`
}

type httpWrite struct {
	Key         string         `json:"key"`
	Value       string         `json:"value,omitempty"`
	TTL         string         `json:"ttl,omitempty"`
	Delta       int64          `json:"delta,omitempty"`
	IfTimestamp *hlc.Timestamp `json:"if_timestamp,string,omitempty"`
}

func (d *httpDriver) StartRead(request *ReadRequest, receiver ReadReceiver) {
	StartBlockingRead(request, receiver, d.readPages)
}

func encodeQuery(request *ReadRequest) url.Values {
	query := url.Values{"route": {string(request.Route)}}
	switch request.Mode {
	case meta.ReadExact:
		query.Set("timestamp", request.Bound.String())
	case meta.ReadBounded:
		query.Set("min_timestamp", request.Bound.String())
	case meta.ReadStrong:
		query.Set("trust_lease", strconv.FormatBool(request.TrustsLease))
	}
	for _, key := range request.Keys {
		query.Add("key", string(key))
	}
	if request.IsScan {
		query.Set("start", string(request.Span.Start))
		query.Set("end", string(request.Span.End))
	}
	if request.IsReverse {
		query.Set("reverse", "true")
	}
	return query
}

func (d *httpDriver) readPages(request *ReadRequest, answer *ReadAnswer) error {
	for path, query := "/v1/get", encodeQuery(request); ; {
		if request.IsScan {
			path = "/v1/scan"
			if request.Output == meta.OutputKeys {
				query.Set("keys_only", "true")
			}
			query.Set("limit", strconv.Itoa(request.getPageLimit(answer)))
		}
		page, err := d.sendRequest(http.MethodGet, path, query, nil)
		if err != nil {
			return err
		}
		var servedBy []client.ServedBy
		for _, replica := range page.ServedBy {
			servedBy = append(servedBy, client.ServedBy{Region: replica.Region, Role: replica.Role, IsFirstAttempt: replica.IsFirstAttempt})
		}
		answer.AddPage(page.ReadTimestamp, servedBy...)
		for _, item := range page.Items {
			answer.rows = append(answer.rows, checker.Row{Key: []byte(item.Key), Value: []byte(item.Value), Timestamp: item.Timestamp, ExpiresAt: item.ExpiresAt})
		}
		if !request.needsNextPage(answer, page.Cursor) {
			return nil
		}
		query = url.Values{"route": {string(request.Route)}, "cursor": {page.Cursor}}
	}
}

func (d *httpDriver) StartWrite(call *WriteCall) {
	go func() {
		var writers sync.WaitGroup
		for i, write := range call.Writes {
			writers.Go(func() { call.Results[i] = d.sendWrite(write) })
		}
		writers.Wait()
		call.Finish()
	}()
}

func (d *httpDriver) sendWrite(write client.Write) client.WriteResult {
	path := "/v1/put"
	if write.IsDelete {
		path = "/v1/delete"
	}
	reply, err := d.postJSON(path, httpWrite{Key: string(write.Key), Value: string(write.Value), TTL: formatTTL(write.TTL), IfTimestamp: write.IfTimestamp})
	return client.WriteResult{Timestamp: reply.Timestamp, Err: err}
}

func (d *httpDriver) sendRequest(method, path string, query url.Values, body []byte) (httpReply, error) {
	gateway := d.gateways[rand.N(len(d.gateways))]
	if err := gateway.acquireConnection(d.timeout); err != nil {
		return httpReply{}, err
	}
	defer gateway.connections.Release(1)
	ctx, cancel := context.WithTimeout(context.Background(), d.timeout+replyGracePeriod)
	defer cancel()
	query.Set("timeout", d.timeout.String())
	request, err := http.NewRequestWithContext(ctx, method, gateway.baseURL+path+"?"+query.Encode(), bytes.NewReader(body))
	if err != nil {
		return httpReply{}, err
	}
	if body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	response, err := d.httpClient.Do(request)
	if err != nil {
		return httpReply{}, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	var reply httpReply
	switch {
	case err != nil:
		return httpReply{}, err
	case json.Unmarshal(content, &reply) != nil || reply.Error == nil && response.StatusCode != http.StatusOK:
		return httpReply{}, fmt.Errorf("%s %s: %s with the body %.100q", method, path, response.Status, content)
	case reply.Error != nil:
		return httpReply{}, &meta.Error{Code: reply.Error.Code, Message: reply.Error.Message, Key: []byte(reply.Error.Key)}
	}
	return reply, nil
}

// tokenTransport adds a bearer token to each request.
type tokenTransport struct {
	next  http.RoundTripper
	token string
}

func (t tokenTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set("Authorization", "Bearer "+t.token)
	return t.next.RoundTrip(request)
}
