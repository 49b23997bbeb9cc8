package server

import (
	"bytes"
	"net"
	"testing"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// The retry's validation finds another key than the first attempt's, whose record has only a hash.
func TestRetryOfACommitNamesALongConflictKey(t *testing.T) {
	n, ctx := startCluster(t, 1)[0], newContext(t)
	database := requireValue(client.Dial(ctx, client.Config{Addresses: []string{n.config.ListenAddress}}))
	defer database.Close()
	topology := requireValue(tidemarkv1.NewDirectoryClient(n.dialNode()).GetTopology(ctx, &tidemarkv1.GetTopologyRequest{})).GetTopology()
	stream := requireValue(net.Dial("tcp", n.config.ListenAddress))
	defer stream.Close()
	reader := dataprotocol.NewFrameReader(stream, dataprotocol.MaxReplyFrameBytes)
	hello := dataprotocol.Hello{Versions: clusterversion.GetSupportedRange(), ClusterID: topology.GetClusterId(), NodeID: 1}
	requireValue(stream.Write(hello.AppendTo([]byte(dataprotocol.Preamble))))
	requireValue(reader.ReadFrame())

	writtenKey := []byte("a")
	readTimestamp := requireValue(database.Put(ctx, writtenKey, nil, client.WriteOptions{}))
	expiration := readTimestamp.Add(meta.MaxNonceLifetime)
	request := &meta.StepRequest{Header: meta.Write{Key: writtenKey, Nonce: 1, Expiration: expiration}, Step: meta.Step{Kind: meta.StepCommit, Part: meta.Transaction{
		Writes: []meta.Mutation{{Key: writtenKey}}, ReadTimestamp: readTimestamp, ReadSpans: []meta.Span{meta.NewPrefixSpan([]byte("a1")), meta.NewPrefixSpan([]byte("a3"))},
	}}}
	for _, prefix := range []string{"a3", "a1"} {
		key := append([]byte(prefix), bytes.Repeat([]byte("k"), meta.MaxKeyBytes-len(prefix))...)
		version := requireValue(database.Put(ctx, key, nil, client.WriteOptions{}))
		request.ID.Attempt = meta.AttemptID{Nonce: meta.Nonce(version), Expiration: version.Add(meta.MaxAttemptLifetime)}
		requireValue(stream.Write(dataprotocol.AppendStep(nil, 1, 0, request)))
		frame := requireValue(reader.ReadFrame())
		if frame.Kind != dataprotocol.KindVote {
			t.Fatalf("the reply has kind %d and body %q, expected a vote", frame.Kind, frame.Body)
		}
		vote := requireValue(dataprotocol.DecodeVote(frame.Body))
		if failure := vote.Failure; vote.Kind != meta.VoteFinal || failure == nil || !bytes.Equal(failure.Key, key) || failure.Timestamp != version {
			t.Fatalf("IsRetry %t: the vote has kind %d and failure %+v, expected the conflict of key %.8q at %d", request.Header.IsRetry, vote.Kind, failure, key, version)
		}
		request.Header.IsRetry = true
	}
}
