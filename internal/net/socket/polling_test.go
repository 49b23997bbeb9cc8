package socket

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// startPolling returns a polled socket, and a channel with the arguments of its onInterrupt.
func startPolling(t *testing.T) (client net.Conn, server *Conn, interrupts chan bool) {
	t.Helper()
	client, accepted := dialLoopback(t)
	server, interrupts = New(accepted), make(chan bool, 16)
	t.Cleanup(func() { _ = server.Close() })
	if !server.StartPolling(func(willWait bool) { interrupts <- willWait }) {
		t.Fatal("StartPolling has failed")
	}
	return client, server, interrupts
}

func TestPolledSocketNeverWaitsForInputAndWorksAsBeforeAfterwards(t *testing.T) {
	client, server, interrupts := startPolling(t)
	buffer := make([]byte, 8)
	server.BeginPoll(true)
	if _, err := server.Read(buffer); !errors.Is(err, ErrNoInput) {
		t.Fatalf("the read of an empty socket returns %v, expected ErrNoInput", err)
	}
	_, _ = client.Write([]byte("ab"))
	testkit.WaitUntil(t, time.Minute, "the input arrives", func() bool { return HasUnreadInput(server) })
	server.BeginPoll(true)
	if size, err := server.Read(buffer[:1]); size != 1 || err != nil || len(interrupts) > 0 {
		t.Fatalf("the read returns %d, %v after %d interrupts, expected 1 byte and none", size, err, len(interrupts))
	}
	server.StopPolling()
	if size, err := server.Read(buffer); string(buffer[:size]) != "b" {
		t.Fatalf("the next read returns %q, %v, expected b", buffer[:size], err)
	}
	testkit.RequireNoError(t, server.SetDeadline(time.Now().Add(time.Millisecond)))
	if _, err := server.Read(buffer); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a read beyond the deadline returns %v", err)
	}
}

func TestPollOfAStreamEndsAtItsLimit(t *testing.T) {
	client, server, _ := startPolling(t)
	go func() { _, _ = client.Write(make([]byte, 2*maxPollBytes)) }()
	server.BeginPoll(true)
	receivedBytes := 0
	for buffer := make([]byte, 1); !server.IsPollFull(); receivedBytes++ {
		for !HasUnreadInput(server) {
			time.Sleep(time.Millisecond)
		}
		if _, err := server.Read(buffer); err != nil {
			t.Fatalf("the read of byte %d returns %v", receivedBytes, err)
		}
	}
	if _, err := server.Read(make([]byte, 1)); receivedBytes != maxPollBytes || !errors.Is(err, ErrNoInput) {
		t.Errorf("the poll has %d bytes and then %v, expected %d and ErrNoInput", receivedBytes, err, maxPollBytes)
	}
}

func TestWriteOfAPolledSocketReportsThatItWillWait(t *testing.T) {
	const sizeBytes = 32 << 20
	client, server, interrupts := startPolling(t)
	go func() {
		_, _ = server.Write(make([]byte, sizeBytes))
		_ = server.Close()
	}()
	if willWait := <-interrupts; !willWait {
		t.Error("onInterrupt has willWait false, expected true")
	}
	server.StopPolling()
	if count, err := io.Copy(io.Discard, client); count != sizeBytes || err != nil {
		t.Errorf("the client gets %d bytes and %v, expected %d", count, err, sizeBytes)
	}
}

// The client sees the end of the stream only once every duplicate of the descriptor is closed.
func TestCloseAtAnyPointOfPollingLeavesNoDescriptor(t *testing.T) {
	for range 200 {
		client, server, _ := startPolling(t)
		var callers sync.WaitGroup
		callers.Go(func() { _ = server.Close() })
		callers.Go(func() { _ = server.SetWriteDeadline(time.Time{}) })
		callers.Go(func() {
			if server.StopPolling(); server.StartPolling(func(bool) {}) {
				server.StopPolling()
			}
		})
		callers.Wait()
		_ = client.SetDeadline(time.Now().Add(time.Minute))
		if _, err := client.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Fatalf("the client's read returns %v, expected EOF", err)
		}
		_ = client.Close()
	}
}
