package main

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/sample"
)

// generator sends one operation from one Go client per node.
type generator struct {
	ctx       context.Context //nolint:containedctx // A generator lives for one measurement.
	manifest  localcluster.Manifest
	operation operation
	clients   []*client.Client
	// keyBatches divides the sample keys into the largest batches, each of which covers all ranges.
	keyBatches [][][]byte
	inFlight   sync.WaitGroup
	// successCount is in units of a whole operation divided by successScale, because a batch can succeed in part.
	successCount atomic.Int64

	mutex         sync.Mutex
	failureCounts map[meta.Code]int
	wrongAnswer   error
}

const successScale = meta.MaxRequestKeys

func newGenerator(ctx context.Context, manifest localcluster.Manifest, current operation) (*generator, error) {
	g := &generator{ctx: ctx, manifest: manifest, operation: current, failureCounts: map[meta.Code]int{}}
	g.keyBatches = make([][][]byte, (manifest.Sample.KeyCount+meta.MaxRequestKeys-1)/meta.MaxRequestKeys)
	for index := range manifest.Sample.KeyCount {
		batch := &g.keyBatches[index%len(g.keyBatches)]
		*batch = append(*batch, sample.Shipments.AppendKey(nil, sample.KeyIndex(index)))
	}
	for _, node := range manifest.Nodes {
		connection, err := client.Dial(ctx, client.Config{Addresses: []string{node.Address}})
		if err == nil {
			g.clients = append(g.clients, connection)
			err = connection.WarmCache(ctx)
		}
		if err != nil {
			g.closeClients()
			return nil, err
		}
	}
	return g, nil
}

func (g *generator) closeClients() {
	for _, connection := range g.clients {
		connection.Close()
	}
}

// sendRequest calls done, which may be nil, with the request's error.
func (g *generator) sendRequest(sequence int, done func(error)) {
	g.inFlight.Add(1)
	g.operation.start(request{generator: g, client: g.clients[sequence%len(g.clients)], sequence: sequence}, func(err error) {
		defer g.inFlight.Done()
		if g.recordResult(err); done != nil {
			done(err)
		}
	})
}

func (g *generator) recordResult(err error) {
	if err == nil {
		g.successCount.Add(successScale)
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if errors.Is(err, errWrongAnswer) {
		g.wrongAnswer = err
	}
	g.failureCounts[apiconvert.ToUserError(err).Code]++
}

// countOtherFailures counts those that a prompt refusal should have replaced.
func (g *generator) countOtherFailures() (failureCount int) {
	for code, count := range g.failureCounts {
		if code != meta.CodeOverloaded {
			failureCount += count
		}
	}
	return failureCount
}

// measureLatency returns the median of one request per client, which it sends in turn.
func (g *generator) measureLatency() (median time.Duration, err error) {
	var latencies []time.Duration
	for sequence := range g.clients {
		result, startedAt := make(chan error, 1), time.Now()
		g.sendRequest(sequence, func(err error) { result <- err })
		err = errors.Join(err, <-result)
		latencies = append(latencies, time.Since(startedAt))
	}
	slices.Sort(latencies)
	return latencies[len(latencies)/2], err
}

// measureGoodput returns the successes per second that end while send runs.
func (g *generator) measureGoodput(send func()) float64 {
	initialCount, startedAt := g.successCount.Load(), time.Now()
	send()
	return float64(g.successCount.Load()-initialCount) / successScale / time.Since(startedAt).Seconds()
}

// measureCapacity runs a closed loop.
func (g *generator) measureCapacity(warmUp, duration time.Duration) float64 {
	slots := make(chan struct{}, g.operation.concurrency)
	sendFor := func(duration time.Duration) {
		for sequence, startedAt := 0, time.Now(); time.Since(startedAt) < duration; sequence++ {
			slots <- struct{}{}
			g.sendRequest(sequence, func(error) { <-slots })
		}
	}
	sendFor(warmUp)
	capacity := g.measureGoodput(func() { sendFor(duration) })
	g.inFlight.Wait()
	return capacity
}

// sendAtRate runs an open loop on each client. offeredRate is below requestsPerSecond if the generator lacks CPU time.
func (g *generator) sendAtRate(requestsPerSecond float64, duration time.Duration) (offeredRate, goodput float64) {
	const maxBurstCount = 256
	var totalCount atomic.Int64
	goodput = g.measureGoodput(func() {
		var senders sync.WaitGroup
		for clientIndex := range g.clients {
			senders.Go(func() {
				// The clients take the sequence numbers in turn.
				sequence := clientIndex
				for startedAt := time.Now(); time.Since(startedAt) < duration && g.ctx.Err() == nil; {
					dueCount := min(int(requestsPerSecond*time.Since(startedAt).Seconds()), sequence+maxBurstCount)
					if sequence >= dueCount {
						time.Sleep(time.Millisecond)
					}
					for ; sequence < dueCount; sequence += len(g.clients) {
						g.sendRequest(sequence, nil)
					}
				}
				totalCount.Add(int64(sequence / len(g.clients)))
			})
		}
		senders.Wait()
	})
	return float64(totalCount.Load()) / duration.Seconds(), goodput
}
