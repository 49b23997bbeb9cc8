package faultsuite

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

const (
	largeReaderCount = 900
	// largeReadBackoff follows each refusal.
	largeReadBackoff = 100 * time.Millisecond
	// wideRowPrefix precedes the sample's keys, so the probes do not scan its rows.
	wideRowPrefix = "a/"
)

// runLargeReplies expects that hundreds of callers with replies of megabytes are served or refused, within the bounds of runClientLimits.
func runLargeReplies(s *session) {
	target, scale := s.listMembers()[0], s.config.Scale
	var getKeys, scanKeys []string
	for index := range scale.RangeCount {
		// The probes scan the first range, and end before its last key.
		key := string(getSampleKey((index+1)*scale.KeyCount/scale.RangeCount - 1))
		getKeys, scanKeys = append(getKeys, key+"/large"), append(scanKeys, wideRowPrefix+key)
	}
	s.putRows(target, getKeys, 30_000)
	s.putRows(target, scanKeys, 76_000)
	s.sleepFor(localcluster.FollowerReadStaleness)
	getPath := "/v1/get?key=" + strings.Join(getKeys, "&key=")
	s.verifyClientLoads(target, []clientLoad{
		{"900 gRPC connections that scan rows of 76 kB", newScanLoad(&tidemarkv1.ScanRequest{Prefix: []byte(wideRowPrefix), Limit: 300, Options: newFollowerReadOptions()})},
		{"900 gRPC connections that scan 10,000 rows", newScanLoad(&tidemarkv1.ScanRequest{Start: getSampleKey(0), Limit: 10_000, Options: newFollowerReadOptions()})},
		{"900 HTTP connections that scan 10,000 rows, strongly", newHTTPLoad("/v1/scan?limit=10000&start=" + string(getSampleKey(0)))},
		{"900 HTTP connections that get 30 kB from each range", newHTTPLoad(getPath + "&staleness=3s")},
		{"the same with strong gets", newHTTPLoad(getPath)},
	})
}

func (s *session) putRows(target *process, keys []string, valueBytes int) {
	request := &tidemarkv1.WriteRequest{}
	for _, key := range keys {
		put := &tidemarkv1.PutRequest{Key: []byte(key), Value: bytes.Repeat([]byte("v"), valueBytes)}
		request.Mutations = append(request.Mutations, &tidemarkv1.Mutation{Operation: &tidemarkv1.Mutation_Put{Put: put}})
	}
	response, err := tidemarkv1.NewKVClient(s.dialGRPC(s.ctx, target)).Write(s.ctx, request)
	s.requireNoError(err)
	for _, result := range response.GetResults() {
		if failure := result.GetError(); failure != nil {
			s.requireNoError(meta.NewError(meta.Code(failure.GetCode()), "%s", failure.GetMessage()))
		}
	}
}

func newScanLoad(request *tidemarkv1.ScanRequest) func(*session, context.Context, *process) {
	return func(s *session, ctx context.Context, target *process) {
		s.runLargeReaders(ctx, func(lifetime context.Context) func() (int, error) {
			connection := s.dialGRPC(lifetime, target)
			return func() (replyBytes int, err error) {
				// Decoding the replies would limit the load.
				decode := apiconvert.DecodeFunc(func(encoded []byte) { replyBytes = len(encoded) })
				err = connection.Invoke(lifetime, tidemarkv1.KV_Scan_FullMethodName, request, decode, grpc.ForceCodecV2(apiconvert.Codec{}))
				return replyBytes, err
			}
		})
	}
}

func newHTTPLoad(path string) func(*session, context.Context, *process) {
	return func(s *session, ctx context.Context, target *process) {
		s.runLargeReaders(ctx, func(lifetime context.Context) func() (int, error) {
			transport := &http.Transport{}
			context.AfterFunc(lifetime, transport.CloseIdleConnections)
			request, err := http.NewRequestWithContext(lifetime, http.MethodGet, target.GetURL(path), nil)
			s.requireNoError(err)
			return func() (int, error) { return countReplyBytes(transport, request) }
		})
	}
}

func countReplyBytes(transport *http.Transport, request *http.Request) (int, error) {
	response, err := transport.RoundTrip(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		byteCount, err := io.Copy(io.Discard, response.Body)
		return int(byteCount), err
	}
	body, _ := io.ReadAll(response.Body) // The status is the failure.
	if response.StatusCode == http.StatusTooManyRequests {
		return 0, meta.NewError(meta.CodeOverloaded, "%s", body)
	}
	return 0, fmt.Errorf("%s: %s", response.Status, body)
}

// runLargeReaders repeats a read on each of largeReaderCount connections until ctx ends. A read returns the size of its reply.
func (s *session) runLargeReaders(ctx context.Context, openConnection func(lifetime context.Context) (read func() (int, error))) {
	lifetime, cancel := context.WithTimeout(s.ctx, clientLoadDuration+callTimeout)
	defer cancel()
	var receivedBytes atomic.Int64
	start := time.Now()
	outcomes := s.countOutcomes(largeReaderCount, func(record func(string)) {
		for read := openConnection(lifetime); ctx.Err() == nil; {
			replyBytes, err := read()
			receivedBytes.Add(int64(replyBytes))
			if record(getOutcome(err)); err != nil {
				s.sleepFor(largeReadBackoff)
			}
		}
	})
	s.logger.Printf("%.0f MB/s for %.1f s", float64(receivedBytes.Load())/1e6/time.Since(start).Seconds(), time.Since(start).Seconds())
	s.expectOutcomes(outcomes, outcomeOK, string(meta.CodeOverloaded))
}
