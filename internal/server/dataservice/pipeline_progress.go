package dataservice

import (
	"context"
	"time"

	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

const (
	reportProgressHeader = "tidemark-report-progress"
	// Each fragment costs the client time. The first is smaller, because the client waits longer for the others.
	firstFragmentBytes, laterFragmentBytes = 16 << 10, 32 << 10
)

// pipelineProgress shows a stream's client that the node is alive during a large transfer, if the client has asked for that.
// gRPC libraries deliver only whole messages, and a probe queues behind the transfer. It belongs to the sending goroutine.
type pipelineProgress struct {
	pipeline    *pipeline
	isRequested bool
	// reportDue is nil unless a large request is arriving or running.
	reportDue <-chan time.Time
	// hasNewPart is true if a part of a request has arrived since the last report.
	hasNewPart bool
}

func newPipelineProgress(p *pipeline) pipelineProgress {
	return pipelineProgress{pipeline: p, isRequested: len(metadata.ValueFromIncomingContext(p.stream.Context(), reportProgressHeader)) > 0}
}

func (p *pipelineProgress) isEnabled() bool {
	return p.isRequested && p.pipeline.versions.IsActive(clusterversion.PipelineLiveness)
}

func (p *pipelineProgress) recordPart() {
	p.hasNewPart = true
	if p.reportDue == nil && p.isEnabled() {
		p.reportDue = time.After(progressInterval)
	}
}

// sendReport sends an empty response, unless the stream has no call and its upload has stalled.
func (p *pipelineProgress) sendReport() error {
	if !p.hasNewPart && !p.pipeline.replies.hasCalls() {
		p.reportDue = nil
		return nil
	}
	p.reportDue, p.hasNewPart = time.After(progressInterval), false
	return p.pipeline.stream.SendMsg(mem.BufferSlice{})
}

// sendMessage sends an encoded PipelineResponse, whole or as fragments, and frees it.
func (p *pipelineProgress) sendMessage(message mem.Buffer) error {
	if message.Len() <= firstFragmentBytes || !p.isEnabled() {
		return p.pipeline.stream.SendMsg(message)
	}
	defer message.Free()
	for start, end := 0, firstFragmentBytes; start < message.Len(); start, end = end, min(end+laterFragmentBytes, message.Len()) {
		header := protowire.AppendTag(nil, lastFragmentField, protowire.VarintType)
		header = protowire.AppendVarint(header, protowire.EncodeBool(end == message.Len()))
		header = protowire.AppendVarint(protowire.AppendTag(header, fragmentField, protowire.BytesType), uint64(end-start))
		if err := p.pipeline.stream.SendMsg(mem.BufferSlice{mem.SliceBuffer(header), message.Slice(start, end)}); err != nil {
			return err
		}
	}
	return nil
}

// startGetTopology answers a client's probe of the stream's node.
func startGetTopology(ctx context.Context, c *pipelineCall) error {
	if !c.versions.IsActive(clusterversion.PipelineLiveness) {
		return meta.NewError(meta.CodeInvalidArgument, "get_topology requires cluster version %d", clusterversion.PipelineLiveness)
	}
	request := &tidemarkv1.GetTopologyRequest{}
	if err := proto.Unmarshal(c.encodedRequest, request); err != nil {
		return meta.NewError(meta.CodeInvalidArgument, "get_topology: %v", err)
	}
	response, err := c.directory.GetTopology(ctx, request)
	if err != nil {
		return err
	}
	c.replies.addResponse(c.id, getTopologyField, response, true)
	c.finishCall()
	return nil
}
