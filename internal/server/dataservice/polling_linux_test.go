package dataservice

import (
	"bytes"
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
	"github.com/tidemark-db/tidemark/internal/net/socket"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestLoadsThatALoopLeavesBehindAreAnswered(t *testing.T) {
	store, random := newFileStore(t), rand.New(rand.NewPCG(1, 1))
	service, c := connectPolled(t, store, true)
	largePut := encodePut("key", 2*dataprotocol.MaxBufferBytes)
	for range 20 {
		// The start of a large frame makes the connection leave its loop, and its goroutine then waits for the rest.
		expected := store.sendRandomReads(c, random, 10, storedBlockCount)
		c.sendFrames(largePut[:100])
		c.expectReplies(expected)
		c.sendFrames(largePut[100:])
		c.expectFrame(dataprotocol.KindCommitted)
		waitUntilPolled(t, service, c)
	}
}

func TestPolledConnectionAnswersWritesAndStrongReads(t *testing.T) {
	_, c := connectPolled(t, &constantStore{}, true)
	strong := dataprotocol.ReadRequest{Read: meta.Read{RangeID: 1, Mode: meta.ReadStrong, Keys: [][]byte{[]byte("key")}}}
	for range 20 {
		c.sendFrames(slices.Concat(encodePut("key", 10), strong.AppendTo(nil, 1)))
		c.expectFrame(dataprotocol.KindCommitted)
		c.expectFrame(dataprotocol.KindRows)
	}
}

func TestClientThatDoesNotReadLeavesItsLoopAndLosesNoReply(t *testing.T) {
	const readCount, valueBytes = 2000, 16 << 10
	service, slow := connectPolled(t, &constantStore{value: make([]byte, valueBytes)}, true)
	other := connectClient(t, dialTCP(t, service, authorizeWriter))
	waitUntilPolled(t, service, slow, other)
	sent := make(chan error, 1)
	go func() {
		_, err := slow.stream.Write(bytes.Repeat(encodeGet(1), readCount))
		sent <- err
	}()
	// The other client is in a new loop, while the old one's goroutine still waits for the slow client.
	testkit.WaitUntil(t, testTimeout, "the slow client blocks a write", func() bool {
		service.mutex.Lock()
		defer service.mutex.Unlock()
		for conn := range service.connections {
			if socket.GetUnsentBytes(conn.stream) > valueBytes && socket.GetWritableBytes(conn.stream) == 0 {
				return true
			}
		}
		return false
	})
	for range 100 {
		other.sendFrames(encodeGet(1))
		other.expectFrame(dataprotocol.KindRows)
	}
	for range readCount {
		slow.expectFrame(dataprotocol.KindRows)
	}
	testkit.RequireNoError(t, <-sent)
}

// stallingStore blocks a get of two keys until resumed is closed, like a system call on a hung disk.
type stallingStore struct {
	constantStore
	stalled, resumed chan struct{}
}

func (s *stallingStore) Read(read *meta.Read, rows meta.RowWriter) (meta.ReadResult, *meta.Error) {
	if len(read.Keys) == 2 {
		close(s.stalled)
		<-s.resumed
	}
	return s.constantStore.Read(read, rows)
}

func TestStalledReadDoesNotStopTheOtherConnectionsOfItsLoop(t *testing.T) {
	store := &stallingStore{stalled: make(chan struct{}), resumed: make(chan struct{})}
	service, stalled := connectPolled(t, store, true)
	other := connectClient(t, dialTCP(t, service, authorizeWriter))
	waitUntilPolled(t, service, stalled, other)
	stalled.sendFrames(encodeGet(2))
	<-store.stalled
	for range 10 {
		other.sendFrames(encodeGet(1))
		other.expectFrame(dataprotocol.KindRows)
	}
	close(store.resumed)
	stalled.expectFrame(dataprotocol.KindRows)
}

func TestPolledConnectionGetsGoAwayAndEndsWithTheShutdown(t *testing.T) {
	service, c := connectPolled(t, &constantStore{}, true)
	ctx, cancel := context.WithCancel(t.Context())
	go service.Shutdown(ctx)
	c.expectFrame(dataprotocol.KindGoAway)
	cancel()
	service.Close()
	if count := service.loops.GetMemberCount(); count != 0 {
		t.Errorf("loops have %d members after Close, expected none", count)
	}
}

func TestPolledConnectionAnswersRequestsBeforeTheEndOfItsInput(t *testing.T) {
	_, c := connectPolled(t, &constantStore{}, true)
	c.sendFrames(encodeGet(1))
	testkit.RequireNoError(t, c.stream.(*net.TCPConn).CloseWrite())
	c.expectFrame(dataprotocol.KindRows)
	if frame, err := c.reader.ReadFrame(); err == nil {
		t.Errorf("got a frame of kind %d, expected the end of the stream", frame.Kind)
	}
}

// splittingConn makes the first half of each write arrive at least one tick before the second.
type splittingConn struct {
	net.Conn
	waitForTick func()
}

func (c *splittingConn) Write(data []byte) (int, error) {
	if _, err := c.Conn.Write(data[:len(data)/2]); err != nil {
		return 0, err
	}
	c.waitForTick()
	_, err := c.Conn.Write(data[len(data)/2:])
	return len(data), err
}

func TestPolledTLSConnectionTakesRecordsInParts(t *testing.T) {
	certificates := httptest.NewTLSServer(nil)
	certificates.Close()
	store, random := newFileStore(t), rand.New(rand.NewPCG(1, 1))
	service, plain := connectPolled(t, store, true)
	stream, accepted := connectSockets(t)
	go service.ServeConnection(socket.NewTLSConn(accepted, &tls.Config{Certificates: certificates.TLS.Certificates}, tls.Server), authorizeWriter)
	splitting := &splittingConn{Conn: stream, waitForTick: func() {
		for range 2 {
			plain.sendFrames(dataprotocol.AppendSignal(nil, dataprotocol.KindPing))
			plain.expectFrame(dataprotocol.KindPong)
		}
	}}
	c := connectClient(t, tls.Client(splitting, &tls.Config{InsecureSkipVerify: true})) //nolint:gosec // The test's own server.
	waitUntilPolled(t, service, plain, c)
	for _, readCount := range []int{1, 20, 2000, 1} {
		c.expectReplies(store.sendRandomReads(c, random, readCount, storedBlockCount))
	}
}
