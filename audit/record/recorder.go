// Package record runs `tidemark demo` under load and faults, and records what its clients see.
// It uses only the documented commands, files and APIs.
package record

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/audit/history"
)

const (
	// MaxKeyCount is the API's limit on one get or page.
	MaxKeyCount     = 10000
	keyPrefix       = "shipment/"
	retention       = 20 * time.Second
	readChunkLength = 4096
)

// Config describes a run.
type Config struct {
	Binary              string
	OutputDirectory     string        // Receives the demo's data and logs.
	Duration            time.Duration // After it, only faults of the first round start.
	Seed                uint64
	NodeCount           int
	KeyCount            int
	RangeCount          int    // Before the first split.
	Memory              string // The --memory of each node.
	OperationsPerSecond int
	FaultFilter         *regexp.Regexp // Only faults whose names match it are injected.
	Progress            io.Writer
}

type recorder struct {
	config     Config
	cluster    *cluster
	httpClient *http.Client
	endpoints  map[target]endpoint
	goClients  []goEndpoint // By node index.
	startTime  time.Time
	keys       []string // Sorted.

	writeCount atomic.Int64
	// isProbing is set while no fault can take an applied write away from a replica.
	isProbing atomic.Bool
	// idleGateway, if not nil, is a node whose HTTP and gRPC services get no load, so that its cached locations become outdated.
	idleGateway atomic.Pointer[node]
	// administrationMutex is held during each split and lease transfer.
	administrationMutex sync.Mutex
	// faultRequests has the requests that faults start. They may outlast their phase.
	faultRequests sync.WaitGroup

	mutex   sync.Mutex // Guards history and fullReadChunks.
	history history.History
	// fullReadChunks precede history.Reads until the run ends. Reallocating one slice of all reads would stall every client.
	fullReadChunks [][]history.Read
}

// RunCluster starts a cluster, runs the load and the faults, and stops the cluster.
// It returns a history whenever the load has started, also together with an error.
func RunCluster(ctx context.Context, config Config) (_ *history.History, err error) {
	schedule := selectFaults(config.FaultFilter)
	if len(schedule) == 0 {
		return nil, fmt.Errorf("no fault's name matches %q", config.FaultFilter)
	}
	c, err := startCluster(ctx, config)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, c.stopAll()) }()
	r := &recorder{
		config: config, cluster: c, startTime: time.Now(),
		httpClient: &http.Client{Timeout: responseTimeout, Transport: &http.Transport{MaxIdleConnsPerHost: maxConcurrentOperationCount}},
		history:    history.History{Retention: retention, Boundaries: map[string]history.Instant{}},
	}
	closeEndpoints, err := r.connectEndpoints()
	defer closeEndpoints()
	if err != nil {
		return nil, err
	}
	if err := r.recordInitialState(ctx); err != nil {
		return nil, err
	}

	loadContext, stopLoad := context.WithCancel(ctx)
	var group sync.WaitGroup
	for i, run := range []func(context.Context, *rand.Rand){r.runLoad, r.runAdministration, r.runExports, r.runRetentionReads, r.runHolds} {
		group.Go(func() { run(loadContext, rand.New(rand.NewPCG(config.Seed, uint64(i+1)))) })
	}
	err = r.runFaults(ctx, rand.New(rand.NewPCG(config.Seed, 0)), schedule)
	stopLoad()
	group.Wait()
	r.faultRequests.Wait()
	if err == nil {
		err = r.verifyIdleCluster(ctx)
	}
	return r.finishHistory(), err
}

func (r *recorder) recordInitialState(ctx context.Context) error {
	reply, err := r.sendControl(0, fmt.Sprintf("/v1/scan?prefix=%s&limit=%d", keyPrefix, MaxKeyCount), nil)
	if err != nil {
		return err
	}
	if len(reply.Items) != r.config.KeyCount {
		return fmt.Errorf("the demo has %d keys; expected %d", len(reply.Items), r.config.KeyCount)
	}
	r.history.Initial = reply.Items
	for _, item := range reply.Items {
		r.keys = append(r.keys, item.Key)
	}
	for _, n := range r.cluster.Nodes {
		r.history.Nodes = append(r.history.Nodes, history.Node{Region: n.Region})
	}
	return waitUntil(ctx, r.verifyRecovered)
}

func (r *recorder) addRead(read history.Read) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.history.Reads) == readChunkLength {
		r.fullReadChunks, r.history.Reads = append(r.fullReadChunks, r.history.Reads), nil
	}
	r.history.Reads = append(r.history.Reads, read)
}

// finishHistory returns the history with all its reads. A late or repeated callback of a Go client may still call addRead.
func (r *recorder) finishHistory() *history.History {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.Reads, r.fullReadChunks = slices.Concat(append(r.fullReadChunks, r.history.Reads)...), nil
	return &r.history
}

func (r *recorder) addWrite(write history.Write) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.Writes = append(r.history.Writes, write)
}

// addBoundary records that key did not start a range before notBefore, unless it is a known boundary.
func (r *recorder) addBoundary(key string, notBefore history.Instant) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, isKnown := r.history.Boundaries[key]; !isKnown {
		r.history.Boundaries[key] = notBefore
	}
}

func (r *recorder) addNodeID(index history.NodeIndex, id history.NodeID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if n := &r.history.Nodes[index]; !slices.Contains(n.IDs, id) {
		n.IDs = append(n.IDs, id)
	}
}

// findCurrentNode returns the index of the node whose latest ID is id, or -1.
func (r *recorder) findCurrentNode(id history.NodeID) history.NodeIndex {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return history.NodeIndex(slices.IndexFunc(r.history.Nodes, func(n history.Node) bool { return len(n.IDs) > 0 && n.IDs[len(n.IDs)-1] == id }))
}

func (r *recorder) addPhase(phase history.Phase) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.Phases = append(r.history.Phases, phase)
}

func (r *recorder) addWrongClockSample(sample history.ClockSample) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.WrongClockSamples = append(r.history.WrongClockSamples, sample)
}

// listNodes returns the indexes of the nodes that match.
func (r *recorder) listNodes(isMatch func(history.NodeIndex) bool) (indexes []history.NodeIndex) {
	for index := range history.NodeIndex(len(r.cluster.Nodes)) {
		if isMatch(index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (r *recorder) listAllNodes() []history.NodeIndex {
	return r.listNodes(func(history.NodeIndex) bool { return true })
}
