package clients

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/peer"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	v1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// connectionCase runs an action of tests/action.py and test/action.ts, which print "ok" or an error's code and timestamp.
type connectionCase struct {
	action, expected string
	configure        func(*fakeNode)
}

var connectionCases = map[string]connectionCase{
	"paused node behind a proxy":          {"get", "ok", pauseFirstPipeline},
	"cut-off node behind a proxy":         {"get", "ok", cutOffFirstPipeline},
	"prompt replacement behind a proxy":   {"get", "ok", cutOffPipelinesUntilAPromptReplacement},
	"all nodes are cut off":               {"get", "ok", func(n *fakeNode) { n.isOutdated = func(*fakeStream) bool { return true } }},
	"node of an earlier cluster version":  {"get", "ok", refuseProbes},
	"slow download":                       {"get", "ok", delayFragments},
	"slow directory":                      {"get", "ok", delayLargeDirectoryPages},
	"slow upload":                         {"put-large-without-id", "ok", delayUpload},
	"timed out writes are not uploaded":   {"burst", "ok", blockUploadsUntilAWatch},
	"large write during a shutdown":       {"put-large-without-id", "ok", drainDuringLargeWrite},
	"large write at another, paused node": {"put-large", "ok", pauseFirstLargeWrite},
	"large write with a revoked token":    {"put-large", "unauthenticated 0", denyStreams(1, meta.CodeUnauthenticated)},
	"write with an insufficient role":     {"put-large", "permission_denied 0", denyStreams(0, meta.CodePermissionDenied)},
	"watch with an insufficient role":     {"watch", "permission_denied 0", denyStreams(0, meta.CodePermissionDenied)},
	"more watches than streams":           {"watch-many", "ok", func(*fakeNode) {}},
	"watch at a cut-off node":             {"watch", "ok", refuseWatchesOfFirstConnection},
	"watch of collected history":          {"watch", "history_collected 42", collectHistory},
	"node is outdated at a refresh":       {"watch", "ok", becomeOutdatedDuringAWatch},
}

func TestConnections(t *testing.T) { runConnectionCases(t, connectionCases) }

func runConnectionCases(t *testing.T, cases map[string]connectionCase) {
	t.Helper()
	runForEachLanguage(t, func(t *testing.T, commands language) {
		t.Helper()
		for name, test := range cases {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				if output := test.runAction(t, commands); output != test.expected {
					t.Errorf("%s printed %q, expected %q", test.action, output, test.expected)
				}
			})
		}
	})
}

// runAction returns the action's output. It ends the test if the action's process fails.
func (c connectionCase) runAction(t *testing.T, commands language) string {
	t.Helper()
	node := &fakeNode{}
	c.configure(node)
	node.startServer(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, commands.actionCommand[0], commands.actionCommand[1], node.address, c.action)
	var stderr strings.Builder
	command.Dir, command.Stderr = os.Getenv(installDirectoryVariable), &stderr
	output, err := command.Output()
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the standard error of %s:\n%s", c.action, &stderr)
		}
	})
	if err != nil {
		t.Fatalf("%s printed %q and ended with %v", c.action, output, err)
	}
	return strings.TrimSpace(string(output))
}

// affectFirstStream returns a function that reports whether stream is the first one that has had a get or put.
func affectFirstStream() func(stream *fakeStream, call *v1.Call) bool {
	var first atomic.Pointer[fakeStream]
	return func(stream *fakeStream, call *v1.Call) bool {
		if call != nil && call.GetGetTopology() == nil {
			first.CompareAndSwap(nil, stream)
		}
		return stream != nil && first.Load() == stream
	}
}

func pauseFirstPipeline(n *fakeNode) {
	isPaused := affectFirstStream()
	n.interceptCall = func(stream *fakeStream, call *v1.Call) (bool, error) { return isPaused(stream, call), nil }
}

func cutOffFirstPipeline(n *fakeNode) {
	isCutOff := affectFirstStream()
	n.isOutdated = func(stream *fakeStream) bool { return isCutOff(stream, nil) }
	n.interceptCall = func(stream *fakeStream, call *v1.Call) (bool, error) {
		isRefused := isCutOff(stream, call) && call.GetGetTopology() == nil
		if isRefused {
			stream.sendError(call, meta.CodeNotClosed)
		}
		return isRefused, nil
	}
}

// cutOffPipelinesUntilAPromptReplacement cuts off each pipeline at its first get, unless it has replaced an outdated one within maxDelay.
// That is below the delay before a client dials a failed node again. On a stalled machine, a later replacement succeeds.
func cutOffPipelinesUntilAPromptReplacement(n *fakeNode) {
	const maxDelay = 120 * time.Millisecond
	var mutex sync.Mutex
	var outdatedAt time.Time
	var hasPromptReplacement atomic.Bool
	isCutOff, isReported := map[*fakeStream]bool{}, map[*fakeStream]bool{}
	n.admitStream = func(*fakeStream) error {
		mutex.Lock()
		defer mutex.Unlock()
		hasPromptReplacement.CompareAndSwap(false, time.Since(outdatedAt) < maxDelay)
		return nil
	}
	n.isOutdated = func(stream *fakeStream) bool {
		mutex.Lock()
		defer mutex.Unlock()
		if isCutOff[stream] && !isReported[stream] {
			isReported[stream], outdatedAt = true, time.Now()
		}
		return isCutOff[stream]
	}
	n.interceptCall = func(stream *fakeStream, call *v1.Call) (bool, error) {
		if call.GetGetTopology() != nil || hasPromptReplacement.Load() {
			return false, nil
		}
		mutex.Lock()
		defer mutex.Unlock()
		isCutOff[stream] = true
		stream.sendError(call, meta.CodeNotClosed)
		return true, nil
	}
}

func refuseProbes(n *fakeNode) {
	n.interceptCall = func(stream *fakeStream, call *v1.Call) (bool, error) {
		if call.GetGetTopology() != nil {
			stream.sendError(call, meta.CodeInvalidArgument)
		}
		return call.GetGetTopology() != nil, nil
	}
}

// delayFragments sends one byte of a get's response at a time. Probes queue behind it.
func delayFragments(n *fakeNode) {
	n.interceptCall = func(stream *fakeStream, call *v1.Call) (bool, error) {
		if call.GetGetEach() == nil {
			return false, nil
		}
		encoded, err := n.newResponse(stream, call).MarshalVT()
		for index := range encoded {
			stream.reportProgress(&v1.PipelineResponse{Fragment: encoded[index : index+1], IsLastFragment: index == len(encoded)-1})
		}
		return true, err
	}
}

// delayLargeDirectoryPages lets gets find their key only once the client has asked for a small page.
func delayLargeDirectoryPages(n *fakeNode) {
	var hasSmallPage atomic.Bool
	n.listRanges = func(ctx context.Context, limit uint32) {
		if limit <= 32 {
			hasSmallPage.Store(true)
		}
		_ = retry.SleepFor(ctx, time.Second)
	}
	n.interceptCall = func(stream *fakeStream, call *v1.Call) (bool, error) {
		isAbsent := call.GetGetEach() != nil && !hasSmallPage.Load()
		if isAbsent {
			stream.sendResponse(newGetResponse(call))
		}
		return isAbsent, nil
	}
}

// delayUpload answers no probe during a large write.
func delayUpload(n *fakeNode) {
	var link sync.Mutex
	n.isOutdated = func(*fakeStream) bool {
		link.Lock()
		defer link.Unlock()
		return false
	}
	n.interceptCall = func(stream *fakeStream, call *v1.Call) (bool, error) {
		if call.GetPut() != nil {
			link.Lock()
			defer link.Unlock()
			for range 30 {
				stream.reportProgress(&v1.PipelineResponse{})
			}
		}
		return false, nil
	}
}

// blockUploadsUntilAWatch refuses a get that follows most of the 300 puts of the action.
func blockUploadsUntilAWatch(n *fakeNode) {
	var hasWatch atomic.Bool
	var putCount atomic.Int32
	n.admitWatch = func(v1.Changes_WatchServer) error {
		hasWatch.Store(true)
		return nil
	}
	n.interceptCall = func(stream *fakeStream, call *v1.Call) (bool, error) {
		if call.GetPut() != nil {
			putCount.Add(1)
			for !hasWatch.Load() && stream.Context().Err() == nil {
				stream.sendResponse(&v1.PipelineResponse{})
				time.Sleep(reportInterval)
			}
		}
		isRefused := call.GetGetEach() != nil && putCount.Load() > 200
		if isRefused {
			stream.sendError(call, meta.CodeInvalidArgument)
		}
		return isRefused, nil
	}
}

func drainDuringLargeWrite(n *fakeNode) {
	var shared atomic.Pointer[fakeStream]
	n.admitStream = func(stream *fakeStream) error {
		shared.CompareAndSwap(nil, stream)
		return nil
	}
	n.interceptCall = func(stream *fakeStream, call *v1.Call) (bool, error) {
		if call.GetPut() == nil {
			return false, nil
		}
		draining := shared.Load()
		draining.sendResponse(&v1.PipelineResponse{IsDraining: true})
		<-draining.Context().Done()
		for range 5 {
			stream.reportProgress(&v1.PipelineResponse{})
		}
		return false, nil
	}
}

func pauseFirstLargeWrite(n *fakeNode) {
	isPaused := affectFirstStream()
	n.interceptCall = func(stream *fakeStream, call *v1.Call) (bool, error) {
		if isPaused(stream, call) {
			<-stream.Context().Done()
		}
		return false, nil
	}
}

func denyStreams(firstIndex int32, code meta.Code) func(*fakeNode) {
	return func(n *fakeNode) {
		n.admitStream = func(stream *fakeStream) error {
			if stream.index < firstIndex {
				return nil
			}
			return apiconvert.ToStatus(meta.NewError(code, "the fake node refuses the token"))
		}
	}
}

func refuseWatchesOfFirstConnection(n *fakeNode) {
	var first atomic.Pointer[string]
	n.admitWatch = func(stream v1.Changes_WatchServer) error {
		caller, _ := peer.FromContext(stream.Context())
		if first.CompareAndSwap(nil, new(caller.Addr.String())); *first.Load() == caller.Addr.String() {
			return apiconvert.ToStatus(meta.NewError(meta.CodeUnavailable, "the fake node is cut off"))
		}
		return nil
	}
}

// collectHistory has an error whose status exceeds gRPC's default limit for metadata.
func collectHistory(n *fakeNode) {
	n.admitWatch = func(v1.Changes_WatchServer) error {
		return apiconvert.ToStatus(&meta.Error{Code: meta.CodeHistoryCollected, Message: strings.Repeat("long ", 2000), Timestamp: 42})
	}
}

// becomeOutdatedDuringAWatch withholds the cursor for more topologies than the periodic refresh fetches within the test's timeout.
func becomeOutdatedDuringAWatch(n *fakeNode) {
	var hasWatch atomic.Bool
	var outdatedCount atomic.Int32
	n.isAdvertised = true
	n.isOutdated = func(*fakeStream) bool { return hasWatch.Load() && outdatedCount.Add(1) > 0 }
	n.admitWatch = func(stream v1.Changes_WatchServer) (err error) {
		for hasWatch.Store(true); outdatedCount.Load() < 15 && err == nil; time.Sleep(reportInterval) {
			err = stream.Send(&v1.WatchResponse{})
		}
		return err
	}
}
