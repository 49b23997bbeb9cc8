package faultsuite

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

const (
	clientLoadDuration = 5 * time.Second
	// maxResidentBytes leaves a margin, because the Go runtime's limit is soft.
	maxResidentBytes = nodeMemoryBytes * 3 / 2
	// maxOpenDescriptors is the lowest "ulimit -n" that is still common.
	maxOpenDescriptors = 4096
	outcomeOK          = "ok"
	largeValueKey      = "large-value"
)

// clientLoad is a kind of client that runs against one node until ctx ends.
type clientLoad struct {
	name string
	run  func(s *session, ctx context.Context, target *process)
}

var clientLoads = []clientLoad{
	{"3 paused gRPC clients that each await 300 values of 1 MiB", (*session).runPausedGRPCClients},
	{"200 HTTP clients that read no reply of 3 MiB", (*session).runPausedHTTPClients},
	{"32 HTTP clients with URLs of 17 MiB", (*session).runOversizedURLs},
	{"a gRPC batch of 2.5 M mutations", (*session).runOversizedBatch},
	{"200 gRPC callers with batches of 15 MB", (*session).runLargeBatches},
	{"50 Go clients with batches of 15 MB", (*session).runLargeGoBatches},
	{"200 HTTP callers with puts of 1 MB", (*session).runLargeHTTPPuts},
	{"5,000 connections", (*session).runConnectionFlood},
}

// runClientLimits expects that no clientLoad takes a node's memory, descriptors or epoch, or fails another client's request.
func runClientLimits(s *session) {
	target := s.listMembers()[0]
	_, err := tidemarkv1.NewKVClient(s.dialGRPC(s.ctx, target)).Put(s.ctx, &tidemarkv1.PutRequest{
		Key: []byte(largeValueKey), Value: bytes.Repeat([]byte("v"), meta.MaxValueBytes),
	})
	s.requireNoError(err)
	s.sleepFor(localcluster.FollowerReadStaleness)
	s.verifyClientLoads(target, clientLoads)
}

func (s *session) verifyClientLoads(target *process, loads []clientLoad) {
	verifyEpochs := s.watchEpochs(s.listMembers())
	for _, load := range loads {
		s.logger.Print(load.name)
		s.verifyClientLoad(load, target)
	}
	verifyEpochs()
	s.logger.Printf("afterwards, %s", s.waitForProgress())
}

func (s *session) verifyClientLoad(load clientLoad, target *process) {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	var peakBytes, peakDescriptors float64
	var probeCount int
	var longestProbe time.Duration
	failures := map[string]int{}
	probes := s.newProbes(ctx, target)
	stopSampling := s.startRepeating(pollInterval, func(context.Context) {
		scraped := s.scrapeNode(target)
		peakBytes = max(peakBytes, scraped.sumSeries("process_resident_memory_bytes"))
		peakDescriptors = max(peakDescriptors, scraped.sumSeries("process_open_fds"))
	})
	defer stopSampling()
	stopProbing := s.startRepeating(pollInterval, func(context.Context) {
		for name, probe := range probes {
			probeCtx, cancelProbe := context.WithTimeout(ctx, callTimeout)
			probeCount++
			start := time.Now()
			if err := probe(probeCtx); err != nil {
				if failures[name]++; failures[name] == 1 {
					s.logger.Printf("%s failed: %.200s", name, err)
				}
			}
			longestProbe = max(longestProbe, time.Since(start))
			cancelProbe()
		}
	})
	defer stopProbing()

	loadCtx, cancelLoad := context.WithTimeout(ctx, clientLoadDuration)
	defer cancelLoad()
	load.run(s, loadCtx, target)
	<-loadCtx.Done()
	s.sleepFor(time.Second)
	stopProbing()
	stopSampling()
	s.expectMeasurement(peakBytes > 0 && peakBytes <= maxResidentBytes && peakDescriptors < maxOpenDescriptors,
		"peak: %.0f MiB with --memory %d MiB, %.0f descriptors", peakBytes/mebibyte, nodeMemoryBytes/mebibyte, peakDescriptors)
	s.expectMeasurement(len(failures) == 0, "failures in %d requests of other clients: %v; the longest took %s", probeCount, failures, longestProbe.Round(time.Millisecond))
}

// newProbes returns the requests of the other clients, by name. Their connections close when ctx ends.
func (s *session) newProbes(ctx context.Context, target *process) map[string]func(context.Context) error {
	kv := tidemarkv1.NewKVClient(s.dialGRPC(ctx, target))
	db, err := dialNode(ctx, target)
	s.requireNoError(err)
	context.AfterFunc(ctx, db.Close)
	return map[string]func(context.Context) error{
		"gRPC scan": func(ctx context.Context) error {
			_, err := kv.Scan(ctx, &tidemarkv1.ScanRequest{Start: getSampleKey(0), Options: newFollowerReadOptions()})
			return err
		},
		"HTTP scan": func(ctx context.Context) error {
			_, err := target.CallHTTP(ctx, http.MethodGet, "/v1/scan?staleness=3s&start="+string(getSampleKey(0)), nil)
			return err
		},
		"Go client scan": func(ctx context.Context) error {
			_, err := db.ScanPage(ctx, client.ScanRequest{Start: getSampleKey(0)},
				client.ReadOptions{Staleness: localcluster.FollowerReadStaleness, Route: client.RouteLocal})
			return err
		},
		"gRPC put": func(ctx context.Context) error {
			_, err := kv.Put(ctx, &tidemarkv1.PutRequest{Key: []byte("probe")})
			return err
		},
		"status on a new connection": func(ctx context.Context) error {
			_, err := tidemarkv1.NewAdminClient(s.dialGRPC(ctx, target)).GetNodeStatus(ctx, &tidemarkv1.GetNodeStatusRequest{})
			return err
		},
	}
}

func newFollowerReadOptions() *tidemarkv1.ReadOptions {
	return &tidemarkv1.ReadOptions{Time: &tidemarkv1.ReadOptions_Staleness{Staleness: durationpb.New(localcluster.FollowerReadStaleness)}}
}

// dialGRPC returns a connection that closes when ctx ends.
func (s *session) dialGRPC(ctx context.Context, target *process, options ...grpc.DialOption) *grpc.ClientConn {
	connection, err := grpc.NewClient("passthrough:///"+target.GetNode().Address,
		append(options, grpc.WithNoProxy(), grpc.WithTransportCredentials(insecure.NewCredentials()))...)
	s.requireNoError(err)
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	return connection
}

// openConnectionUntil returns a connection that closes when ctx ends.
func (s *session) openConnectionUntil(ctx context.Context, address string) net.Conn {
	connection := s.openConnection(address)
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	return connection
}

// The send errors in the loads below are ignored, because the node may refuse the call or close the connection.

func (s *session) runPausedGRPCClients(ctx context.Context, target *process) {
	request := &tidemarkv1.GetRequest{Keys: [][]byte{[]byte(largeValueKey)}, Options: newFollowerReadOptions()}
	for range 3 {
		connection := s.dialGRPC(ctx, target, grpc.WithStaticStreamWindowSize(64<<10))
		for range 300 {
			if stream, err := connection.NewStream(ctx, &grpc.StreamDesc{}, tidemarkv1.KV_Get_FullMethodName); err == nil {
				_ = stream.SendMsg(request)
			}
		}
	}
}

func (s *session) runPausedHTTPClients(ctx context.Context, target *process) {
	request := "GET /v1/get?staleness=3s" + strings.Repeat("&key="+largeValueKey, 3) + " HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n"
	for range 200 {
		_, _ = io.WriteString(s.openConnectionUntil(ctx, target.GetNode().HTTPAddress), strings.Repeat(request, 10))
	}
}

func (s *session) runOversizedURLs(ctx context.Context, target *process) {
	request := []byte("GET /v1/get?key=" + strings.Repeat("k", meta.MaxRequestBytes+mebibyte) + " HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n")
	outcomes := s.countOutcomes(32, func(record func(string)) {
		connection := s.openConnectionUntil(ctx, target.GetNode().HTTPAddress)
		go connection.Write(request) //nolint:errcheck // See above.
		statusLine := make([]byte, len("HTTP/1.1 200"))
		_, _ = io.ReadFull(connection, statusLine)
		record(string(statusLine))
	})
	// The URL is within the limit of a header, and its key exceeds meta.MaxKeyBytes.
	s.expectOutcomes(outcomes, "HTTP/1.1 400", "HTTP/1.1 429")
}

func (s *session) runOversizedBatch(ctx context.Context, target *process) {
	mutation := &tidemarkv1.Mutation{Operation: &tidemarkv1.Mutation_Delete{Delete: &tidemarkv1.DeleteRequest{Key: []byte("k")}}}
	request := &tidemarkv1.WriteRequest{Mutations: slices.Repeat([]*tidemarkv1.Mutation{mutation}, 2_500_000)}
	start := time.Now()
	_, err := tidemarkv1.NewKVClient(s.dialGRPC(ctx, target)).Write(ctx, request)
	s.expectMeasurement(status.Code(err) == codes.InvalidArgument, "after %s: %v", time.Since(start).Round(time.Millisecond), err)
}

func (s *session) runLargeBatches(ctx context.Context, target *process) {
	request, value := &tidemarkv1.WriteRequest{}, make([]byte, 1_000_000)
	for index := range 15 {
		put := &tidemarkv1.PutRequest{Key: fmt.Appendf(nil, "large-batch/%d", index), Value: value}
		request.Mutations = append(request.Mutations, &tidemarkv1.Mutation{Operation: &tidemarkv1.Mutation_Put{Put: put}})
	}
	outcomes := s.countOutcomes(200, func(record func(string)) {
		kv := tidemarkv1.NewKVClient(s.dialGRPC(s.ctx, target))
		for ; ctx.Err() == nil; s.sleepFor(time.Second) {
			response, err := kv.Write(s.ctx, request)
			if err != nil {
				record(getOutcome(err))
			}
			for _, result := range response.GetResults() {
				record(cmp.Or(result.GetError().GetCode(), outcomeOK))
			}
		}
	})
	s.expectOutcomes(outcomes, outcomeOK, string(meta.CodeOverloaded))
}

func (s *session) runLargeGoBatches(ctx context.Context, target *process) {
	writes := slices.Repeat([]client.Write{{Key: []byte("large-batch"), Value: make([]byte, 1_000_000)}}, 15)
	outcomes := s.countOutcomes(50, func(record func(string)) {
		db, err := client.Dial(s.ctx, client.Config{Addresses: []string{target.GetNode().Address}})
		s.requireNoError(err)
		defer db.Close()
		for ; ctx.Err() == nil; s.sleepFor(time.Second) {
			results, err := db.WriteBatch(s.ctx, writes)
			s.requireNoError(err)
			for _, result := range results {
				record(getOutcome(result.Err))
			}
		}
	})
	s.expectOutcomes(outcomes, outcomeOK, string(meta.CodeOverloaded))
}

func (s *session) runLargeHTTPPuts(ctx context.Context, target *process) {
	body := fmt.Appendf(nil, `{"key": "large-put", "value": %q}`, strings.Repeat("v", 1_000_000))
	outcomes := s.countOutcomes(200, func(record func(string)) {
		for ; ctx.Err() == nil; s.sleepFor(time.Second) {
			reply, err := target.CallHTTP(s.ctx, http.MethodPost, "/v1/put", body)
			if bytes.Contains(reply, []byte(meta.CodeOverloaded)) {
				record(string(meta.CodeOverloaded))
			} else {
				record(getOutcome(err))
			}
		}
	})
	s.expectOutcomes(outcomes, outcomeOK, string(meta.CodeOverloaded))
}

func getOutcome(err error) string {
	if err == nil {
		return outcomeOK
	}
	if code := apiconvert.ToUserError(err).Code; code == meta.CodeOverloaded {
		return string(code)
	}
	return fmt.Sprintf("%.160s", err)
}

// runConnectionFlood opens connections that send nothing, start gRPC, or make one HTTP request.
func (s *session) runConnectionFlood(ctx context.Context, target *process) {
	const emptySettingsFrame = "\x00\x00\x00\x04\x00\x00\x00\x00\x00"
	node := target.GetNode()
	kinds := []struct{ address, input string }{
		{node.Address, ""},
		{node.Address, http2.ClientPreface + emptySettingsFrame},
		{node.HTTPAddress, "GET /v1/get?key=a&staleness=3s HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n"},
	}
	for index := range 5000 {
		kind := kinds[index%len(kinds)]
		_, _ = io.WriteString(s.openConnectionUntil(ctx, kind.address), kind.input)
	}
}

// countOutcomes runs callerCount concurrent callers to their end.
func (s *session) countOutcomes(callerCount int, runCaller func(record func(outcome string))) map[string]int {
	var mutex sync.Mutex
	var callers sync.WaitGroup
	outcomes := map[string]int{}
	for range callerCount {
		callers.Go(func() {
			runCaller(func(outcome string) {
				mutex.Lock()
				defer mutex.Unlock()
				outcomes[outcome]++
			})
		})
	}
	callers.Wait()
	return outcomes
}

// expectOutcomes expects required at least once, and otherwise only permitted.
func (s *session) expectOutcomes(outcomes map[string]int, required, permitted string) {
	others := maps.Clone(outcomes)
	delete(others, required)
	delete(others, permitted)
	s.expectMeasurement(outcomes[required] > 0 && len(others) == 0, "outcomes: %v", outcomes)
}
