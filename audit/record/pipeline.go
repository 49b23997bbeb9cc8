package record

import (
	"context"
	"sync"

	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/audit/history"
	pb "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// pipelineError is the failure of one call on a stream.
type pipelineError struct{ history.Call }

func (e pipelineError) Error() string { return e.Message }

// pipelineClient sends the unary calls of KV on one shared KV.Pipeline stream, and replaces that stream when it ends.
type pipelineClient struct {
	pb.KVClient
	mutex  sync.Mutex // Guards stream and lastID, and is held while sending.
	stream *pipelineStream
	lastID uint64
}

type pipelineStream struct {
	pb.KV_PipelineClient
	replyChannels sync.Map // By call ID.
	ended         chan struct{}
	cancelCalls   context.CancelFunc // A single call cannot be cancelled.
}

func (s *pipelineStream) receiveReplies() {
	defer close(s.ended)
	defer s.cancelCalls()
	for response, err := s.Recv(); err == nil; response, err = s.Recv() {
		for _, reply := range response.GetReplies() {
			if replies, isPending := s.replyChannels.LoadAndDelete(reply.GetId()); isPending {
				replies.(chan *pb.Reply) <- reply
			}
		}
	}
}

// sendCall returns the stream on which call may have been sent.
func (c *pipelineClient) sendCall(callContext context.Context, call *pb.Call, replies chan *pb.Reply) (*pipelineStream, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := callContext.Err(); err != nil {
		return nil, pipelineError{history.Call{Code: history.CodeNotSent, Message: err.Error()}}
	}
	if c.stream == nil || c.stream.Context().Err() != nil {
		ctx, cancel := context.WithCancel(context.Background())
		stopWatching := context.AfterFunc(callContext, cancel)
		opened, err := c.Pipeline(ctx)
		stopWatching()
		if err != nil {
			cancel()
			return nil, pipelineError{history.Call{Code: history.CodeNotSent, Message: err.Error()}}
		}
		c.stream = &pipelineStream{KV_PipelineClient: opened, ended: make(chan struct{}), cancelCalls: cancel}
		go c.stream.receiveReplies()
	}
	stream := c.stream
	c.lastID++
	call.Id = c.lastID
	stream.replyChannels.Store(call.GetId(), replies)
	_ = stream.Send(&pb.PipelineRequest{Calls: []*pb.Call{call}}) // A failure ends the stream.
	return stream, nil
}

func (c *pipelineClient) runCall(ctx context.Context, call *pb.Call) (*pb.Reply, error) {
	replies := make(chan *pb.Reply, 1)
	stream, err := c.sendCall(ctx, call, replies)
	if err != nil {
		return nil, err
	}
	select {
	case reply := <-replies:
		if failure := reply.GetError(); failure != nil {
			return nil, pipelineError{decodeGRPCError(failure)}
		}
		return reply, nil
	case <-stream.ended:
	case <-ctx.Done():
		stream.cancelCalls()
	}
	return nil, pipelineError{history.Call{Code: history.CodeNoResponse, Message: "the stream ended, or the call timed out"}}
}

func (c *pipelineClient) Get(ctx context.Context, request *pb.GetRequest, _ ...grpc.CallOption) (*pb.GetResponse, error) {
	call := &pb.Call{Request: &pb.Call_Get{Get: request}}
	if len(request.GetKeys()) == 1 {
		call.Request = &pb.Call_GetEach{GetEach: request}
	}
	reply, err := c.runCall(ctx, call)
	return reply.GetGet(), err
}

func (c *pipelineClient) Scan(ctx context.Context, request *pb.ScanRequest, _ ...grpc.CallOption) (*pb.ScanResponse, error) {
	reply, err := c.runCall(ctx, &pb.Call{Request: &pb.Call_Scan{Scan: request}})
	return reply.GetScan(), err
}

func (c *pipelineClient) Put(ctx context.Context, request *pb.PutRequest, _ ...grpc.CallOption) (*pb.PutResponse, error) {
	reply, err := c.runCall(ctx, &pb.Call{Request: &pb.Call_Put{Put: request}})
	return reply.GetPut(), err
}

func (c *pipelineClient) Delete(ctx context.Context, request *pb.DeleteRequest, _ ...grpc.CallOption) (*pb.DeleteResponse, error) {
	reply, err := c.runCall(ctx, &pb.Call{Request: &pb.Call_Delete{Delete: request}})
	return reply.GetDelete(), err
}

func (c *pipelineClient) Write(ctx context.Context, request *pb.WriteRequest, _ ...grpc.CallOption) (*pb.WriteResponse, error) {
	reply, err := c.runCall(ctx, &pb.Call{Request: &pb.Call_Write{Write: request}})
	return reply.GetWrite(), err
}
