package dataservice

import (
	"bytes"
	"context"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/flowcontrol"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
	"github.com/tidemark-db/tidemark/internal/net/security"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// countingConn counts the calls that would be system calls.
type countingConn struct {
	net.Conn
	readCount, writeCount atomic.Int32
}

func (c *countingConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	c.readCount.Add(1)
	return size, err
}

func (c *countingConn) Write(data []byte) (int, error) {
	c.writeCount.Add(1)
	return c.Conn.Write(data)
}

func TestBatchOfReadsCostsOneReadOneWriteAndNoAllocation(t *testing.T) {
	service := newTestService(&constantStore{value: make([]byte, 16)}, 0)
	clientEnd, serviceEnd := net.Pipe()
	counted := &countingConn{Conn: serviceEnd}
	go service.ServeConnection(counted, authorizeWriter)
	c := connectClient(t, clientEnd)
	const batchSize, runCount = 50, 100
	batch := bytes.Repeat(encodeGet(1), batchSize)
	counted.readCount.Store(0)
	counted.writeCount.Store(0)
	allocationCount := testing.AllocsPerRun(runCount-1, func() {
		c.sendFrames(batch)
		for range batchSize {
			c.expectFrame(dataprotocol.KindRows)
		}
	})
	if allocationCount != 0 || counted.readCount.Load() != runCount || counted.writeCount.Load() != runCount {
		t.Errorf("%d batches took %d reads, %d writes and %v allocations each",
			runCount, counted.readCount.Load(), counted.writeCount.Load(), allocationCount)
	}
	testkit.WaitUntil(t, testTimeout, "all reads are counted", func() bool { return testutil.ToFloat64(service.metrics.followerReads) == batchSize*runCount })
}

func TestHelloIsChecked(t *testing.T) {
	service := newTestService(&constantStore{}, 0)
	authorize := func(token string) (security.Caller, *meta.Error) {
		if token != "" {
			return security.Caller{}, meta.NewError(meta.CodeUnauthenticated, "unknown token")
		}
		return security.Caller{Role: security.RoleReader}, nil
	}
	for hello, code := range map[dataprotocol.Hello]meta.Code{
		{Versions: clusterversion.Range{Min: 98, Max: 99}, NodeID: testNodeID}:                 meta.CodeInvalidArgument,
		{Versions: clusterversion.GetSupportedRange(), NodeID: testNodeID + 1}:                 meta.CodeUnavailable,
		{Versions: clusterversion.GetSupportedRange(), NodeID: testNodeID, ClusterID: "other"}: meta.CodeUnavailable,
		{Versions: clusterversion.GetSupportedRange(), NodeID: testNodeID, Token: "wrong"}:     meta.CodeUnauthenticated,
	} {
		sendHello(t, dialTCP(t, service, authorize), hello).expectError(code)
	}
	reader := connectClient(t, dialTCP(t, service, authorize))
	reader.sendFrames(encodePut("k", 1))
	reader.expectError(meta.CodePermissionDenied)
}

func TestRevokedTokenEndsItsConnection(t *testing.T) {
	t.Parallel()
	var isRevoked atomic.Bool
	c := connectClient(t, dialTCP(t, newTestService(&constantStore{}, 0), func(string) (security.Caller, *meta.Error) {
		if isRevoked.Load() {
			return security.Caller{}, meta.NewError(meta.CodeUnauthenticated, "revoked")
		}
		return authorizeWriter("")
	}))
	isRevoked.Store(true)
	c.sendFrames(encodeGet(1))
	if frame, err := c.reader.ReadFrame(); err == nil {
		t.Fatalf("a revoked client got a frame of kind %d", frame.Kind)
	}
}

func TestRequestsBeyondTheLimitsAreRefused(t *testing.T) {
	service := newTestService(&constantStore{value: make([]byte, meta.MaxValueBytes)}, 0)
	c := connectClient(t, dialTCP(t, service, authorizeWriter))
	encodeRead := func(read meta.Read) []byte { return (&dataprotocol.ReadRequest{Read: read}).AppendTo(nil, 1) }
	for _, frame := range [][]byte{
		encodePut("", 1), encodePut(string(make([]byte, meta.MaxKeyBytes+1)), 1), encodePut("k", meta.MaxValueBytes+1),
		encodeGet(meta.MaxRequestKeys + 1), encodeGet(meta.MaxResponseBytes/meta.MaxValueBytes + 1),
		encodeRead(meta.Read{Mode: 9}), encodeRead(meta.Read{IsScan: true, RowLimit: -1}),
		encodeRead(meta.Read{IsScan: true, Span: meta.Span{Start: []byte("b"), End: []byte("a")}}),
	} {
		c.sendFrames(frame)
		c.expectError(meta.CodeInvalidArgument)
	}
	c.sendFrames(encodePut("k", meta.MaxValueBytes))
	c.expectFrame(dataprotocol.KindCommitted)
	testkit.WaitUntil(t, testTimeout, "all memory is released", func() bool { return service.memory.GetUsedBytes() == 0 })
}

// A constantStore closes a timestamp as the leaseholder and then reads as a follower, as if the lease had moved in between.
func TestStrongReadReportsTheRoleThatChoseItsTimestamp(t *testing.T) {
	c := connectClient(t, dialTCP(t, newTestService(&constantStore{}, 0), authorizeWriter))
	for mode, expected := range map[meta.ReadMode]bool{meta.ReadStrong: true, meta.ReadExact: false} {
		request := dataprotocol.ReadRequest{Read: meta.Read{Mode: mode, Keys: [][]byte{[]byte("k")}}}
		c.sendFrames(request.AppendTo(nil, 1))
		var reply dataprotocol.RowsReply
		if err := reply.Decode(c.expectFrame(dataprotocol.KindRows).Body); err != nil || reply.IsLeaseholder != expected {
			t.Errorf("mode %d: IsLeaseholder is %t with decoding error %v, expected %t", mode, reply.IsLeaseholder, err, expected)
		}
	}
}

func TestLargeScanDoesNotDelayPointReads(t *testing.T) {
	store := &constantStore{scanGate: make(chan struct{})}
	c := connectClient(t, dialTCP(t, newTestService(store, 0), authorizeWriter))
	scan := dataprotocol.ReadRequest{Read: meta.Read{Mode: meta.ReadExact, IsScan: true, RowLimit: 1000}}
	c.sendFrames(append(scan.AppendTo(nil, 7), encodeGet(1)...))
	first := c.expectFrame(dataprotocol.KindRows).CallID
	close(store.scanGate)
	if second := c.expectFrame(dataprotocol.KindRows).CallID; first != 1 || second != 7 {
		t.Fatalf("replies are for calls %d and %d, expected 1 and 7", first, second)
	}
}

func TestSlowLargeReadsAreRefusedBeforeMemoryRunsOut(t *testing.T) {
	store := &constantStore{scanGate: make(chan struct{})}
	defer close(store.scanGate)
	service := newTestService(store, 0)
	c := connectClient(t, dialTCP(t, service, authorizeWriter))
	scan := (&dataprotocol.ReadRequest{Read: meta.Read{Mode: meta.ReadExact, IsScan: true, RowLimit: 1000}}).AppendTo(nil, 7)
	c.sendFrames(scan)
	testkit.SleepExcludingStalls(4 * flowcontrol.MaxPageDelay)
	store.scanGate <- struct{}{}
	c.expectFrame(dataprotocol.KindRows)
	testkit.WaitUntil(t, testTimeout, "the slow read is finished", func() bool { return service.memory.GetUsedBytes() == 0 })

	c.sendFrames(append(bytes.Repeat(scan, flowcontrol.MinCallerQueue), encodeGet(1)...))
	c.expectFrame(dataprotocol.KindRows)
	c.sendFrames(scan)
	c.expectError(meta.CodeOverloaded)
}

func TestStuckClientHoldsOnlyItsShareOfMemory(t *testing.T) {
	const maxPendingBytes = 24 << 20
	service := newTestService(&constantStore{value: make([]byte, 10<<10)}, maxPendingBytes)
	stuck := connectClient(t, service.Connect())
	// Each request asks for 2 MB. The client takes no reply, and the pipe has no buffer.
	go stuck.stream.Write(bytes.Repeat(encodeGet(200), 1000)) //nolint:errcheck // It fails when the stream is closed.
	testkit.WaitUntil(t, testTimeout, "the share is nearly used", func() bool { return service.memory.GetUsedBytes() > maxPendingBytes/6 })

	healthy := connectClient(t, service.Connect())
	for range 20 {
		healthy.sendFrames(encodeGet(200))
		healthy.expectFrame(dataprotocol.KindRows)
	}
	healthy.sendFrames(encodeGet(2000))
	healthy.expectError(meta.CodeOverloaded)
	_ = stuck.stream.Close()
	testkit.WaitUntil(t, testTimeout, "all memory is released", func() bool { return service.memory.GetUsedBytes() == 0 })
}

// countingStore counts its reads.
type countingStore struct {
	constantStore
	readCount atomic.Int32
}

func (s *countingStore) Read(read *meta.Read, rows meta.RowWriter) (meta.ReadResult, *meta.Error) {
	s.readCount.Add(1)
	return s.constantStore.Read(read, rows)
}

func TestLargeReadsOfAStuckClientWaitWithoutBuffers(t *testing.T) {
	store := &countingStore{}
	stuck := connectClient(t, newTestService(store, 0).Connect())
	stuck.sendFrames(bytes.Repeat(encodeGet(200), 100))
	testkit.WaitUntil(t, testTimeout, "the first reads have run", func() bool { return store.readCount.Load() >= flowcontrol.MaxCallerBuffers })
	time.Sleep(50 * time.Millisecond)
	if count := store.readCount.Load(); count != flowcontrol.MaxCallerBuffers {
		t.Fatalf("%d replies wait for the client, expected %d", count, flowcontrol.MaxCallerBuffers)
	}
	for range 100 {
		stuck.expectFrame(dataprotocol.KindRows)
	}
}

// manualStore sends the callback of each write to pending, for the test to call.
type manualStore struct {
	constantStore
	pending chan func(hlc.Timestamp, *meta.Error)
}

func (s *manualStore) StartWrites(calls []meta.WriteCall) {
	for _, call := range calls {
		s.pending <- func(timestamp hlc.Timestamp, requestErr *meta.Error) {
			meta.WriteResult{Callback: call.Callback, Timestamp: timestamp, Err: requestErr}.Deliver()
		}
	}
}

func TestShutdownWaitsForRepliesAndRefusesNewClients(t *testing.T) {
	store := &manualStore{pending: make(chan func(hlc.Timestamp, *meta.Error))}
	service := newTestService(store, 0)
	c := connectClient(t, dialTCP(t, service, authorizeWriter))
	c.sendFrames(encodePut("k", 1))
	done := <-store.pending
	stopped := make(chan struct{})
	go func() {
		service.Shutdown(context.Background())
		close(stopped)
	}()
	c.expectFrame(dataprotocol.KindGoAway)
	sendHello(t, dialTCP(t, service, authorizeWriter), validHello).expectError(meta.CodeUnavailable)
	done(5, nil)
	c.expectFrame(dataprotocol.KindCommitted)
	_ = c.stream.Close()
	<-stopped
}

// closingStore sends the callback of each strong read to pending, and blocks each read until gate is closed.
type closingStore struct {
	countingStore
	pending chan func(hlc.Timestamp, *meta.Error)
	gate    chan struct{}
}

func (s *closingStore) CloseTimestamp(_ *meta.Read, done func(hlc.Timestamp, *meta.Error)) {
	s.pending <- done
}

func (s *closingStore) Read(read *meta.Read, rows meta.RowWriter) (meta.ReadResult, *meta.Error) {
	defer func() { <-s.gate }()
	return s.countingStore.Read(read, rows)
}

func TestNoReadUsesTheStoreAfterClose(t *testing.T) {
	for _, keyCount := range []int{1, dataprotocol.MaxSmallReadRows + 1} {
		store := &closingStore{pending: make(chan func(hlc.Timestamp, *meta.Error), 2), gate: make(chan struct{})}
		service := newTestService(store, 0)
		c := connectClient(t, service.Connect())
		request := dataprotocol.ReadRequest{Read: meta.Read{Mode: meta.ReadStrong, Keys: slices.Repeat([][]byte{[]byte("k")}, keyCount)}}
		c.sendFrames(bytes.Repeat(request.AppendTo(nil, 1), 2))
		finishEarly, finishLate := <-store.pending, <-store.pending
		finishEarly(2, nil)
		testkit.WaitUntil(t, testTimeout, "the first read is in the store", func() bool { return store.readCount.Load() == 1 })
		_ = c.stream.Close()
		closed := make(chan struct{})
		go func() {
			service.Close()
			close(closed)
		}()
		select {
		case <-closed:
			t.Errorf("Close returned during a read of %d keys", keyCount)
		case <-time.After(100 * time.Millisecond):
		}
		close(store.gate)
		<-closed

		finishLate(2, nil)
		request.Mode = meta.ReadExact
		service.ReadInline(&request, nil, nil)
		testkit.WaitUntil(t, testTimeout, "all memory is released", func() bool { return service.memory.GetUsedBytes() == 0 })
		if count := store.readCount.Load(); count != 1 {
			t.Errorf("%d reads of %d keys used the store after Close", count-1, keyCount)
		}
	}
}

func TestWaitingWritesLeaveMemoryForFollowerReads(t *testing.T) {
	store := &manualStore{constantStore{value: make([]byte, 1<<10)}, make(chan func(hlc.Timestamp, *meta.Error), 100)}
	c := connectClient(t, dialTCP(t, newTestService(store, 3<<20), authorizeWriter))
	c.sendFrames(bytes.Repeat(encodePut("k", 64<<10), 16))
	c.expectError(meta.CodeOverloaded)
	c.sendFrames(encodeGet(200))
	c.expectFrame(dataprotocol.KindRows)
}

func FuzzServeConnection(f *testing.F) {
	f.Add(append(encodeGet(2), encodePut("k", 3)...))
	f.Add(append(encodeGet(200), dataprotocol.AppendSignal(nil, dataprotocol.KindPing)...))
	f.Fuzz(func(t *testing.T, frames []byte) {
		service := newTestService(&constantStore{}, 0)
		c := connectClient(t, service.Connect())
		go io.Copy(io.Discard, c.stream) //nolint:errcheck // It ends when the stream is closed.
		_, _ = c.stream.Write(frames)
		_ = c.stream.Close()
		service.Shutdown(t.Context())
		testkit.WaitUntil(t, testTimeout, "all memory is released", func() bool { return service.memory.GetUsedBytes() == 0 })
	})
}
