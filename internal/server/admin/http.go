package admin

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	"github.com/tidemark-db/tidemark/internal/net/commandticket"
	"github.com/tidemark-db/tidemark/internal/server/httpapi"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// httpRequest is a request with its "encoding" parameter parsed.
type httpRequest struct {
	*http.Request
	writer   http.ResponseWriter
	encoding httpapi.Encoding
}

// RegisterHTTP adds /v1/ranges, /v1/status and /v1/admin to mux. The caller authorizes the requests.
// Replies other than ranges are the gRPC responses in the JSON mapping of Protocol Buffers.
func (s *Service) RegisterHTTP(mux *http.ServeMux) {
	mux.HandleFunc("GET /v1/ranges", newJSONHandler(s.serveRanges))
	mux.HandleFunc("GET /v1/status", newProtoHandler(s.serveClusterStatus))
	mux.HandleFunc("GET /v1/status/node", newProtoHandler(s.serveNodeStatus))
	mux.HandleFunc("GET /v1/status/key", newProtoHandler(s.serveDiagnosis))
	mux.HandleFunc("GET /v1/status/settings", newProtoHandler(s.serveSettings))
	mux.HandleFunc("POST /v1/admin/setting", newProtoHandler(s.serveSetSetting))
	mux.HandleFunc("POST /v1/admin/clock-step", newProtoHandler(s.serveClockStep))
	mux.HandleFunc("POST /v1/admin/finalize-upgrade", newProtoHandler(s.serveFinalizeUpgrade))
	mux.HandleFunc("GET /v1/admin/top", newProtoHandler(s.serveTop))
	mux.HandleFunc("GET /v1/admin/holds", newProtoHandler(s.serveHolds))
	mux.HandleFunc("POST /v1/admin/release-hold", newProtoHandler(s.serveReleaseHold))
	mux.HandleFunc("POST /v1/admin/split", newJSONHandler(newKeyCommand(s.serveSplit)))
	mux.HandleFunc("POST /v1/admin/unsplit", newJSONHandler(newKeyCommand(s.serveUnsplit)))
	mux.HandleFunc("POST /v1/admin/transfer-lease", newJSONHandler(s.serveTransferLease))
	mux.HandleFunc("POST /v1/admin/drain", newProtoHandler(s.serveDrain))
	mux.HandleFunc("POST /v1/admin/decommission", newProtoHandler(s.serveDecommission))
	mux.HandleFunc("POST /v1/admin/lease-preference", newProtoHandler(s.serveLeasePreference))
	mux.HandleFunc("POST /v1/admin/read-only-region", newProtoHandler(s.serveReadOnlyRegion))
}

// newJSONHandler writes the reply or the error of serve.
func newJSONHandler[Reply RangeJSON | rangesJSON | json.RawMessage](serve func(context.Context, httpRequest) (Reply, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		var reply Reply
		encoding, err := parseQueryEncoding(request)
		if err == nil && request.Method == http.MethodPost {
			err = httpapi.CheckClientConnected(request)
		}
		ctx, ticketErr := newTicketContext(request)
		if err = cmp.Or(err, ticketErr); err == nil {
			reply, err = serve(ctx, httpRequest{request, writer, encoding})
		}
		if ticket, isRefused := commandticket.FindTicket(err); isRefused {
			writer.Header().Set(commandticket.Header, ticket)
		}
		if err != nil {
			httpapi.WriteError(writer, err)
		} else {
			httpapi.WriteJSON(writer, reply)
		}
	}
}

// newTicketContext returns the context of request, with the comma-separated values of its commandticket.Header.
func newTicketContext(request *http.Request) (context.Context, error) {
	const maxTicketBytes = 4 << 10 // Each comma takes many times its size once split.
	values := request.Header.Values(commandticket.Header)
	if len(values) == 0 {
		return request.Context(), nil
	}
	tickets := strings.Join(values, ",")
	if len(tickets) > maxTicketBytes {
		return nil, meta.NewError(meta.CodeInvalidArgument, "header %s has %d bytes, expected at most %d", commandticket.Header, len(tickets), maxTicketBytes)
	}
	return commandticket.WithIncoming(request.Context(), strings.Split(strings.ReplaceAll(tickets, " ", ""), ",")), nil
}

// parseQueryEncoding returns the parameter "encoding". It refuses a query of which a part would be ignored:
// URL.Query drops a malformed parameter, and a POST takes its other options from the body.
func parseQueryEncoding(request *http.Request) (httpapi.Encoding, error) {
	query, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return "", meta.NewError(meta.CodeInvalidArgument, "query: %.200s", err)
	}
	for name := range query {
		if name != "encoding" && request.Method == http.MethodPost {
			return "", meta.NewError(meta.CodeInvalidArgument, "parameter %.64q is not known, expected encoding; other options belong in the body", name)
		}
	}
	if values := query["encoding"]; len(values) > 1 || len(values) == 1 && values[0] == "" {
		return "", meta.NewError(meta.CodeInvalidArgument, "parameter encoding is empty or repeated")
	}
	return httpapi.ParseEncoding(query.Get("encoding"))
}

// newProtoHandler is newJSONHandler for a reply that is a gRPC response.
func newProtoHandler[Reply proto.Message](serve func(context.Context, httpRequest) (Reply, error)) http.HandlerFunc {
	return newJSONHandler(func(ctx context.Context, request httpRequest) (json.RawMessage, error) {
		reply, err := serve(ctx, request)
		if err != nil {
			return nil, err
		}
		return protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(reply)
	})
}

type rangesJSON struct {
	Ranges []RangeJSON `json:"ranges"`
	Cursor string      `json:"cursor,omitempty"`
}

func (r httpRequest) encodeRange(encoded *tidemarkv1.Range) RangeJSON {
	result, start, end := NewRangeJSON(encoded), encoded.GetStart(), encoded.GetEnd()
	if r.encoding != httpapi.EncodingBase64 {
		if utf8.Valid(start) && utf8.Valid(end) {
			return result
		}
		result.Encoding = httpapi.EncodingBase64
	}
	result.Start, result.End = base64.StdEncoding.EncodeToString(start), base64.StdEncoding.EncodeToString(end)
	return result
}

func (s *Service) serveRanges(ctx context.Context, request httpRequest) (rangesJSON, error) {
	query := request.URL.Query()
	if query.Has("key") {
		key, err := request.encoding.Decode("key", query.Get("key"))
		if err != nil {
			return rangesJSON{}, err
		}
		found, err := CallInScope(ctx, &tidemarkv1.ListRangesRequest{StartKey: key}, s.findFirstRange)
		if err != nil {
			return rangesJSON{}, err
		}
		return rangesJSON{Ranges: []RangeJSON{request.encodeRange(found)}}, nil
	}
	startKey, err := base64.RawURLEncoding.DecodeString(query.Get("cursor"))
	if err != nil {
		return rangesJSON{}, meta.NewError(meta.CodeInvalidArgument, "cursor %.64q is not from a reply of /v1/ranges", query.Get("cursor"))
	}
	limit, err := strconv.ParseUint(query.Get("limit"), 10, 32)
	if query.Has("limit") && (err != nil || limit == 0) {
		return rangesJSON{}, meta.NewError(meta.CodeInvalidArgument, "limit is %.64q, expected a positive number", query.Get("limit"))
	}
	page, err := CallInScope(ctx, &tidemarkv1.ListRangesRequest{StartKey: startKey, Limit: uint32(limit)}, s.ListRanges)
	reply := rangesJSON{Ranges: []RangeJSON{}}
	for _, encoded := range page.GetRanges() {
		reply.Ranges = append(reply.Ranges, request.encodeRange(encoded))
		reply.Cursor = base64.RawURLEncoding.EncodeToString(encoded.GetEnd())
	}
	return reply, err
}

func (s *Service) findFirstRange(ctx context.Context, request *tidemarkv1.ListRangesRequest) (*tidemarkv1.Range, error) {
	found, err := s.lookUpRange(ctx, request.GetStartKey())
	return apiconvert.EncodeRange(found), err
}

func (s *Service) serveClusterStatus(ctx context.Context, _ httpRequest) (*tidemarkv1.GetClusterStatusResponse, error) {
	return CallInScope(ctx, nil, s.GetClusterStatus)
}

func (s *Service) serveNodeStatus(ctx context.Context, _ httpRequest) (*tidemarkv1.GetNodeStatusResponse, error) {
	return CallInScope(ctx, nil, s.GetNodeStatus)
}

func (s *Service) serveDiagnosis(ctx context.Context, request httpRequest) (*tidemarkv1.DiagnoseKeyResponse, error) {
	key, err := request.encoding.Decode("key", request.URL.Query().Get("key"))
	if err != nil {
		return nil, err
	}
	return CallInScope(ctx, &tidemarkv1.DiagnoseKeyRequest{Key: key}, s.DiagnoseKey)
}

// decodeKeyBody reads the JSON body into body, and returns the decoded value of its field with the given name.
func (r httpRequest) decodeKeyBody(body any, name string, field **string) ([]byte, error) {
	if err := httpapi.DecodeBody(r.writer, r.Request, body); err != nil {
		return nil, err
	}
	if *field == nil {
		return nil, meta.NewError(meta.CodeInvalidArgument, "field %s is missing", name)
	}
	return r.encoding.Decode(name, **field)
}

// newKeyCommand serves a command whose body has only a key, and whose reply is a range.
func newKeyCommand(run func(ctx context.Context, key []byte) (*tidemarkv1.Range, error)) func(context.Context, httpRequest) (RangeJSON, error) {
	return func(ctx context.Context, request httpRequest) (RangeJSON, error) {
		var body struct {
			Key *string `json:"key"`
		}
		key, err := request.decodeKeyBody(&body, "key", &body.Key)
		if err != nil {
			return RangeJSON{}, err
		}
		changed, err := run(ctx, key)
		return request.encodeRange(changed), err
	}
}

func (s *Service) serveSplit(ctx context.Context, key []byte) (*tidemarkv1.Range, error) {
	response, err := s.Split(ctx, &tidemarkv1.SplitRequest{Key: key})
	return response.GetRange(), err
}

func (s *Service) serveUnsplit(ctx context.Context, key []byte) (*tidemarkv1.Range, error) {
	response, err := s.Unsplit(ctx, &tidemarkv1.UnsplitRequest{Key: key})
	return response.GetRange(), err
}

func (s *Service) serveTransferLease(ctx context.Context, request httpRequest) (RangeJSON, error) {
	var body struct {
		Key    *string     `json:"key"`
		NodeID meta.NodeID `json:"node_id"`
	}
	key, err := request.decodeKeyBody(&body, "key", &body.Key)
	if err != nil {
		return RangeJSON{}, err
	}
	response, err := s.TransferLease(ctx, &tidemarkv1.TransferLeaseRequest{Key: key, NodeId: uint32(body.NodeID)})
	return request.encodeRange(response.GetRange()), err
}

func (s *Service) serveLeasePreference(ctx context.Context, request httpRequest) (*tidemarkv1.SetLeasePreferenceResponse, error) {
	var body struct {
		Prefix *string `json:"prefix"`
		Region string  `json:"region"`
	}
	prefix, err := request.decodeKeyBody(&body, "prefix", &body.Prefix)
	if err != nil {
		return nil, err
	}
	return s.SetLeasePreference(ctx, &tidemarkv1.SetLeasePreferenceRequest{Prefix: prefix, Region: body.Region})
}

func (s *Service) serveDrain(ctx context.Context, request httpRequest) (*tidemarkv1.DrainResponse, error) {
	var body struct {
		NodeID      meta.NodeID `json:"node_id"`
		IsCheckOnly bool        `json:"is_check_only"`
	}
	if err := httpapi.DecodeBody(request.writer, request.Request, &body); err != nil {
		return nil, err
	}
	return s.Drain(ctx, &tidemarkv1.DrainRequest{NodeId: uint32(body.NodeID), IsCheckOnly: body.IsCheckOnly})
}

func (s *Service) serveDecommission(ctx context.Context, request httpRequest) (*tidemarkv1.DecommissionResponse, error) {
	var body struct {
		NodeID      meta.NodeID `json:"node_id"`
		IsCancelled bool        `json:"is_cancelled"`
		IsCheckOnly bool        `json:"is_check_only"`
	}
	if err := httpapi.DecodeBody(request.writer, request.Request, &body); err != nil {
		return nil, err
	}
	return s.Decommission(ctx, &tidemarkv1.DecommissionRequest{NodeId: uint32(body.NodeID), IsCancelled: body.IsCancelled, IsCheckOnly: body.IsCheckOnly})
}
