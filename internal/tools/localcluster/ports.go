package localcluster

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strconv"
	"syscall"
)

// Ports come in blocks: blockNodeCount gRPC ports, then as many HTTP ports. A cluster reserves a block by binding
// the UDP port with the block's first number, so the ports of a node that is down stay free for its restart, and the
// reservation ends with the process.
const (
	firstPort      = 7400
	blockNodeCount = 100
	blockPortCount = 2 * blockNodeCount
	maxBlockCount  = 125
	// firstRandomBlock leaves the lowest blocks to demos.
	firstRandomBlock = 15
)

// port is a node's gRPC port.
type port int

func (p port) getAddress() string     { return net.JoinHostPort("127.0.0.1", strconv.Itoa(int(p))) }
func (p port) getHTTPAddress() string { return (p + blockNodeCount).getAddress() }
func (p port) getBlock() int          { return int(p-firstPort) / blockPortCount }

// getNodePort returns the port of the node with the given index, if p is that of the first.
func (p port) getNodePort(index int) port {
	return p + port(index/blockNodeCount*blockPortCount+index%blockNodeCount)
}

func getFirstPort(block int) port { return port(firstPort + block*blockPortCount) }

// isFree reports whether both ports of a node can be bound.
func (p port) isFree() bool {
	for _, address := range []string{p.getAddress(), p.getHTTPAddress()} {
		listener, err := net.Listen("tcp", address)
		if err != nil || closeListener(listener.(*net.TCPListener)) != nil {
			return false
		}
	}
	return true
}

// closeListener frees the port even if a child process, between fork and exec, has a copy of the descriptor.
func closeListener(listener *net.TCPListener) error {
	socket, err := listener.SyscallConn()
	if err == nil {
		// Systems other than Linux refuse to shut down a listening socket.
		err = socket.Control(func(descriptor uintptr) { _ = syscall.Shutdown(int(descriptor), syscall.SHUT_RDWR) })
	}
	return errors.Join(err, listener.Close())
}

// countBlocks returns the number of blocks below the ports that the kernel gives to outgoing connections,
// one of which could take the port of a node that is down. If those leave too few, it accepts that risk.
func countBlocks(ephemeralPortRange string) int {
	var lowest int
	if _, err := fmt.Sscan(ephemeralPortRange, &lowest); err != nil || lowest < int(getFirstPort(2*firstRandomBlock)) {
		return maxBlockCount
	}
	return min(port(lowest).getBlock(), maxBlockCount)
}

// portPool holds one cluster's reservations.
type portPool struct {
	firstBlock, blockCount int
	// basePort is the port of the first node if the user has chosen it, and otherwise zero.
	basePort     port
	reservations map[int]io.Closer
	assigned     []port
}

func newPortPool(prefersDefaultPorts bool, basePort port) *portPool {
	ephemeralPortRange, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range") // Other systems start above all blocks.
	pool := &portPool{basePort: basePort, blockCount: countBlocks(string(ephemeralPortRange)), reservations: map[int]io.Closer{}}
	if !prefersDefaultPorts {
		pool.firstBlock = firstRandomBlock + rand.N((pool.blockCount-firstRandomBlock)/2)
	}
	return pool
}

// claimPort assigns the given port if its block can be reserved and the port is free.
// With a basePort, the user keeps the clusters apart, and several may share a block.
func (p *portPool) claimPort(candidate port) bool {
	if slices.Contains(p.assigned, candidate) || !p.reserveBlock(candidate.getBlock()) && p.basePort == 0 || !candidate.isFree() {
		return false
	}
	p.assigned = append(p.assigned, candidate)
	return true
}

// allocatePort assigns the lowest available port.
func (p *portPool) allocatePort() (port, error) {
	if p.basePort != 0 {
		candidate := p.basePort
		for index := 1; slices.Contains(p.assigned, candidate); index++ {
			candidate = p.basePort.getNodePort(index)
		}
		if !p.claimPort(candidate) {
			return 0, fmt.Errorf("%s or %s is in use; choose another --base-port than %d", candidate.getAddress(), candidate.getHTTPAddress(), p.basePort)
		}
		return candidate, nil
	}
	for block := p.firstBlock; block < p.blockCount; block++ {
		for offset := port(0); offset < blockNodeCount && p.reserveBlock(block); offset++ {
			if candidate := getFirstPort(block) + offset; p.claimPort(candidate) {
				return candidate, nil
			}
		}
	}
	return 0, errors.New("no free pair of loopback ports is left; stop another demo")
}

func (p *portPool) reserveBlock(block int) bool {
	if _, isReserved := p.reservations[block]; isReserved {
		return true
	}
	reservation, err := net.ListenPacket("udp", getFirstPort(block).getAddress())
	if err == nil {
		p.reservations[block] = reservation
	}
	return err == nil
}

// Close releases all blocks.
func (p *portPool) Close() error {
	var errs []error
	for _, reservation := range p.reservations {
		errs = append(errs, reservation.Close())
	}
	clear(p.reservations)
	return errors.Join(errs...)
}
