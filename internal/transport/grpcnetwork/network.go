// Package grpcnetwork implements meta.Network on gRPC client streams, for comparison with package transport.
// It has the same shape, one connection and one bounded queue per (peer, channel), and the settings that
// favor gRPC: static windows, no protobuf, and one long-lived stream. It has no handshake and no checksum.
package grpcnetwork

import (
	"context"
	"fmt"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"

	"github.com/tidemark-db/tidemark/internal/meta"
)

const (
	windowBytes   = 4 << 20
	queueLength   = 1024
	retryInterval = 100 * time.Millisecond
	methodFormat  = "/peer/%d.%d"
)

// Network is safe for concurrent use.
type Network struct {
	nodeID    meta.NodeID
	addresses map[meta.NodeID]string

	mutex  sync.Mutex
	queues map[streamKey]chan []byte
}

type streamKey struct {
	to      meta.NodeID
	channel meta.Channel
}

// Start serves listener until the process ends.
func Start(nodeID meta.NodeID, listener net.Listener, addresses map[meta.NodeID]string, deliver func(meta.NodeID, meta.Channel, []byte)) *Network {
	server := grpc.NewServer(grpc.ForceServerCodecV2(rawCodec{}), grpc.StaticStreamWindowSize(windowBytes), grpc.StaticConnWindowSize(windowBytes),
		grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
			var from meta.NodeID
			var channel meta.Channel
			method, _ := grpc.MethodFromServerStream(stream)
			_, err := fmt.Sscanf(method, methodFormat, &from, &channel)
			for err == nil {
				var payload []byte
				if err = stream.RecvMsg(&payload); err == nil {
					deliver(from, channel, payload)
				}
			}
			return err
		}))
	go func() { _ = server.Serve(listener) }()
	return &Network{nodeID: nodeID, addresses: addresses, queues: make(map[streamKey]chan []byte)}
}

// Send implements meta.Network. SendMsg can block on flow control, so each stream needs its own goroutine.
func (n *Network) Send(to meta.NodeID, channel meta.Channel, payload []byte) {
	key := streamKey{to, channel}
	n.mutex.Lock()
	queue := n.queues[key]
	if queue == nil {
		queue = make(chan []byte, queueLength)
		n.queues[key] = queue
		go n.runStream(key, queue)
	}
	n.mutex.Unlock()
	select {
	case queue <- payload:
	default:
	}
}

func (n *Network) runStream(key streamKey, queue <-chan []byte) {
	connection, err := grpc.NewClient("passthrough:///"+n.addresses[key.to], grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(windowBytes), grpc.WithStaticConnWindowSize(windowBytes))
	if err != nil {
		return
	}
	for ; ; time.Sleep(retryInterval) {
		stream, err := connection.NewStream(context.Background(), &grpc.StreamDesc{ClientStreams: true},
			fmt.Sprintf(methodFormat, n.nodeID, uint8(key.channel)), grpc.ForceCodecV2(rawCodec{}))
		for err == nil {
			err = stream.SendMsg(<-queue)
		}
	}
}

// rawCodec sends a []byte and receives into a *[]byte.
type rawCodec struct{}

func (rawCodec) Name() string { return "raw" }

func (rawCodec) Marshal(value any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(value.([]byte))}, nil
}

func (rawCodec) Unmarshal(data mem.BufferSlice, value any) error {
	*value.(*[]byte) = data.Materialize()
	return nil
}
