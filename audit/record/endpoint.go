package record

import (
	"math/rand/v2"

	"github.com/tidemark-db/tidemark/audit/history"
)

// endpoint is one interface of one node. The recorder completes the calls that it returns.
type endpoint interface {
	getKeys(read *history.Read) page
	scanPage(request scanRequest) page
	// sendWrites returns one call per attempt. Several attempts are sent as a batch, which HTTP lacks.
	sendWrites(attempts []attempt) []history.Call
	sendCommit(transaction *history.Transaction, requestID string) history.Call
	aggregateAccounts(aggregate *history.Aggregate) (history.Call, []history.Group)
}

// page is the result of a get, or of one request of a scan.
type page struct {
	history.Call
	items    []history.Item
	servedBy []history.Server
	cursor   string
}

// scanRequest repeats the first page's parameters with each cursor.
type scanRequest struct {
	first              history.Read // Its mode, route and limit.
	start, end, cursor string
}

// attempt is the request of one call of a write.
type attempt struct {
	*history.Write
	requestID string // Empty for none.
}

// target names an endpoint.
type target struct {
	gateway history.NodeIndex
	api     history.Interface
	isAsync bool // The Go client's callbacks, or gRPC's pipeline.
}

func selectHTTP(gateway history.NodeIndex) target {
	return target{gateway: gateway, api: history.InterfaceHTTP}
}

func selectGo(gateway history.NodeIndex) target {
	return target{gateway: gateway, api: history.InterfaceGo}
}

func (r *recorder) chooseTarget(random *rand.Rand) target {
	return chooseInterface(random, r.chooseNode(random))
}

func chooseInterface(random *rand.Rand, gateway history.NodeIndex) target {
	api := chooseElement(random, history.InterfaceHTTP, history.InterfaceGRPC, history.InterfaceGo)
	return target{gateway, api, api != history.InterfaceHTTP && random.IntN(2) == 0}
}

// connectClients opens a gRPC connection and a Go client for every node. The caller must call closeAll, also after an error.
func (r *recorder) connectClients() (closeAll func(), err error) {
	var closers []func()
	closeAll = func() {
		for _, closeEndpoint := range closers {
			closeEndpoint()
		}
	}
	for _, index := range r.listAllNodes() {
		address := r.cluster.Nodes[index].Address
		grpcAPI, err := dialGRPC(address)
		if err != nil {
			return closeAll, err
		}
		closers = append(closers, func() { _ = grpcAPI.connection.Close() })
		r.endpoints[target{gateway: index, api: history.InterfaceGRPC}] = grpcAPI
		r.endpoints[target{index, history.InterfaceGRPC, true}] = grpcEndpoint{grpcAPI.connection, &pipelineClient{KVClient: grpcAPI.kv}}
		goAPI, err := dialGoClient(address)
		if err != nil {
			return closeAll, err
		}
		closers = append(closers, goAPI.db.Close)
		r.endpoints[selectGo(index)] = goAPI
		r.endpoints[target{index, history.InterfaceGo, true}] = asyncEndpoint{goAPI, r, index}
		r.goClients = append(r.goClients, goAPI)
	}
	return closeAll, nil
}

// completeCall fills in the fields that an endpoint does not know, of a call that has just ended.
func (r *recorder) completeCall(call history.Call, to target, start history.Instant) history.Call {
	call.Gateway, call.Interface, call.Start, call.End = to.gateway, to.api, start, r.getNow()
	return call
}

// recordRead adds read to the history with its result, and returns it.
func (r *recorder) recordRead(read history.Read, result page, to target, start history.Instant) history.Read {
	read.Call, read.Items, read.ServedBy = r.completeCall(result.Call, to, start), abbreviateValues(result.items), result.servedBy
	r.addRead(read)
	return read
}

// getKeys sends read as a get, records it, and returns it with its result.
func (r *recorder) getKeys(to target, read history.Read) history.Read {
	start := r.getNow()
	return r.recordRead(read, r.endpoints[to].getKeys(&read), to, start)
}

// sendAttempts makes one call for each attempt, and does not record them.
func (r *recorder) sendAttempts(to target, attempts ...attempt) []history.Call {
	expanded := make([]attempt, len(attempts))
	for i, request := range attempts {
		write := *request.Write
		write.Value = expandValue(write.Value)
		expanded[i] = attempt{&write, request.requestID}
	}
	start := r.getNow()
	calls := r.endpoints[to].sendWrites(expanded)
	for i := range calls {
		calls[i] = r.completeCall(calls[i], to, start)
	}
	return calls
}

// sendWrite makes one call for write, and appends it to write.Calls. An empty requestID is left out.
func (r *recorder) sendWrite(to target, write *history.Write, requestID string) history.Call {
	call := r.sendAttempts(to, attempt{write, requestID})[0]
	write.Calls = append(write.Calls, call)
	return call
}

func convertKeys(keys []string) (converted [][]byte) {
	for _, key := range keys {
		converted = append(converted, []byte(key))
	}
	return converted
}
