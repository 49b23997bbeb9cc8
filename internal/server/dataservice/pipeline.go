package dataservice

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	"github.com/tidemark-db/tidemark/internal/net/inlinegrpc"
	"github.com/tidemark-db/tidemark/internal/net/security"
	"github.com/tidemark-db/tidemark/internal/server/gateway"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// drainNoticePeriod is how long streams still start calls after they have announced the node's shutdown.
// It covers the calls that the client sent before it saw the announcement.
const drainNoticePeriod = time.Second

var errPipelineDrained = meta.NewError(meta.CodeUnavailable, "the node is shutting down")

// PipelineServer serves KV.Pipeline, which must be the StreamMethod of inlinegrpc. journal/grpc-pipeline.md has the design.
type PipelineServer struct {
	gateway   *gateway.Gateway
	directory tidemarkv1.DirectoryServer
	versions  *clusterversion.Tracker
	authorize AuthorizeCallFunc
	// draining is closed by StartDraining.
	draining chan struct{}
	// unaryWorkers runs the calls other than point reads.
	unaryWorkers workerPool
}

// AuthorizeCallFunc checks the caller of a stream for the role of a unary method.
type AuthorizeCallFunc func(ctx context.Context, method string) (security.Caller, *meta.Error)

// NewPipelineServer returns a server that calls authorize before every call, so that a revoked token also stops an open stream.
func NewPipelineServer(
	client *router.Client, directory tidemarkv1.DirectoryServer, versions *clusterversion.Tracker, authorize AuthorizeCallFunc,
) *PipelineServer {
	s := &PipelineServer{gateway: gateway.New(client), directory: directory, versions: versions, authorize: authorize, draining: make(chan struct{})}
	s.unaryWorkers.tasks, s.unaryWorkers.stopped = make(chan func()), s.draining
	return s
}

// StartDraining announces the node's shutdown on every stream. It is called at most once.
func (s *PipelineServer) StartDraining() { close(s.draining) }

// pipeline is one stream. One goroutine receives and starts calls, and the handler's goroutine sends replies.
// Whichever goroutine finishes a call only appends to replies, so it never waits for the client.
type pipeline struct {
	*PipelineServer
	unary     kvServer
	stream    grpc.ServerStream
	admission *inlinegrpc.Stream
	replies   *replyQueue
	writes    cancelableWrites
	// workers counts the goroutines that are using the gateway.
	workers sync.WaitGroup
	// keyBuffer belongs to the receiving goroutine, and saves most calls of get_each an allocation.
	keyBuffer [256][]byte
}

// ServeStream returns when the stream has ended, and none of its goroutines uses the gateway.
func (s *PipelineServer) ServeStream(stream grpc.ServerStream) error {
	admission := inlinegrpc.GetStream(stream.Context())
	if admission == nil {
		return context.Canceled
	}
	ctx, cancel := context.WithCancel(stream.Context())
	p := &pipeline{
		PipelineServer: s, unary: kvServer{gateway: s.gateway}, stream: stream, admission: admission,
		replies: newReplyQueue(admission.GetShare(), &admission.GetClient().Sending),
	}
	go func() { p.replies.closeInput(p.receiveCalls(ctx)) }()
	err := p.sendReplies(ctx)
	cancel()
	p.replies.discardReplies()
	p.workers.Wait()
	return err
}

// receiveCalls returns nil when the client has closed its side, and otherwise the stream's status.
func (p *pipeline) receiveCalls(ctx context.Context) error {
	var requestErr *meta.Error
	start := apiconvert.DecodeFunc(func(encoded []byte) { requestErr = p.startCalls(ctx, encoded) })
	for requestErr == nil {
		if err := p.stream.RecvMsg(start); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return apiconvert.ToStatus(requestErr)
}

// startCalls decodes one call of a PipelineRequest at a time, because a few bytes of encoding can stand for hundreds in memory.
func (p *pipeline) startCalls(ctx context.Context, encoded []byte) *meta.Error {
	remainingCount, requestErr := countFields(encoded, canceledIDsField)
	if remainingCount == 0 || requestErr != nil {
		p.admission.ReleaseMessage()
		return requestErr
	}
	receivedAt := p.admission.GetReceiveTime()
	_ = visitFields(encoded, func(number protowire.Number, encodedCall []byte) { // countFields has validated it.
		if number != batchField || requestErr != nil {
			return
		}
		call := &pipelineCall{pipeline: p, receivedAt: receivedAt}
		if requestErr = call.decodeHeader(encodedCall); requestErr != nil {
			return
		}
		if !p.replies.waitForCapacity() || !p.replies.beginCall(&p.workers) {
			requestErr = errPipelineDrained
			return
		}
		defer p.workers.Done()
		// The last call takes over the charge, so that a message with one large call needs its size only once.
		if remainingCount--; remainingCount == 0 {
			p.admission.ReleaseMessage()
		}
		call.startCall(ctx)
	})
	if remainingCount > 0 {
		p.writes.cancelWrites(encoded)
		p.admission.ReleaseMessage()
	}
	return requestErr
}

// sendReplies returns the stream's status once the client has been sent every reply, or has gone.
func (p *pipeline) sendReplies(ctx context.Context) error {
	var noticeEnded <-chan time.Time
	progress := newPipelineProgress(p)
	for draining, refused := p.draining, p.admission.GetRefusedSignal(); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-draining:
			draining, noticeEnded = nil, time.After(drainNoticePeriod)
			p.replies.announceDraining()
		case <-noticeEnded:
			p.replies.closeInput(apiconvert.ToStatus(errPipelineDrained))
		case <-refused:
			refused = nil
			p.replies.closeInput(apiconvert.ToStatus(p.admission.GetRequestError()))
		case <-p.admission.GetPartSignal():
			progress.recordPart()
		case <-progress.reportDue:
			if err := progress.sendReport(); err != nil {
				return err
			}
		case <-p.replies.changed:
		case <-p.replies.flushTimer.C:
		}
		for message := p.replies.takeMessage(); message != nil; message = p.replies.takeMessage() {
			if err := progress.sendMessage(message); err != nil {
				return err
			}
		}
		if isFinished, status := p.replies.checkFinished(); isFinished {
			return status
		}
	}
}
