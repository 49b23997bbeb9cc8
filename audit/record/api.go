package record

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/tidemark-db/tidemark/audit/history"
)

// responseTimeout is above the API's default timeout, so that a running node always answers first.
const responseTimeout = 7 * time.Second

type rangeInfo struct {
	Start       string           `json:"start"`
	End         string           `json:"end"`
	Leaseholder history.NodeID   `json:"leaseholder"`
	Replicas    []history.NodeID `json:"replicas"`
}

type nodeInfo struct {
	ID             history.NodeID `json:"id"`
	IsSystemMember bool           `json:"is_system_member"`
}

// response has the fields that the recorder uses, of all endpoints.
type response struct {
	ReadTimestamp history.Timestamp              `json:"read_timestamp,string"`
	Timestamp     history.Timestamp              `json:"timestamp,string"`
	Items         []history.Item                 `json:"items"`
	ServedBy      []history.Server               `json:"served_by"`
	Groups        []history.Group                `json:"groups"`
	Cursor        string                         `json:"cursor"`
	Ranges        []rangeInfo                    `json:"ranges"`
	Settings      []struct{ Name, Value string } `json:"settings"`
	Status        struct {
		Node nodeInfo `json:"node"`
	} `json:"status"`
	System *struct { // Only from the system group's leader.
		UnderReplicatedCount int `json:"under_replicated_range_count,string"`
	} `json:"system"`
	Error struct {
		Code             history.Code      `json:"code"`
		Message          string            `json:"message"`
		ClosedTimestamp  history.Timestamp `json:"closed_timestamp,string"`
		CurrentTimestamp history.Timestamp `json:"current_timestamp,string"`
		Expiration       history.Timestamp `json:"expiration_timestamp,string"`
	} `json:"error"`
}

// jsonObject is the body of a request.
type jsonObject map[string]any

// A request for decommissionPath or settingPath requires a ticket in ticketHeader.
const (
	decommissionPath = "/v1/admin/decommission"
	settingPath      = "/v1/admin/setting"
	auditedSetting   = "backup_hold"
	ticketHeader     = "Tidemark-Command-Ticket"
)

func formatTimestamp(timestamp history.Timestamp) string {
	return strconv.FormatInt(int64(timestamp), 10)
}

func (r *recorder) getNow() history.Instant {
	return history.Instant(r.startTime.UnixNano()).Add(time.Since(r.startTime))
}

func (r *recorder) exchangeHTTP(gateway history.NodeIndex, path string, body jsonObject) (status int, content []byte, err error) {
	method, address := http.MethodGet, "http://"+r.cluster.Nodes[gateway].HTTPAddress+path
	if body != nil {
		method = http.MethodPost
		if content, err = json.Marshal(body); err != nil {
			return 0, nil, err
		}
	}
	header := http.Header{}
	if path == decommissionPath || path == settingPath {
		header.Set(ticketHeader, "none")
	}
	for {
		request, err := http.NewRequest(method, address, bytes.NewReader(content))
		if err != nil {
			return 0, nil, err
		}
		request.Header = header.Clone()
		reply, err := r.httpClient.Do(request)
		if err != nil {
			return 0, nil, err
		}
		replyContent, err := io.ReadAll(reply.Body)
		_ = reply.Body.Close()
		if err != nil || reply.Header.Get(ticketHeader) == "" {
			return reply.StatusCode, replyContent, err
		}
		header.Add(ticketHeader, reply.Header.Get(ticketHeader))
	}
}

// sendRequest sends a GET, or a POST if body is not nil.
func (r *recorder) sendRequest(gateway history.NodeIndex, path string, body jsonObject) (call history.Call, reply response) {
	call = history.Call{Gateway: gateway, Start: r.getNow()}
	status, content, err := r.exchangeHTTP(gateway, path, body)
	call.End, call.HTTPStatus = r.getNow(), status
	networkError, isNetworkError := errors.AsType[*net.OpError](err)
	switch {
	case isNetworkError && networkError.Op == "dial":
		call.Code, call.Message = history.CodeNotSent, err.Error()
	case err != nil:
		call.Code, call.Message = history.CodeNoResponse, err.Error()
	case json.Unmarshal(content, &reply) != nil || (status == http.StatusOK) != (reply.Error.Code == history.CodeOK):
		call.Code, call.Message = history.CodeMalformed, string(content)
	default:
		call.Code, call.Message = reply.Error.Code, reply.Error.Message
		call.Timestamp = cmp.Or(reply.ReadTimestamp, reply.Timestamp, reply.Error.ClosedTimestamp, reply.Error.CurrentTimestamp,
			reply.Error.Expiration)
	}
	return call, reply
}

func convertToError(call history.Call, subject string) error {
	if call.Code == history.CodeOK {
		return nil
	}
	return fmt.Errorf("%s on the node at index %d: %s: %s", subject, call.Gateway, call.Code, call.Message)
}

// sendControl sends a request that is not part of the history.
func (r *recorder) sendControl(gateway history.NodeIndex, path string, body jsonObject) (response, error) {
	call, reply := r.sendRequest(gateway, path, body)
	return reply, convertToError(call, path)
}

func encodeReadOptions(read *history.Read) url.Values {
	query := url.Values{"route": {string(read.Route)}}
	switch read.Mode {
	case history.ModeStaleness, history.ModeMaxStaleness:
		query.Set(string(read.Mode), read.Staleness.String())
	case history.ModeTimestamp, history.ModeMinTimestamp:
		query.Set(string(read.Mode), formatTimestamp(read.Bound))
	}
	if read.TrustsLease {
		query.Set("trust_lease", "true")
	}
	return query
}

// httpEndpoint calls the HTTP API.
type httpEndpoint struct {
	recorder *recorder
	gateway  history.NodeIndex
}

func (e httpEndpoint) readPage(path string, query url.Values) page {
	call, reply := e.recorder.sendRequest(e.gateway, path+"?"+query.Encode(), nil)
	return page{call, reply.Items, reply.ServedBy, reply.Cursor}
}

func (e httpEndpoint) getKeys(read *history.Read) page {
	query := encodeReadOptions(read)
	query["key"] = read.Keys
	return e.readPage("/v1/get", query)
}

func (e httpEndpoint) scanPage(request scanRequest) page {
	query := encodeReadOptions(&request.first)
	query.Set("start", request.start)
	query.Set("end", request.end)
	query.Set("limit", strconv.Itoa(request.first.Limit))
	if request.cursor != "" {
		query.Set("cursor", request.cursor)
	}
	return e.readPage("/v1/scan", query)
}

func (e httpEndpoint) sendWrites(attempts []attempt) (calls []history.Call) {
	for _, write := range attempts {
		path, body := encodeWrite(write)
		call, _ := e.recorder.sendRequest(e.gateway, path, body)
		calls = append(calls, call)
	}
	return calls
}

func encodeWrite(write attempt) (path string, body jsonObject) {
	path, body = "/v1/delete", jsonObject{"key": write.Key}
	if !write.IsDelete() {
		path, body["value"] = "/v1/put", write.Value
	}
	if write.requestID != "" {
		body["request_id"] = write.requestID
	}
	if write.IfTimestamp != nil {
		body["if_timestamp"] = formatTimestamp(*write.IfTimestamp)
	}
	if write.MinTimestamp != 0 {
		body["min_timestamp"] = formatTimestamp(write.MinTimestamp)
	}
	if write.MaxTimestamp != 0 {
		body["max_timestamp"] = formatTimestamp(write.MaxTimestamp)
	}
	return path, body
}
