package server

import (
	"context"
	"net/http"
	"testing"
	"time"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	v1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func TestWriteThatTheNetworkHasDelayedBeyondItsTimeoutDoesNotStart(t *testing.T) {
	n := startCluster(t, 1)[0]
	connection := n.dialNode()
	kv := v1.NewKVClient(connection)
	putUnary := func(ctx context.Context, request *v1.PutRequest) (code meta.Code) {
		if _, err := kv.Put(ctx, request); err != nil {
			code = apiconvert.FromStatus(err).Code
		}
		return code
	}
	for name, sendPut := range map[string]func(*v1.PutRequest, hlc.Timestamp) meta.Code{
		"unary": func(request *v1.PutRequest, sentAt hlc.Timestamp) meta.Code {
			return putUnary(apiconvert.WithSendTimestamp(newContext(t), sentAt), request)
		},
		"pipeline": func(request *v1.PutRequest, sentAt hlc.Timestamp) meta.Code {
			stream := requireValue(kv.Pipeline(newContext(t)))
			call := &v1.Call{Timeout: durationpb.New(testTimeout), SendTimestamp: int64(sentAt), Request: &v1.Call_Put{Put: request}}
			testkit.RequireNoError(t, stream.Send(&v1.PipelineRequest{Calls: []*v1.Call{call}}))
			return meta.Code(requireValue(stream.Recv()).GetReplies()[0].GetError().GetCode())
		},
	} {
		present := hlc.Timestamp(requireValue(v1.NewDirectoryClient(connection).GetTopology(newContext(t), &v1.GetTopologyRequest{})).GetTopology().GetClock())
		for _, test := range []struct {
			value    string
			sentAt   hlc.Timestamp
			expected meta.Code
		}{
			{"ahead", present.Add(time.Hour), ""},
			{"timely", present.Add(-testTimeout / 4), ""},
			{"late", present.Add(-testTimeout - time.Second), meta.CodeUnavailable},
			{"negative", -1, meta.CodeInvalidArgument},
		} {
			if code := sendPut(&v1.PutRequest{Key: []byte(name), Value: []byte(test.value)}, test.sentAt); code != test.expected {
				t.Errorf("the %s %s put has the code %q, expected %q", test.value, name, code, test.expected)
			}
		}
		n.expectHTTP("/v1/get?key="+name, "", http.StatusOK, "timely")
	}
	malformed := metadata.AppendToOutgoingContext(newContext(t), "tidemark-send-timestamp", "now")
	if code := putUnary(malformed, &v1.PutRequest{Key: []byte("a")}); code != meta.CodeInvalidArgument {
		t.Errorf("a put with a malformed header has the code %q, expected %q", code, meta.CodeInvalidArgument)
	}
}
