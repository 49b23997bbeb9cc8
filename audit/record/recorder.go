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
	Retention           time.Duration
	OperationsPerSecond int
	PaddingWriterCount  int            // Each writes up to 5 MiB a second outside the history, which causes checkpoints.
	FaultFilter         *regexp.Regexp // Only faults whose names match it are injected.
	Progress            io.Writer
}

type recorder struct {
	config     Config
	cluster    *cluster
	spare      *recorder // It restores the backups.
	httpClient *http.Client
	endpoints  map[target]endpoint
	goClients  []goEndpoint // By node index.
	startTime  time.Time
	keys       []string // Sorted.

	// minTimestamp is the oldest timestamp that history describes.
	minTimestamp history.Timestamp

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

// RunCluster starts a cluster, runs the load and the faults, and stops the cluster. It returns a history for each
// cluster generation whose initial state is known, also together with an error.
func RunCluster(ctx context.Context, config Config) (histories []*history.History, err error) {
	random := rand.New(rand.NewPCG(config.Seed, 0))
	schedule, err := selectFaults(config, random)
	if err != nil {
		return nil, err
	}
	c, err := startCluster(ctx, config)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, c.stopAll()) }()
	in := &injection{recorder: newRecorder(config, c), ctx: ctx, random: random}
	if err := in.recordInitialState(); err != nil {
		return nil, err
	}
	defer func() { histories = append(histories, in.finishHistory()) }()
	if schedule.opening != nil {
		if err := in.runFault(*schedule.opening); err != nil {
			return nil, err
		}
	}
	if in.spare, err = in.startSpareCluster(ctx); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, in.spare.cluster.stopAll()) }()
	closeClients, err := in.connectClients()
	defer closeClients()
	if err := errors.Join(err, waitUntil(ctx, in.verifyRecovered)); err != nil {
		return nil, err
	}
	if err := in.runUnderLoad(func() error { return in.runSchedule(schedule) }); err != nil {
		return nil, err
	}
	if schedule.disaster != nil {
		if histories, err = in.recoverCluster(); err != nil {
			return histories, err
		}
	}
	call, err := in.spare.rollBackNode(ctx)
	if err != nil {
		return histories, fmt.Errorf("rolling back the spare cluster: %w", err)
	}
	in.updateHistory(func(h *history.History) { h.ReadsAfterRollback = append(h.ReadsAfterRollback, call) })
	return histories, in.verifyIdleCluster(ctx)
}

// newRecorder returns a recorder with only the HTTP endpoints.
func newRecorder(config Config, c *cluster) *recorder {
	// A node closes a connection that has been idle for two minutes, which would race with a request.
	transport := &http.Transport{MaxIdleConnsPerHost: maxConcurrentOperationCount, IdleConnTimeout: 30 * time.Second}
	r := &recorder{
		config: config, cluster: c, startTime: time.Now(), endpoints: map[target]endpoint{},
		httpClient: &http.Client{Timeout: responseTimeout, Transport: transport},
		history:    history.History{Retention: config.Retention, Boundaries: map[string]history.Instant{}},
	}
	for _, index := range r.listAllNodes() {
		r.endpoints[selectHTTP(index)] = httpEndpoint{r, index}
		r.history.Nodes = append(r.history.Nodes, history.Node{Region: c.Nodes[index].Region})
	}
	return r
}

// runUnderLoad calls runFaults while the load runs, and returns once every request has ended.
func (in *injection) runUnderLoad(runFaults func() error) error {
	if err := waitUntil(in.ctx, in.prepareLedger); err != nil {
		return err
	}
	ctx, stopLoad := context.WithCancel(in.ctx)
	var group sync.WaitGroup
	for i, run := range []func(context.Context, *rand.Rand){
		in.runLoad, in.runAdministration, in.runExports, in.runRetentionReads, in.runHolds, in.runTransactions, in.runWatches, in.runReadOnlyTransactions,
		in.runBackups, in.runDelayedCommands,
	} {
		random := rand.New(rand.NewPCG(in.random.Uint64(), uint64(i)))
		group.Go(func() { run(ctx, random) })
	}
	for keyIndex := range in.config.PaddingWriterCount {
		group.Go(func() { in.writePadding(ctx, keyIndex) })
	}
	err := runFaults()
	stopLoad()
	group.Wait()
	in.faultRequests.Wait()
	return err
}

func (r *recorder) recordInitialState() error {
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
	return nil
}

// setInitialItems records that each key without an item is absent.
func (r *recorder) setInitialItems(items []history.Item) {
	r.history.Initial = make([]history.Item, len(r.keys))
	for i, key := range r.keys {
		r.history.Initial[i].Key = key
		if len(items) > 0 && items[0].Key == key {
			r.history.Initial[i], items = items[0], items[1:]
		}
	}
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

// updateHistory calls update with the mutex held.
func (r *recorder) updateHistory(update func(*history.History)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.history)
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
