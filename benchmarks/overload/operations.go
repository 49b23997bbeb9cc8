package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/sample"
)

var errWrongAnswer = errors.New("wrong answer")

type operation struct {
	name string
	// concurrency is the number of requests in flight that saturates a small cluster.
	concurrency int
	// start calls done once.
	start func(r request, done func(error))
}

var operations = []operation{
	{"get", 4096, request.startGet},
	{"get-10000-keys", 12, runOnGoroutine(request.getLargestBatch)},
	{"scan", 192, runOnGoroutine(func(r request) error { return r.scanPage(client.DefaultScanLimit) })},
	{"scan-10000-rows", 24, runOnGoroutine(func(r request) error { return r.scanPage(meta.MaxRequestKeys) })},
	{"http-scan", 48, runOnGoroutine(request.scanOverHTTP)},
	{"count", 6, runOnGoroutine(request.countRows)},
	{"put", 32768, func(r request, done func(error)) { r.startPut(smallValueBytes, done) }},
	{"put-1-mib", 24, func(r request, done func(error)) { r.startPut(meta.MaxValueBytes, done) }},
	{"batch-10000-puts", 6, runOnGoroutine(request.writeLargestBatch)},
	{"commit", 2048, runOnGoroutine(func(r request) error { return r.commitPuts(4, smallValueBytes) })},
	{"commit-10000-keys", 3, runOnGoroutine(func(r request) error { return r.commitPuts(meta.MaxRequestKeys, largestCommitValueBytes) })},
}

const (
	smallValueBytes = 256
	// largestCommitValueBytes leaves 64 bytes for each key.
	largestCommitValueBytes = meta.MaxTransactionBytes/meta.MaxRequestKeys - 64
)

var (
	followerRead = client.ReadOptions{Staleness: localcluster.FollowerReadStaleness}
	// randomBytes supplies values that do not compress within a block.
	randomBytes = func() []byte {
		filled := make([]byte, 2*meta.MaxValueBytes)
		_, _ = rand.NewChaCha8([32]byte{}).Read(filled) // It never fails.
		return filled
	}()
	httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1024, MaxConnsPerHost: 1024, DisableCompression: true}, Timeout: 2 * client.DefaultTimeout}
)

func listOperationNames() (names []string) {
	for _, current := range operations {
		names = append(names, current.name)
	}
	return names
}

func runOnGoroutine(run func(request) error) func(request, func(error)) {
	return func(r request, done func(error)) { go func() { done(run(r)) }() }
}

type request struct {
	*generator
	client   *client.Client
	sequence int
}

// drawKey returns a sample key that at least followingCount others follow.
func (r request) drawKey(followingCount int) []byte {
	return sample.Shipments.AppendKey(nil, sample.KeyIndex(rand.IntN(r.manifest.Sample.KeyCount-followingCount)))
}

// drawWrittenKey returns a key between the sample keys, which the checked reads therefore never see. Concurrent commits seldom share one.
func (r request) drawWrittenKey(index int) []byte {
	return fmt.Appendf(r.drawKey(0), "/%d/%d", index, r.sequence%256)
}

func drawValue(byteCount int) []byte { return randomBytes[rand.IntN(meta.MaxValueBytes):][:byteCount] }

func checkRowCount(rowCount, expectedCount int, err error) error {
	if err == nil && rowCount != expectedCount {
		return fmt.Errorf("%w: %d rows, expected %d", errWrongAnswer, rowCount, expectedCount)
	}
	return err
}

func (r request) startGet(done func(error)) {
	r.client.GetAsync(r.drawKey(0), followerRead, func(result client.GetResult, err error) {
		done(checkRowCount(min(len(result.Value), 1), 1, err))
	})
}

func (r request) getLargestBatch() error {
	keys := r.keyBatches[r.sequence%len(r.keyBatches)]
	result, err := r.client.GetMany(r.ctx, keys, followerRead)
	return checkRowCount(len(result.Items), len(keys), err)
}

func (r request) scanPage(rowLimit int) error {
	result, err := r.client.ScanPage(r.ctx, client.ScanRequest{Start: r.drawKey(rowLimit), Limit: rowLimit}, followerRead)
	if err == nil && len(result.Items) < rowLimit && result.Cursor != "" {
		r.discountShortPage(len(result.Items), rowLimit)
		return nil
	}
	return checkRowCount(len(result.Items), rowLimit, err)
}

// discountShortPage counts only the rows of a page that a node has shortened for lack of memory.
func (r request) discountShortPage(rowCount, rowLimit int) {
	r.successCount.Add(int64(rowCount*successScale/rowLimit - successScale))
}

// rowCounter counts the objects in a JSON reply, of which nearly all are rows. No sample row contains a brace.
type rowCounter int

func (c *rowCounter) Write(data []byte) (int, error) {
	*c += rowCounter(bytes.Count(data, []byte("{")))
	return len(data), nil
}

func (r request) scanOverHTTP() error {
	address := r.manifest.Nodes[r.sequence%len(r.manifest.Nodes)].HTTPAddress
	url := fmt.Sprintf("http://%s/v1/scan?staleness=3s&start=%s", address, r.drawKey(client.DefaultScanLimit))
	httpRequest, err := http.NewRequestWithContext(r.ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := httpClient.Do(httpRequest)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var rowCount rowCounter
	if _, err = io.Copy(&rowCount, response.Body); err != nil {
		return err
	}
	switch response.StatusCode {
	case http.StatusOK:
		r.discountShortPage(min(int(rowCount), client.DefaultScanLimit), client.DefaultScanLimit)
		return nil
	case http.StatusTooManyRequests:
		return client.ErrOverloaded
	}
	return meta.NewError(meta.CodeUnavailable, "status %d", response.StatusCode)
}

func (r request) countRows() error {
	result, err := r.client.Count(r.ctx, client.Interval{Prefix: []byte("shipment/")}, followerRead)
	return checkRowCount(int(result.Count), r.manifest.Sample.KeyCount, err)
}

func (r request) startPut(valueBytes int, done func(error)) {
	r.client.WriteAsync(client.Write{Key: r.drawWrittenKey(0), Value: drawValue(valueBytes)}, func(result client.WriteResult) { done(result.Err) })
}

func (r request) writeLargestBatch() error {
	writes := make([]client.Write, meta.MaxRequestKeys)
	for index := range writes {
		writes[index] = client.Write{Key: r.drawWrittenKey(index), Value: drawValue(smallValueBytes)}
	}
	results, err := r.client.WriteBatch(r.ctx, writes)
	if err != nil {
		return err
	}
	failed := slices.DeleteFunc(results, func(result client.WriteResult) bool { return result.Err == nil })
	if len(failed) == 0 {
		return nil
	}
	r.successCount.Add(int64(len(writes) - len(failed)))
	return failed[0].Err
}

func (r request) commitPuts(keyCount, valueBytes int) error {
	writes := make([]client.CommitWrite, keyCount)
	for index := range writes {
		writes[index] = client.CommitWrite{Key: r.drawWrittenKey(index), Value: drawValue(valueBytes)}
	}
	_, err := r.client.Commit(r.ctx, client.CommitRequest{Writes: writes})
	return err
}
