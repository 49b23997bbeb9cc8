// Command compare measures the CPU time of a meta.Network. It starts one process per node. Each node's
// event loop sends one message to every other node per interval, and receives theirs.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/tidemark-db/tidemark/internal/eventloop"
	"github.com/tidemark-db/tidemark/internal/hlc"
	"github.com/tidemark-db/tidemark/internal/meta"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/transport/grpcnetwork"
)

var (
	networkName  = flag.String("network", "tcp", "tcp or grpc")
	nodeCount    = flag.Int("nodes", 17, "number of processes")
	interval     = flag.Duration("interval", 200*time.Millisecond, "period of each node's messages")
	payloadBytes = flag.Int("size", 40, "bytes per message")
	duration     = flag.Duration("duration", 5*time.Second, "measured time, after one second of warm-up")
	childID      = flag.Uint("child", 0, "internal: the node's ID")
	addressList  = flag.String("addresses", "", "internal: all addresses")
)

func main() {
	flag.Parse()
	if *childID == 0 {
		runParent()
	} else {
		runChild(meta.NodeID(*childID))
	}
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func runParent() {
	var sockets []*os.File
	var addresses []string
	for range *nodeCount {
		listener := requireValue(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
		sockets, addresses = append(sockets, requireValue(listener.File())), append(addresses, listener.Addr().String())
	}
	outputs := make([][]byte, *nodeCount)
	var group sync.WaitGroup
	for i, socket := range sockets {
		child := exec.Command(os.Args[0], append([]string{fmt.Sprint("-child=", i+1), "-addresses=" + strings.Join(addresses, ",")}, os.Args[1:]...)...)
		child.ExtraFiles, child.Stderr = []*os.File{socket}, os.Stderr
		group.Go(func() { outputs[i] = requireValue(child.Output()) })
	}
	group.Wait()
	var microseconds, messages, residentKiB float64
	for _, output := range outputs {
		var a, b, c float64
		requireValue(fmt.Sscan(string(output), &a, &b, &c))
		microseconds, messages, residentKiB = microseconds+a, messages+b, residentKiB+c
	}
	nodeSeconds := float64(*nodeCount) * duration.Seconds()
	fmt.Printf("%.1f µs per message, %.4f cores, %.0f messages/s and %.1f MiB per node\n",
		microseconds/messages, microseconds/1e6/nodeSeconds, messages/nodeSeconds, residentKiB/1024/float64(*nodeCount))
}

func runChild(nodeID meta.NodeID) {
	clock := hlc.NewSystemSource()
	loop := eventloop.New(clock)
	receivedCount := 0
	network := startNetwork(nodeID, loop, func(meta.NodeID, meta.Channel, []byte) { loop.Post(func() { receivedCount++ }) })
	nextSend := clock.ReadMonotonic().Add(200*time.Millisecond + rand.N(*interval))
	go loop.Run(context.Background(), func() (hlc.Instant, error) { //nolint:errcheck // It runs until the process ends.
		for ; clock.ReadMonotonic() >= nextSend; nextSend = nextSend.Add(*interval) {
			for to := meta.NodeID(1); int(to) <= *nodeCount; to++ {
				if to != nodeID {
					network.Send(to, meta.ChannelRaft, make([]byte, *payloadBytes))
				}
			}
		}
		return nextSend, nil
	})
	takeSample := func(delay time.Duration) (cpuTime time.Duration, messageCount int, residentKiB int64) {
		time.Sleep(delay)
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()),
			requireValue(eventloop.Query(context.Background(), loop, func() int { return receivedCount })), usage.Maxrss
	}
	startCPU, startCount, _ := takeSample(time.Second)
	endCPU, endCount, residentKiB := takeSample(*duration)
	fmt.Println((endCPU - startCPU).Microseconds(), endCount-startCount, residentKiB)
	time.Sleep(200 * time.Millisecond)
}

func startNetwork(nodeID meta.NodeID, loop *eventloop.Loop, deliver func(meta.NodeID, meta.Channel, []byte)) meta.Network {
	listener := requireValue(net.FileListener(os.NewFile(3, "listener")))
	addresses := make(map[meta.NodeID]string)
	for i, address := range strings.Split(*addressList, ",") {
		addresses[meta.NodeID(i+1)] = address
	}
	if *networkName == "grpc" {
		return grpcnetwork.Start(nodeID, listener, addresses, deliver)
	}
	network := transport.New(transport.Config{
		NodeID: nodeID, Address: addresses[nodeID], BacklogBytes: 32 << 20, IdleTimeout: time.Minute, Logger: slog.Default(),
	})
	network.SetReceiver(meta.ChannelRaft, transport.Receiver{Deliver: deliver, Executor: loop})
	for id, address := range addresses {
		network.UpdateNode(meta.NodeRecord{ID: id, Address: address})
	}
	go func() {
		for {
			go network.ServeConnection(transport.NewSocket(requireValue(listener.Accept()).(*net.TCPConn)))
		}
	}()
	return network
}
